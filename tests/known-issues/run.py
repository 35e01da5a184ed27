"""Runs the tests of docs/known-issues.md. Each must fail with its symptom in symptoms.toml."""

import argparse
import os
import queue
import re
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
PORTS_PER_JOB = 200
TIMEOUT_S = 900
EXIT_DESCRIPTIONS = {
    0: "the issue is absent; if it is fixed, delete its script, its symptom and its entry",
    1: "another symptom",
    2: "set-up failure",
}


def load_symptoms() -> dict[str, str]:
    """Return each test's regular expression. The scripts and the page must name the same
    tests."""
    symptoms = tomllib.loads((DIRECTORY / "symptoms.toml").read_text())
    script_names = {path.stem for path in DIRECTORY.glob("*-*.py")}
    page = (DIRECTORY.parents[1] / "docs/known-issues.md").read_text()
    page_names = set(re.findall(r"tests/known-issues/([\w-]+)\.py", page))
    for source, names in ("the scripts", script_names), ("docs/known-issues.md", page_names):
        if difference := names ^ symptoms.keys():
            sys.exit(f"symptoms.toml and {source} differ in {sorted(difference)}")
    return symptoms


def run_script(name: str, base_port: int) -> tuple[int, str]:
    """Return the script's exit status and its output."""
    with tempfile.TemporaryFile("w+", errors="replace") as output_file:
        process = subprocess.Popen(
            [sys.executable, "-u", DIRECTORY / f"{name}.py"],
            stdin=subprocess.DEVNULL,
            stdout=output_file,
            stderr=subprocess.STDOUT,
            env=os.environ | {"TAILFOLD_BASE_PORT": str(base_port)},
        )
        try:
            process.wait(TIMEOUT_S)
        except subprocess.TimeoutExpired:
            process.terminate()  # The script then stops its cluster.
            try:
                process.wait(60)
            except subprocess.TimeoutExpired:
                process.kill()
        exit_status = process.wait()
        output_file.seek(0)
        return exit_status, output_file.read()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="default: every test")
    parser.add_argument("--jobs", type=int, default=max(2, len(os.sched_getaffinity(0)) // 3))
    parser.add_argument(
        "--base-port", type=int, default=11400, help=f"{PORTS_PER_JOB} for each job"
    )
    options, symptoms = parser.parse_args(), load_symptoms()
    if unknown_names := set(options.names) - symptoms.keys():
        parser.error(f"unknown tests: {sorted(unknown_names)}")
    # The children of a background job would otherwise ignore SIGINT.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    base_ports: queue.SimpleQueue[int] = queue.SimpleQueue()
    for index in range(options.jobs):
        base_ports.put(options.base_port + index * PORTS_PER_JOB)

    def run_test(name: str) -> bool:
        base_port, start = base_ports.get(), time.monotonic()
        exit_status, output = run_script(name, base_port)
        base_ports.put(base_port)
        label = f"{name} ({time.monotonic() - start:.0f} s)"
        figure = next(iter(re.findall(r"(?m)^figure: (.*)$", output)), "")
        if exit_status == 1 and re.search(symptoms[name], figure):
            print(f"XFAIL {label}: {figure[:200]}", flush=True)
            return True
        cause = EXIT_DESCRIPTIONS.get(exit_status, f"exit_status={exit_status}")
        print(f"FAILED {label}: {cause}. Expected {symptoms[name]}\n{output[-3000:]}", flush=True)
        return False

    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(run_test, options.names or symptoms))
    print(f"{len(results)} tests: {results.count(True)} xfailed, {results.count(False)} failed")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())

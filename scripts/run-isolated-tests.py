#!/usr/bin/env python3
"""Runs each test of a libtest executable in its own process under scripts/isolate.

Tests that share a process stall each other: it forks for every node, and each fork blocks its
memory map and makes all of its pages fault again. See journal/ci.md.
"""

import argparse
import os
import re
import subprocess
import sys
import time
import zlib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path

ISOLATE = Path(__file__).with_name("isolate")
VERDICTS = {"1 passed; 0 failed; 0 ignored": "ok", "0 passed; 0 failed; 1 ignored": "ignored"}
TIMEOUT_EXIT_STATUS = 124


@dataclass(frozen=True)
class Result:
    name: str
    verdict: str
    output: str
    wall_s: float
    cpu_s: float


def list_tests(executable: str) -> list[str]:
    """Returns the names in a fixed, shuffled order, which spreads each module's heavy tests."""
    listing = subprocess.check_output([executable, "--list", "--format=terse"], text=True)
    names: list[str] = re.findall(r"(?m)^(.+): test$", listing)
    return sorted(names, key=lambda name: zlib.crc32(name.encode()))


def run_test(executable: str, name: str, timeout_s: float) -> Result:
    start_time = time.monotonic()
    # Without capturing, a test that times out still shows what it has printed.
    command = ["timeout", "--foreground", str(timeout_s), executable, "--exact", "--nocapture"]
    with subprocess.Popen(
        [ISOLATE, *command, name], stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    ) as process:
        assert process.stdout is not None
        output = process.stdout.read().decode(errors="replace")
        _, wait_status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(wait_status)
    counts = re.search(r"(?m)^test result: ok\. (.+ ignored);", output)
    verdict = VERDICTS.get(counts[1], "FAILED") if counts and process.returncode == 0 else "FAILED"
    if process.returncode == TIMEOUT_EXIT_STATUS:
        output += f"\nError: the test did not end within timeout_s={timeout_s}\n"
    elif "\ntest result: " not in output:
        output += f"\nError: the test ended without a result: exit_status={process.returncode}\n"
    wall_s = time.monotonic() - start_time
    return Result(name, verdict, output, wall_s, usage.ru_utime + usage.ru_stime)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable")
    parser.add_argument("--jobs", type=int, default=max(2, len(os.sched_getaffinity(0)) * 3 // 4))
    parser.add_argument("--timeout-s", type=float, default=900, help="for each test")
    options = parser.parse_args()
    names, start_time = list_tests(options.executable), time.monotonic()
    print(f"\nrunning {len(names)} tests", flush=True)

    results = []
    with ThreadPoolExecutor(options.jobs) as pool:
        runs = [pool.submit(run_test, options.executable, n, options.timeout_s) for n in names]
        for run in as_completed(runs):
            results.append(result := run.result())
            times = f"<{result.wall_s:.3f}s, {result.cpu_s:.1f}s of CPU>"
            print(f"test {result.name} ... {result.verdict} {times}", flush=True)
    for result in results:
        if result.verdict == "FAILED":
            print(f"\n---- {result.name} stdout ----\n{result.output}")

    counts = Counter(result.verdict for result in results)
    print(
        f"\ntest result: {'FAILED' if counts['FAILED'] else 'ok'}. {counts['ok']} passed; "
        f"{counts['FAILED']} failed; {counts['ignored']} ignored; 0 measured; 0 filtered out; "
        f"finished in {time.monotonic() - start_time:.2f}s\n"
    )
    return 1 if counts["FAILED"] or not counts["ok"] else 0


if __name__ == "__main__":
    sys.exit(main())

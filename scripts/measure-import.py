#!/usr/bin/env python3
"""Imports a year of payments into a local cluster, from several files with disjoint keys at once.

Meanwhile another application takes one call every 5 ms. The script checks that the ledgers hold
every captured amount and that a subscriber receives nothing. It prints one JSON object.
"""

import argparse
import http.client
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

LEDGER_MODULE = Path(__file__).parent.parent / "examples/modules/ledger.wasm"
HISTORY_S = 365 * 86_400
CALL_INTERVAL_S = 0.005


def write_history(path: Path, keys: range, record_count: int) -> int:
    """Writes pairs of an authorization and its capture, for uneven keys. Returns their sum."""
    start_s, total_amount = time.time() - HISTORY_S - 60, 0
    with path.open("w") as file:
        for index in range(record_count // 2):
            key, amount = keys[int(len(keys) * random.random() ** 2)], random.randrange(100, 90_000)
            date = time.gmtime(start_s + 2 * HISTORY_S * index / record_count)
            start = f'{{"merchant":{key},"at":"{time.strftime("%Y-%m-%dT%H:%M:%SZ", date)}","type":'
            end = f',"payment_id":{index + 1},"amount":{amount}}}\n'
            file.write(f'{start}"authorize"{end}{start}"capture"{end}')
            total_amount += amount
    return total_amount


def send_call(cluster: dict[str, Any], due_s: float) -> float:
    """Returns the milliseconds from `due_s` until the outputs arrive."""
    path = f"/v1/apps/live/workloads/{random.randrange(100)}/inputs?wait=30s"
    payment = {"type": "authorize", "payment_id": random.getrandbits(50), "amount": 1}
    headers = {"Authorization": f"Bearer {cluster['token']}"}
    with closing(http.client.HTTPConnection(cluster["url"].removeprefix("http://"))) as connection:
        connection.request("POST", path, json.dumps(payment), headers)
        if b'"outputs"' not in (body := connection.getresponse().read()):
            sys.exit(f"a call failed: {body!r}")
    return (time.perf_counter() - due_s) * 1000


def measure_calls(cluster: dict[str, Any], is_done: Callable[[], bool]) -> dict[str, float]:
    start_s, calls = time.perf_counter(), list[Future[float]]()
    with ThreadPoolExecutor(64) as pool:
        while not is_done():
            due_s = start_s + len(calls) * CALL_INTERVAL_S
            time.sleep(max(0, due_s - time.perf_counter()))
            calls.append(pool.submit(send_call, cluster, due_s))
    latencies_ms = sorted(call.result() for call in calls)
    fractions = {"p50": 0.5, "p99": 0.99, "max": 1}
    last_index = len(latencies_ms) - 1
    return {name: round(latencies_ms[int(x * last_index)], 1) for name, x in fractions.items()}


def measure_import(arguments: argparse.Namespace, directory: Path) -> dict[str, Any]:
    def run_command(*words: object) -> str:
        command = [arguments.binary, *map(str, words)]
        return subprocess.check_output(command, cwd=directory, text=True)

    file_count, record_count = arguments.files, arguments.records // arguments.files // 2 * 2
    paths = [directory / f"{index}.jsonl" for index in range(file_count)]
    key_ranges = [range(index, arguments.keys, file_count) for index in range(file_count)]
    with ProcessPoolExecutor() as pool:
        expected = sum(pool.map(write_history, paths, key_ranges, [record_count] * file_count))
    cluster = json.loads((directory / "tailfold-data/cluster.json").read_text())
    run_command("deploy", "live", LEDGER_MODULE.resolve())
    run_command("deploy", "history", LEDGER_MODULE.resolve(), "--import")
    idle_end_s = time.perf_counter() + 3
    idle_calls_ms = measure_calls(cluster, lambda: time.perf_counter() > idle_end_s)

    command = [arguments.binary, "import", "history", "--key-field=merchant", "--time-field=at"]
    start_s = time.perf_counter()
    processes = [
        subprocess.Popen([*command, "--file", path], cwd=directory, stdout=subprocess.DEVNULL)
        for path in paths
    ]
    peak_memory_kib = 0

    def have_exited() -> bool:
        nonlocal peak_memory_kib
        for process in (process for process in processes if process.poll() is None):
            status = Path(f"/proc/{process.pid}/status").read_text().partition("VmHWM:")[2]
            peak_memory_kib = max(peak_memory_kib, int(status.split()[0]) if status else 0)
        return all(process.returncode is not None for process in processes)

    calls_ms = measure_calls(cluster, have_exited)
    while json.loads(run_command("status", "--json"))["totals"]["waiting_input_count"]:
        time.sleep(0.02)
    duration_s = time.perf_counter() - start_s

    cutover_time = json.loads(run_command("import", "history", "--finish", "--json"))[
        "cutover_time"
    ]
    lines = run_command("states", "history", "--time", cutover_time).splitlines()
    states = [json.loads(line) for line in lines]
    actual = sum(
        sum(state["state"]["balances"][x] for x in ["merchant", "fees"]) for state in states
    )
    input_count = sum(state["offset"] for state in states)
    if (actual, input_count) != (expected, record_count * file_count):
        sys.exit(f"the ledgers differ: actual={actual}, expected={expected}, inputs={input_count}")
    if run_command("subscribe", "history", "--no-follow"):
        sys.exit("a subscriber has received an imported output")
    return {
        "records_per_s": round(input_count / duration_s),
        "command_memory_mib": peak_memory_kib >> 10,
        "idle_calls_ms": idle_calls_ms,
        "calls_ms": calls_ms,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("--records", type=int, default=20_000_000)
    parser.add_argument("--keys", type=int, default=40_000)
    parser.add_argument("--files", type=int, default=4)
    parser.add_argument("--agents", type=int, default=6)
    parser.add_argument("--base-port", type=int, default=7400)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        options = [f"--agents={arguments.agents}", f"--base-port={arguments.base_port}"]
        command = [arguments.binary, "dev", *options]
        with subprocess.Popen(command, cwd=name, stdout=subprocess.DEVNULL) as dev:
            try:
                while dev.poll() is None and not Path(name, "tailfold-data/cluster.json").exists():
                    time.sleep(0.05)
                print(json.dumps(measure_import(arguments, Path(name))))
            finally:
                dev.terminate()


if __name__ == "__main__":
    main()

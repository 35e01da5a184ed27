#!/usr/bin/env python3
"""Measures a restart and state queries on the history that `tailfold bench --data-dir` left.

The cluster starts with none of its files in the page cache. The gateway compares each replay with
the committed outputs and chain hashes. This script asks for each state by time, and checks that
the answer by offset is identical. It prints one JSON object.
"""

import argparse
import json
import os
import random
import re
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable
from datetime import datetime
from pathlib import Path
from typing import Any


class Gateway:
    """Reads the benchmark's workloads by rank. Rank 0 has the most inputs."""

    def __init__(self, cluster: dict[str, Any], app: str) -> None:
        self.url = f"{cluster['url']}/v1/apps/{app}/workloads"
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        self.opener.addheaders = [("Authorization", f"Bearer {cluster['token']}")]

    def fetch_json(self, rank: int, suffix: str = "") -> dict[str, Any]:
        with self.opener.open(f"{self.url}/merchant-{rank}{suffix}") as response:
            return dict(json.load(response))

    def fetch_timestamp(self, offset: int) -> datetime:
        return datetime.fromisoformat(
            self.fetch_json(0, f"/inputs?from={offset}&limit=1")["timestamp"]
        )


def evict_page_cache(directory: Path) -> None:
    for path in filter(Path.is_file, directory.rglob("*")):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def read_memory_mib(pid: int) -> int:
    return int(re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) >> 10


def read_cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_queries(
    gateway: Gateway, select_rank: Callable[[], int], query_count: int
) -> dict[str, Any]:
    first = gateway.fetch_timestamp(0)
    last = gateway.fetch_timestamp(gateway.fetch_json(0)["input_tail"] - 1)
    latencies_ms = []
    for _ in range(query_count):
        rank, query_time = select_rank(), first + (last - first) * random.random()
        start_s = time.perf_counter()
        by_time = gateway.fetch_json(rank, f"/state?time={query_time:%Y-%m-%dT%H:%M:%S.%fZ}")
        latencies_ms.append((time.perf_counter() - start_s) * 1000)
        by_offset = gateway.fetch_json(rank, f"/state?offset={by_time['offset']}")
        if by_offset | {"time": by_time["time"]} != by_time:
            sys.exit(f"the answers differ: rank={rank}, by_time={by_time}, by_offset={by_offset}")
    latencies_ms.sort()
    return {
        name: round(latencies_ms[round(fraction * (query_count - 1))], 1)
        for name, fraction in [("p50", 0.5), ("p99", 0.99), ("max", 1)]
    }


def measure_states(gateway: Gateway) -> dict[str, Any]:
    """Reads every state at the time of 90% of the inputs, and compares a sample."""
    timestamp = gateway.fetch_timestamp(gateway.fetch_json(0)["input_tail"] * 9 // 10)
    query, start_s = f"time={timestamp:%Y-%m-%dT%H:%M:%S.%fZ}", time.perf_counter()
    with gateway.opener.open(f"{gateway.url.removesuffix('workloads')}states?{query}") as response:
        states = [json.loads(line) for line in response]
    duration_s = round(time.perf_counter() - start_s, 2)
    for state in [states[-1], *random.sample(states, min(200, len(states)))]:
        rank = int(state.get("key", "merchant-0").removeprefix("merchant-"))
        expected = {"key": f"merchant-{rank}", **gateway.fetch_json(rank, f"/state?{query}")}
        if state != expected:
            sys.exit(f"the answers differ: listed={state}, expected={expected}")
    return {"workload_count": len(states), "duration_s": duration_s}


def measure_verification(gateway: Gateway, gateway_pid: int) -> dict[str, Any]:
    start_s, start_cpu_s = time.perf_counter(), read_cpu_s(gateway_pid)
    verification = gateway.fetch_json(0, "/verify")
    if verification["mismatches"]:
        sys.exit(f"the verification failed: {verification}")
    return {
        "input_count": verification["input_count"],
        "duration_s": round(time.perf_counter() - start_s, 2),
        "gateway_cpu_s": round(read_cpu_s(gateway_pid) - start_cpu_s, 2),
    }


def measure_cluster(
    arguments: argparse.Namespace, process: subprocess.Popen[bytes]
) -> dict[str, Any]:
    start_s, cluster_path = time.perf_counter(), arguments.data_dir / "cluster.json"
    while not cluster_path.exists():
        if process.poll() is not None:
            sys.exit(f"`tailfold dev` exited: status={process.returncode}")
        time.sleep(0.005)
    report: dict[str, Any] = {"restart_s": round(time.perf_counter() - start_s, 2)}
    cluster = json.loads(cluster_path.read_text())
    pids = {node["id"]: node["pid"] for node in cluster["nodes"]}
    gateway = Gateway(cluster, arguments.app)
    report["log_memory_after_restart_mib"] = read_memory_mib(pids["log-0"])
    # This query also makes the gateway compile the module.
    report["hottest_input_count"] = gateway.fetch_json(0, "/state")["offset"]
    for name, select_rank in [
        ("uniform_ms", lambda: random.randrange(arguments.workloads)),
        ("zipf_ms", lambda: int(arguments.workloads ** random.random()) - 1),
        ("hottest_ms", lambda: 0),
    ]:
        report[name] = measure_queries(gateway, select_rank, arguments.queries)
    report["log_memory_after_queries_mib"] = read_memory_mib(pids["log-0"])
    if arguments.states:
        report["states"] = [measure_states(gateway) for _ in range(3)]
    if arguments.verify:
        report["verification"] = measure_verification(gateway, pids["gateway-0"])
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_dir", type=Path, help="the directory of a stopped cluster")
    parser.add_argument("--binary", default="target/release/tailfold")
    parser.add_argument("--app", default="bench-ledger")
    parser.add_argument("--workloads", type=int, default=40_000, help="as passed to the benchmark")
    parser.add_argument("--queries", type=int, default=500, help="for each choice of workloads")
    parser.add_argument("--verify", action="store_true", help="also replay the hottest workload")
    parser.add_argument("--states", action="store_true", help="also read all states at one time")
    arguments = parser.parse_args()
    if not (arguments.data_dir / "nodes").is_dir():
        parser.error(f"{arguments.data_dir} is not a cluster directory")

    (arguments.data_dir / "cluster.json").unlink(missing_ok=True)
    evict_page_cache(arguments.data_dir)
    command = [arguments.binary, "dev", "--data-dir", arguments.data_dir]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            print(json.dumps(measure_cluster(arguments, process)))
        finally:
            process.terminate()


if __name__ == "__main__":
    main()

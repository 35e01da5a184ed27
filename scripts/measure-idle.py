#!/usr/bin/env python3
"""Starts `tailfold dev` at several sizes, and prints each one's start time and idle cost.

A size is LOG_NODES+AGENTS. Each cluster also has one gateway. Needs `ss` from iproute2.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SETTLING_TIME_S = 3
SAMPLING_TIME_S = 10


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    user_ticks, system_ticks = map(int, fields[11:13])
    return (user_ticks + system_ticks) / os.sysconf("SC_CLK_TCK")


def read_proportional_memory_kib(pid: int) -> int:
    return int(re.findall(r"Pss: +(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text())[0])


def list_sent_packet_counts(pids: set[int]) -> list[int]:
    """Returns the number of sent TCP segments of each established socket of `pids`."""
    lines = subprocess.check_output(["ss", "-HOtinp", "state", "established"], text=True)
    sockets = re.findall(r"pid=(\d+).* segs_out:(\d+)", lines)
    return [int(count) for pid, count in sockets if int(pid) in pids]


def measure_idle_cost(pids: set[int]) -> dict[str, float]:
    def take_sample() -> tuple[float, float, int]:
        packet_count = sum(list_sent_packet_counts(pids))
        return time.monotonic(), sum(map(read_cpu_seconds, pids)), packet_count

    time.sleep(SETTLING_TIME_S)
    first = take_sample()
    time.sleep(SAMPLING_TIME_S)
    pairs = zip(first, take_sample(), strict=True)
    elapsed_s, cpu_s, packet_count = (end - start for start, end in pairs)
    return {
        "cores": round(cpu_s / elapsed_s, 2),
        "memory_mib": sum(map(read_proportional_memory_kib, pids)) // 1024,
        # Both ends of each connection belong to `pids`.
        "connection_count": len(list_sent_packet_counts(pids)) // 2,
        "packets_per_s": round(packet_count / elapsed_s),
    }


def measure_cluster(
    binary: str, directory: Path, log_node_count: int, agent_count: int
) -> dict[str, float]:
    command = [binary, "dev", "--data-dir", str(directory)]
    command += ["--log-nodes", str(log_node_count), "--agents", str(agent_count)]
    cluster_file = directory / "cluster.json"
    started_at = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            while not cluster_file.exists():
                if process.poll() is not None:
                    sys.exit(f"tailfold dev exited with returncode={process.returncode}")
                time.sleep(0.01)
            start_s = round(time.monotonic() - started_at, 1)
            pids = {node["pid"] for node in json.loads(cluster_file.read_text())["nodes"]}
            return {
                "process_count": len(pids),
                "start_s": start_s,
                "map_json_bytes": (directory / "nodes/log-0/cluster-map.json").stat().st_size,
                **measure_idle_cost(pids),
            }
        finally:
            process.terminate()


def parse_size(text: str) -> tuple[int, ...]:
    if not re.fullmatch(r"\d+\+\d+", text):
        raise argparse.ArgumentTypeError(f"expected LOG_NODES+AGENTS, such as 3+6, got {text!r}")
    return tuple(map(int, text.split("+")))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sizes", nargs="+", type=parse_size)
    parser.add_argument("--binary", default="target/release/tailfold")
    arguments = parser.parse_args()
    for size in arguments.sizes:
        with tempfile.TemporaryDirectory() as directory:
            print(json.dumps(measure_cluster(arguments.binary, Path(directory), *size)), flush=True)


if __name__ == "__main__":
    main()

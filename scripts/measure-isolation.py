#!/usr/bin/env python3
"""Runs neighbor loads beside 250,000 ledger inputs/s, and prints one line for each run."""

import argparse
import json
import subprocess
import sys
from typing import Any

BENCH_OPTIONS = "--rate 250000 --agents 12 --disturb-after 5s --fault-duration 10s --duration 15s"


def format_report(report: dict[str, Any]) -> str:
    disturbance, neighbor = report["disturbance"], report["neighbor"]
    memory_gib = {
        role: usage["peak_process_memory_bytes"] / 2**30
        for role, usage in report["servers"]["by_role"].items()
    }
    return (
        f"p99_ms={disturbance['normal_p99_ms']:.1f}/{disturbance['p99_ms']:.1f} "
        f"stall_ms={report['max_stall_ms']:.0f} elections={report['election_count']} "
        f"log/gateway_gib={memory_gib['log']:.1f}/{memory_gib['gateway']:.1f} "
        f"served/failed={neighbor['success_count']}/{neighbor['failure_count']}"
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `bench`.")
    parser.add_argument("--binary", default="target/release/tailfold")
    parser.add_argument("--loads", nargs="+", required=True, metavar="LOAD[:SCALE]")
    arguments, bench_options = parser.parse_known_args()
    defaults = BENCH_OPTIONS.split()
    for name, value in zip(defaults[::2], defaults[1::2], strict=True):
        if name not in bench_options:
            bench_options += [name, value]
    failure_count = 0
    for load in arguments.loads:
        name, _, scale = load.partition(":")
        command = [arguments.binary, "bench", "--json", *bench_options]
        command += ["--neighbor", name, "--neighbor-scale", scale or "1"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode == 0:
            print(load, format_report(json.loads(result.stdout)), flush=True)
        else:
            failure_count += 1
            print(load, "failed:", result.stderr.strip()[-200:], flush=True)
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())

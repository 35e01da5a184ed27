#!/usr/bin/env python3
"""Measures the cost of the backup, its age under load, and the time of a restore.

Run it through scripts/with-minio. It prints one line of JSON for each run.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import datetime
from pathlib import Path
from typing import Any

PAYMENT = {"type": "authorize", "payment_id": 1, "amount": 2500}


def run_json_command(*arguments: str, stdin: str = "") -> dict[str, Any]:
    """Runs a command with `--json` and returns its last line."""
    command = [*arguments, "--json"]
    result = subprocess.run(command, input=stdin, stdout=subprocess.PIPE, text=True, check=True)
    value: dict[str, Any] = json.loads(result.stdout.splitlines()[-1])
    return value


def create_archive_options() -> list[str]:
    """Returns the options of a new archive. The last one is its URL."""
    url = f"{os.environ['TAILFOLD_TEST_S3_URL']}/{uuid.uuid4()}"
    return ["--archive-endpoint", os.environ["TAILFOLD_TEST_S3_ENDPOINT"], "--archive-url", url]


def measure_cost(binary: str, load: list[str]) -> None:
    for has_backup in (False, True):
        options = create_archive_options() if has_backup else []
        report = run_json_command(binary, "bench", *load, *options)
        cpu = {role: usage["cores"] for role, usage in report["servers"]["by_role"].items()}
        latency = {name: report["latency_ms"][name] for name in ("p50", "p99")}
        print(json.dumps({"has_backup": has_backup, "latency_ms": latency, "cpu_cores": cpu}))


@contextmanager
def run_cluster(binary: str, directory: Path, *options: str) -> Iterator[dict[str, Any]]:
    """Yields the summary of `tailfold dev` once the cluster serves."""
    command = [binary, "dev", "--json", "--data-dir", str(directory), *options]
    environment = os.environ | {"TAILFOLD_LOG": "error"}
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as process:
        try:
            assert process.stdout is not None
            yield json.loads(process.stdout.readline())
        finally:
            process.terminate()


def destroy_under_load(binary: str, directory: Path, rate: str, duration_s: int) -> float:
    """Kills every node after `duration_s` of load, and returns the backup's highest age."""
    cluster = ["--cluster", str(directory)]
    command = [binary, "bench", *cluster, "--rate", rate, "--duration", f"{duration_s + 60}s"]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as load:
        try:
            deadline, max_age_ms = time.monotonic() + duration_s, 0
            while time.monotonic() < deadline:
                status = run_json_command(binary, "backup", "status", *cluster)
                max_age_ms = max(max_age_ms, status["age_ms"])
                time.sleep(0.2)
            for node in json.loads((directory / "cluster.json").read_text())["nodes"]:
                os.kill(node["pid"], signal.SIGKILL)
        finally:
            load.kill()
    return max_age_ms / 1000


def measure_restore(binary: str, rate: str, duration_s: int) -> None:
    with tempfile.TemporaryDirectory() as parent:
        old, new, source = Path(parent, "old"), Path(parent, "new"), create_archive_options()
        with run_cluster(binary, old, *source):
            result = {"max_age_s": destroy_under_load(binary, old, rate, duration_s)}
            killed_at = time.time()
        cluster, started_at = ["--cluster", str(new)], time.monotonic()
        options = ["--restore-from", source[-1], "--resume", *create_archive_options()]
        with run_cluster(binary, new, *options) as summary:
            restored_time = datetime.fromisoformat(summary["restore"]["restored_time"])
            result["lost_s"] = killed_at - restored_time.timestamp()
            status = run_json_command(binary, "status", *cluster)
            app, result["input_count"] = (
                status["applications"][0]["name"],
                status["totals"]["input_count"],
            )
            workloads = json.loads(
                subprocess.check_output([binary, "status", app, "--json", *cluster])
            )
            lines = (json.dumps({"key": workload["key"], **PAYMENT}) for workload in workloads)
            run_json_command(
                binary, "append", app, "--key-field", "key", *cluster, stdin="\n".join(lines)
            )
            result["appended_s"] = time.monotonic() - started_at
            while "copied_s" not in result or "processed_s" not in result:
                status = run_json_command(binary, "status", *cluster)
                if status["totals"]["waiting_input_count"] == 0 and status["backup"]:
                    result.setdefault("processed_s", time.monotonic() - started_at)
                backup = status["backup"] or {"latest_time": None}
                if (
                    backup["latest_time"]
                    and backup["inherited_bytes"] == status["remote_file_count"] == 0
                ):
                    result.setdefault("copied_s", time.monotonic() - started_at)
                time.sleep(0.1)
            result["workload_count"] = status["totals"]["workload_count"]
            run_json_command(binary, "verify", app, *cluster)
            started_at = time.monotonic()
            result["backup_bytes"] = run_json_command(binary, "backup", "verify", *cluster)[
                "size_bytes"
            ]
            result["verification_s"] = time.monotonic() - started_at
    print(json.dumps({name: round(value, 1) for name, value in result.items()}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["cost", "restore"])
    parser.add_argument("--binary", default="target/release/tailfold")
    parser.add_argument("--rate", default="250000")
    parser.add_argument("--duration-s", type=int, default=60)
    arguments = parser.parse_args()
    if arguments.measurement == "cost":
        load = ["--rate", arguments.rate, "--duration", f"{arguments.duration_s}s"]
        measure_cost(arguments.binary, load)
    else:
        measure_restore(arguments.binary, arguments.rate, arguments.duration_s)


if __name__ == "__main__":
    main()

"""A virtual machine is restored with its memory, and the history forks. The operator follows
"Forked history" in docs/operations.md: producers resend with their idempotency keys, and the
exported inputs that the cluster still lacks are appended. Each payment is then saved once, also a
lost one without an idempotency key whose payload equals that of a new one. Control: only a lost one
with a key has such a payload."""

import json
import os
import shutil
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from support.harness import BINARY, Result, require, run_check, wait_until
from support.installed import InstalledCluster, build_digit_module


def check_fork_runbook(is_control: bool) -> Result:
    with InstalledCluster(options="--shards 1 --lanes 1") as cluster:

        def send_payments(names: list[str], timeout_s: float = 30) -> list[int]:
            statuses = []
            for name in names:
                deadline = time.monotonic() + timeout_s
                while (
                    status := cluster.request(
                        "POST",
                        "/v1/apps/ledger/workloads/m1/inputs",
                        name.encode(),
                        {"Idempotency-Key": name},
                        timeout_s=min(5, timeout_s),
                    )[0]
                ) != 200 and time.monotonic() < deadline:
                    time.sleep(0.1)
                statuses.append(status)
            return statuses

        def append_without_key(text: str) -> None:
            path = "/v1/apps/ledger/workloads/m1/inputs"
            status = cluster.request("POST", path, text.encode(), timeout_s=20)[0]
            require(status == 200, f"an append returned {status}")

        def read_inputs() -> list[dict]:
            status, body = cluster.request(
                "GET", "/v1/apps/ledger/workloads/m1/inputs?encoding=text", timeout_s=20
            )
            require(status == 200, f"read returned {status}")
            return list(map(json.loads, body.splitlines()))

        def export_inputs() -> list[dict]:
            cluster.stop_nodes("log-0")
            data_directory = cluster.get_node_directory("log-0") / "data"
            export = subprocess.check_output(
                [BINARY, "inspect", data_directory, "--inputs", "ledger"], text=True
            )
            print(export, file=sys.stderr)
            return list(map(json.loads, export.splitlines()))

        cluster.start_cluster()
        cluster.deploy_module("ledger", build_digit_module(1))
        send_payments(["before-0"])
        time.sleep(1)
        cluster.kill_nodes("log-1", "log-2")
        paths = [
            cluster.get_node_directory("log-1") / "data",
            *Path(f"/dev/shm/tailfold-{os.geteuid()}").glob(f"{cluster.cluster_id}-log-1-*"),
        ]
        for index, path in enumerate(paths):
            subprocess.run(["cp", "-a", path, cluster.directory / f"image-{index}"], check=True)
        cluster.start_nodes("log-1")
        lost_names = [f"lost-{index}" for index in range(5)]
        require(set(send_payments(lost_names)) == {200}, "an append failed")
        append_without_key("keyless")
        wait_until(
            lambda: time.sleep(0.3) or cluster.get_status()["shards"][0]["leader"], 10, "a leader"
        )
        cluster.kill_nodes("log-1")
        cluster.kill_nodes("log-0")
        for index, path in enumerate(paths):
            shutil.rmtree(path)
            subprocess.run(["cp", "-a", cluster.directory / f"image-{index}", path], check=True)
        cluster.start_nodes("log-1", "log-2")
        require(
            set(send_payments(["after-0", "after-1"])) == {200},
            "an append failed",
        )
        cluster.start_nodes("log-0")
        wait_until(
            lambda: (
                time.sleep(0.5)
                or any(
                    "shard 0" in cause and "has forked" in cause
                    for cause in cluster.list_problems()
                )
            ),
            40,
            "the report of the fork",
        )

        intact_inputs = export_inputs()
        cluster.empty_data_directory("log-0")
        cluster.start_nodes("log-0")
        # The producers of the last two lost payments cannot resend them.
        send_payments(["before-0", *lost_names[:-1], "after-0", "after-1"])
        new_names = [lost_names[-1], "new" if is_control else "keyless"]
        for name in new_names:
            append_without_key(name)
        wait_until(lambda: time.sleep(0.5) or not cluster.list_problems(), 60, "the catch-up")
        current_inputs = export_inputs()
        cluster.start_nodes("log-0")
        hashes = {record.get("idempotency_key_hash") for record in current_inputs} - {None}
        keyless_counts = Counter(
            record["text"] for record in current_inputs if "idempotency_key_hash" not in record
        )
        for record in intact_inputs:
            if "idempotency_key_hash" not in record and keyless_counts[record["text"]] > 0:
                keyless_counts[record["text"]] -= 1
            elif record.get("idempotency_key_hash") not in hashes:
                append_without_key(record["text"])
        actual = Counter(record["text"] for record in read_inputs())
        expected = Counter(["before-0", *lost_names, "keyless", "after-0", "after-1", *new_names])
        return actual == expected, (
            f"missing_count={(expected - actual).total()} duplicate_count={(actual - expected).total()}"
        )


run_check(check_fork_runbook)

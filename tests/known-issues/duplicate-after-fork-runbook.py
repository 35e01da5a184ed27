"""A virtual machine is restored with its memory, and the history forks. The operator follows
"Forked history" in docs/operations.md: producers resend with their idempotency keys, and the
exported inputs that the cluster still lacks are appended. Each payment is then saved once, also a
lost one whose payload equals that of a new one. Control: all payloads differ."""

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

        cluster.stop_nodes("log-0")
        export = subprocess.run(
            [BINARY, "inspect", cluster.get_node_directory("log-0") / "data", "--inputs", "ledger"],
            capture_output=True,
            text=True,
            check=True,
        ).stdout
        print(export, file=sys.stderr)
        cluster.empty_data_directory("log-0")
        cluster.start_nodes("log-0")
        # The producer of the last lost payment cannot resend it.
        send_payments(["before-0", *lost_names[:-1], "after-0", "after-1"])
        new_name = "new" if is_control else lost_names[-1]
        append_without_key(new_name)
        exported = list(map(json.loads, export.splitlines()))
        lost_counts = Counter(record["text"] for record in exported)
        lost_counts -= Counter(record["text"] for record in read_inputs())
        for text in lost_counts.elements():
            append_without_key(text)
        actual = Counter(record["text"] for record in read_inputs())
        expected = Counter(["before-0", *lost_names, "after-0", "after-1", new_name])
        return actual == expected, (
            f"missing_count={(expected - actual).total()} duplicate_count={(actual - expected).total()}"
        )


run_check(check_fork_runbook)

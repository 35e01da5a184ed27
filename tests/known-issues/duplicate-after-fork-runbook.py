"""A virtual machine is restored with its memory, and the history forks. The operator follows
"Forked history" in docs/operations.md: step 2 appends the exported inputs that the cluster
lacks, and step 3 refers to "After a rewind", where producers resend their recent records with
their idempotency keys. Each payment is then saved once. --retry: no producer resends an
acknowledged record. One only retries, with its key, the payments whose response it did not get.
Control: step 2 is omitted."""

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

IS_RETRY = "--retry" in sys.argv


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
        # The virtual machine of log-1 stops, so these appends time out and reach at most log-0's WAL.
        unacknowledged_names = [f"unacknowledged-{index}" for index in range(3)] * IS_RETRY
        leader = cluster.get_status()["shards"][0]["leader"]
        require(not IS_RETRY or leader == "log-0", f"leader={leader}, expected log-0; run again")
        cluster.kill_nodes("log-1")
        require(
            200 not in send_payments(unacknowledged_names, 0.05),
            "an append succeeded without a majority",
        )
        cluster.kill_nodes("log-0")
        for index, path in enumerate(paths):
            shutil.rmtree(path)
            subprocess.run(["cp", "-a", cluster.directory / f"image-{index}", path], check=True)
        cluster.start_nodes("log-1", "log-2")
        require(
            set(send_payments([*unacknowledged_names, "after-0", "after-1"])) == {200},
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
        timestamps = {record["offset"]: record["timestamp"] for record in read_inputs()}
        missing = [
            record
            for record in map(json.loads, export.splitlines())
            if timestamps.get(record["offset"]) != record["timestamp"]
        ]
        for record in [] if is_control else missing:
            require(
                cluster.request(
                    "POST",
                    "/v1/apps/ledger/workloads/m1/inputs",
                    record["text"].encode(),
                    timeout_s=20,
                )[0]
                == 200,
                "step 2 failed",
            )
        cluster.empty_data_directory("log-0")
        cluster.start_nodes("log-0")
        if is_control or not IS_RETRY:
            send_payments(["before-0", *lost_names, *unacknowledged_names, "after-0", "after-1"])
        counts = Counter(record["text"] for record in read_inputs())
        duplicates = sorted(name for name, count in counts.items() if count > 1)
        return not duplicates and set(lost_names) <= set(
            counts
        ), f"duplicate_count={len(duplicates)} of {len(counts)} payments: {duplicates}"


run_check(check_fork_runbook)

"""A token's expiry ends its open subscriptions, also while the metadata group has no majority.
No output that commits 5 s after the expiry reaches the token over HTTP or through `tailfold
subscribe`. Control: the metadata group keeps running."""

import http.client
import json
import subprocess
import threading
import time
from contextlib import suppress

from support.clients import ECHO_MODULE, describe_workload, open_response
from support.harness import (
    BINARY,
    Cluster,
    Result,
    make_keys,
    poll_until,
    require,
    run_check,
    wait_until,
)

TOKEN_LIFETIME_S, SHARD_COUNT = 25, 6


def check_expired_stream(is_control: bool) -> Result:
    with Cluster(
        f"--log-nodes 6 --replicas 3 --shards {SHARD_COUNT} --lanes 1 --agents 1"
    ) as cluster:

        def call_workload(payload: bytes) -> None:
            status = cluster.request(
                "POST", f"/v1/apps/echo/workloads/{key}/inputs?wait=20s", payload, timeout_s=40
            )[0]
            require(status == 200, f"the call returned {status}")

        def collect_lines() -> None:
            with suppress(OSError, http.client.HTTPException):
                for line in open_response(cluster.address, token, "GET", path):
                    http_lines.append(line.decode())

        def list_receivers(payload: str) -> list[str]:
            return [
                name
                for name, text in (
                    ("http", "".join(http_lines)),
                    ("subscribe", output_path.read_text()),
                )
                if payload in text
            ]

        cluster.deploy_module("echo", ECHO_MODULE)
        cluster_map = json.loads(
            (cluster.directory / "cluster/nodes/client-0/cluster-map.json").read_text()
        )
        failed_nodes = set(cluster_map["metadata_group"]["replicas"][:2])
        workloads = (describe_workload(cluster, "echo", key) for key in make_keys(100))
        workload = next(
            workload
            for workload in workloads
            if len(failed_nodes & set(workload["log_replicas"])) < 2
        )
        key, shard = workload["key"], workload["shard"]
        token = json.loads(
            cluster.read_command_output(
                "token",
                "create",
                "reader",
                "--role",
                "consumer",
                "--expires-in",
                f"{TOKEN_LIFETIME_S}s",
                "--json",
            )
        )["token"]
        expiry = time.monotonic() + TOKEN_LIFETIME_S
        time.sleep(2)  # Every log node learns of the token.
        path = f"/v1/apps/echo/outputs?follow=true&encoding=text&partition={shard}&partition_count={SHARD_COUNT}"
        http_lines: list[str] = []
        threading.Thread(target=collect_lines, daemon=True).start()
        token_path, output_path = cluster.directory / "token", cluster.directory / "outputs.txt"
        token_path.write_text(token)
        with output_path.open("w") as output_file:
            subscriber = subprocess.Popen(
                [
                    BINARY,
                    "subscribe",
                    "echo",
                    "--partition",
                    str(shard),
                    "--partition-count",
                    str(SHARD_COUNT),
                    "--token-file",
                    token_path,
                    "--cluster",
                    cluster.directory / "cluster",
                ],
                stdout=output_file,
                stderr=subprocess.DEVNULL,
            )
        try:
            call_workload(b"before-expiry")
            wait_until(lambda: len(list_receivers("before-expiry")) == 2, 15, "both subscriptions")
            if not is_control:
                cluster.kill_nodes(*failed_nodes)
            time.sleep(expiry + 5 - time.monotonic())
            new_status = open_response(cluster.address, token, "GET", path).status
            call_workload(b"after-expiry")
            poll_until(lambda: len(list_receivers("after-expiry")) == 2, 10)
            receivers = list_receivers("after-expiry")
            return (
                not receivers,
                f"streams that received an output 5 s after the expiry: {receivers}; a new request gets {new_status}",
            )
        finally:
            subscriber.kill()
            subscriber.wait()


run_check(check_expired_stream)

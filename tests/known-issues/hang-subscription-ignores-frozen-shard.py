"""An HTTP subscription ends with an error line when its shard stays unavailable for 30 s, and
`tailfold subscribe` fails after its timeout. Here the leader and one follower are frozen for up
to 60 s. Control: they are killed instead."""

import json
import signal
import subprocess
import time

from support.clients import describe_workload, open_response
from support.harness import BINARY, Cluster, Result, run_check

OUTAGE_S = 60


def check_frozen_shard(is_control: bool) -> Result:
    with Cluster("--shards 1 --lanes 1 --agents 1") as cluster:
        cluster.measure_round_trip("4711")
        response = open_response(
            cluster.address,
            cluster.token,
            "GET",
            "/v1/apps/probe/outputs?follow=true",
            timeout_s=OUTAGE_S,
        )
        subscriber = subprocess.Popen(
            [BINARY, "subscribe", "probe", "--cluster", cluster.directory / "cluster"],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        try:
            subscriber.stdout.readline()
            workload = describe_workload(cluster, "probe", "4711")
            follower = next(
                node for node in workload["log_replicas"] if node != workload["log_leader"]
            )
            for node in workload["log_leader"], follower:
                cluster.signal_node(node, signal.SIGKILL if is_control else signal.SIGSTOP)
            start, cursor_count, has_error = time.monotonic(), 0, False
            while not has_error and time.monotonic() < start + OUTAGE_S:
                line = json.loads(response.readline())
                cursor_count, has_error = cursor_count + ("cursor" in line), "error" in line
            return (
                has_error and subscriber.poll() == 1,
                f"after {time.monotonic() - start:.0f} s without a majority: has_error_line={has_error} cursor_count={cursor_count} "
                f"subscribe_exit_status={subscriber.poll()} readyz={cluster.request('GET', '/readyz')[0]}",
            )
        finally:
            subscriber.kill()
            subscriber.wait()


run_check(check_frozen_shard)

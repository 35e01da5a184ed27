"""A repeated bulk append with `wait` has `"duplicate":true`. Control: without `wait`."""

import json

from support.clients import ECHO_MODULE, get_input_tail
from support.harness import Cluster, Result, run_check


def check_duplicate_flag(is_control: bool) -> Result:
    with Cluster("--shards 1 --lanes 1 --agents 1") as cluster:
        cluster.deploy_module("echo", ECHO_MODULE)
        body = b'{"key":"m","text":"payment","idempotency_key":"p1"}\n'
        lines = [
            json.loads(
                cluster.request(
                    "POST",
                    "/v1/apps/echo/inputs" + ("" if is_control else "?wait=3s"),
                    body,
                    timeout_s=30,
                )[1]
            )
            for _ in range(2)
        ]
        return lines[1].get(
            "duplicate"
        ) is True, f"second={lines[1]} input_tail={get_input_tail(cluster, 'echo', 'm')}"


run_check(check_duplicate_flag)

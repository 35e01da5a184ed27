"""A bulk append of 1,000 records with `wait=3s` ends within 15 s, also if its shard loses its
majority after the save. Control: the shard stays up. The application is paused in both cases."""

import json
import time

from support.clients import ECHO_MODULE, open_response
from support.harness import Cluster, Result, run_check


def check_wait_limit(is_control: bool) -> Result:
    with Cluster("--shards 1 --lanes 1 --agents 1") as cluster:
        cluster.deploy_module("echo", ECHO_MODULE)
        cluster.read_command_output("pause", "echo")
        start = time.monotonic()
        response = open_response(
            cluster.address,
            cluster.token,
            "POST",
            "/v1/apps/echo/inputs?wait=3s",
            b'{"key":"m","text":"x"}\n' * 1000,
        )
        if not is_control:
            cluster.kill_nodes("log-0", "log-1")
        receipt_count = sum("offset" in json.loads(line) for line in response.read().splitlines())
        duration_s = time.monotonic() - start
        return duration_s < 15, f"receipt_count={receipt_count} after duration_s={duration_s:.1f}"


run_check(check_wait_limit, attempt_count=3)

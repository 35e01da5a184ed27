"""GET W/result must not answer for an input that its receipt does not name. An input outside the
horizon is requested with a recent timestamp. Control: with its own timestamp."""

import json
import time

from support.clients import ECHO_MODULE
from support.harness import Cluster, require, run_check

WORKLOAD_PATH = "/v1/apps/echo/workloads/m"


def call_workload(cluster, data):
    status, body = cluster.request("POST", f"{WORKLOAD_PATH}/inputs?wait=10s", data, timeout_s=20)
    require(status == 200, f"status={status} {body!r}")
    return json.loads(body)


def get_result(cluster, offset, timestamp):
    return cluster.request(
        "GET",
        f"{WORKLOAD_PATH}/result?offset={offset}&timestamp={timestamp}&wait=5s&encoding=text",
        timeout_s=20,
    )


def check_horizon(is_control):
    with Cluster("--shards 1 --lanes 1 --agents 1 --audit-horizon 5s") as cluster:
        cluster.deploy_module("echo", ECHO_MODULE)
        expired = call_workload(cluster, b"expired")
        results = []
        for delay_s in (8,):
            time.sleep(delay_s)
            recent = call_workload(cluster, b"recent")
            require(
                cluster.request("GET", f"{WORKLOAD_PATH}/outputs?from=0")[0] == 410,
                "offset 0 has not expired",
            )
            results.append(get_result(cluster, 0, (expired if is_control else recent)["timestamp"]))
    return all(
        status != 200 for status, _ in results
    ), f"outputs?from=0 gives 410; result?offset=0 gives {results}"


run_check(check_horizon)

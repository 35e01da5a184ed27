"""The log nodes stop for 25 hours that their monotonic clocks do not count, as on suspended
hosts. log-2 stays down, and the clock of log-1 did not count them either. One wrong clock has
no effect: an input is stamped within a minute of the right time or is not acknowledged, and its
idempotency key is still known after log-2 returns. Control: all clocks are right."""

import json
import os
import time
from datetime import datetime

from support.harness import Cluster, Result, run_check

STOP_DURATION_S = 25 * 3600


def restart_with_offset(cluster: Cluster, node_id: str, offset_s: int) -> None:
    os.environ["TAILFOLD_CLOCK_OFFSET_S"] = str(offset_s)
    cluster.restart_node(node_id)


def check_lag(is_control: bool) -> Result:
    with Cluster("--shards 1 --lanes 1 --agents 1") as cluster:
        cluster.append("first")
        time.sleep(2)
        cluster.kill_nodes("log-0", "log-1", "log-2")
        restart_with_offset(cluster, "log-0", STOP_DURATION_S)
        restart_with_offset(cluster, "log-1", STOP_DURATION_S if is_control else 0)
        arguments = "POST", "merchant", "/inputs", b"\x01", {"Idempotency-Key": "payment-1"}
        status, body = cluster.request_with_retry(*arguments)
        if status != 200:
            return not is_control, f"the append returned {status}"
        lag_s = (
            time.time()
            + STOP_DURATION_S
            - datetime.fromisoformat(json.loads(body)["timestamp"]).timestamp()
        )
        restart_with_offset(cluster, "log-2", STOP_DURATION_S)
        time.sleep(3)
        retry_offset = json.loads(cluster.request_with_retry(*arguments)[1])["offset"]
        return (
            lag_s < 60 and retry_offset == 0,
            f"lag_s={lag_s:.0f}; retry_offset={retry_offset}, expected 0",
        )


run_check(check_lag, attempt_count=3)

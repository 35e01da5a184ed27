"""A log node returns with an empty disk under load, and the leaders' log tail is 2 KiB. It
catches up within 40 s while the load continues. Control: the default tail. Requires root."""

import base64
import json
import os
import threading
import time

from support.faults import NodeCluster, enter_private_namespaces
from support.harness import Result, require, run_check

SETTINGS = "\n[tuning.store]\nseal_size_bytes = 16384\n"
SHORT_TAIL_SETTINGS = "[tuning.replication]\nmin_log_tail_bytes = 2048\nmax_log_tail_bytes = 2048\n"
TIMEOUT_S = 40


def append_batches(cluster: NodeCluster, is_stopped: threading.Event) -> None:
    while not is_stopped.is_set():
        lines = [
            json.dumps(
                {
                    "key": f"merchant-{index}",
                    "data": base64.b64encode(b"\x01" + os.urandom(200)).decode(),
                }
            )
            for index in range(20)
        ]
        cluster.request("POST", "/v1/apps/probe/inputs", "\n".join(lines).encode())


def check_catch_up(is_control: bool) -> Result:
    with NodeCluster(
        options="--shards 1 --lanes 1",
        log_settings=SETTINGS + ("" if is_control else SHORT_TAIL_SETTINGS),
    ) as cluster:
        is_stopped = threading.Event()
        for _ in range(6):
            threading.Thread(target=append_batches, args=(cluster, is_stopped), daemon=True).start()
        time.sleep(3)
        require(cluster.poll_health(20), "the cluster is not healthy before the fault")
        cluster.cut_power("log-2")
        cluster.get_data_path("log-2").rename(cluster.directory / "lost")
        cluster.start_nodes("log-2")
        start = time.monotonic()
        time.sleep(1)
        has_caught_up = cluster.poll_health(TIMEOUT_S)
        is_stopped.set()
        return has_caught_up, (
            f"catch_up_s={time.monotonic() - start:.1f} (timeout {TIMEOUT_S}); "
            f"checkpoint_count={cluster.read_node_log('log-2').count('installed a checkpoint')}"
        )


enter_private_namespaces()
run_check(check_catch_up, attempt_count=5)

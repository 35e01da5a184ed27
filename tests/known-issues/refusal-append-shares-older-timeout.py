"""The gateway retries each append for 30 s, whatever happens to another caller's append. The log
nodes are frozen for 40 s. One caller appends at its start, and another one 27 s later, whose
append must succeed. Control: no first caller."""

import signal
import threading
import time

from support.harness import Cluster, Result, run_check


def check_shared_timeout(is_control: bool) -> Result:
    with Cluster("--shards 1 --lanes 1 --agents 1") as cluster:

        def send_append(key: str) -> tuple[int, bytes]:
            return cluster.request(
                "POST", f"/v1/apps/probe/workloads/{key}/inputs", b"\x01", timeout_s=60
            )

        def signal_log_nodes(signal_number: int) -> None:
            for node in "log-0", "log-1", "log-2":
                cluster.signal_node(node, signal_number)

        cluster.append("4711")
        signal_log_nodes(signal.SIGSTOP)
        (timer := threading.Timer(40, signal_log_nodes, [signal.SIGCONT])).start()
        if not is_control:
            threading.Thread(target=send_append, args=("4711",)).start()
        time.sleep(27)
        start = time.monotonic()
        status, body = send_append("4712")
        duration_s = time.monotonic() - start
        timer.join()
        return (
            status == 200,
            f"the second append got {status} after {duration_s:.1f} s: {body[:130]!r}",
        )


run_check(check_shared_timeout, attempt_count=2)

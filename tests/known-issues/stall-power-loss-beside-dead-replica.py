"""Of three replicas, one is dead and another returns from a power loss. A majority runs, so
output resumes within 15 s. Control: the second replica's process only crashes. Requires root."""

import time

from support.faults import NodeCluster, enter_private_namespaces
from support.harness import Result, require, run_check


def check_power_loss(is_control: bool) -> Result:
    with NodeCluster(options="--shards 4 --lanes 2") as cluster:
        require(
            max(cluster.measure_stalls(20)) < 20 and cluster.poll_health(20),
            "the cluster is not healthy before the fault",
        )
        cluster.kill_nodes("log-0")
        time.sleep(1)
        cluster.kill_nodes("log-1") if is_control else cluster.cut_power("log-1")
        cluster.start_nodes("log-1")
        max_stall_s = max(cluster.measure_stalls(17))
        return max_stall_s <= 15, f"max_stall_s={max_stall_s:.1f} (timeout 17)"


enter_private_namespaces()
run_check(check_power_loss)

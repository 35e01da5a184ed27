"""Output resumes within 15 s after a log node's crash and after agents restart, also if lookups
of the dead node's name time out.

The name server answers at once for every running node. Needs `unshare`. Control: it also answers
for the dead node.
"""

import time

from support.faults import enter_private_namespaces
from support.harness import Result, require, run_check
from support.network import HostNameCluster, NameServer, measure_calls, set_name_servers

MAX_STALL_S, TIMEOUT_S = 15, 17


def check_failover(is_control: bool) -> Result:
    set_name_servers(["127.0.0.53"])
    name_server = NameServer("127.0.0.53")
    with HostNameCluster() as cluster:
        time.sleep(5)
        require(max(measure_calls(cluster, 30)) < MAX_STALL_S, "calls stalled before the fault")
        name_server.is_dropped = lambda label: label == "log-0" and not is_control
        cluster.kill_nodes("log-0")
        failover_stall_s = max(measure_calls(cluster, TIMEOUT_S))
        time.sleep(10)
        for node_id in ("agent-0", "agent-1", "agent-2"):
            cluster.kill_nodes(node_id)
            cluster.restart_node(node_id)
            time.sleep(5)
        stalls_s = measure_calls(cluster, TIMEOUT_S)
    return max(failover_stall_s, *stalls_s) <= MAX_STALL_S, (
        f"failover_stall_s={failover_stall_s:.1f}; after a restart of each agent in turn, "
        f"{sum(s >= TIMEOUT_S for s in stalls_s)} of {len(stalls_s)} workloads had no output after {TIMEOUT_S} s"
    )


enter_private_namespaces()
run_check(check_failover, attempt_count=2)

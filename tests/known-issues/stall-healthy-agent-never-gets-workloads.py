"""Output continues while one agent can run guests, also if the two others respond and cannot
allocate a guest's stack.

Two of three agents have an address space limit of 2 GB, as with `LimitAS`. Needs `unshare` and
`prlimit`. Control: one agent has that limit.
"""

import time

from support.faults import enter_private_namespaces
from support.harness import Result, run_check
from support.network import ProcessCluster, measure_calls

MAX_STALL_S, TIMEOUT_S = 15, 20


def check_takeover(is_control: bool) -> Result:
    class LimitedCluster(ProcessCluster):
        limited_ids = ()

        def get_command_prefix(self, node_id: str) -> list[str]:
            return ["prlimit", "--as=2000000000"] if node_id in self.limited_ids else []

    with LimitedCluster() as cluster:
        cluster.limited_ids = ["agent-0"] if is_control else ["agent-0", "agent-1"]
        for node_id in cluster.limited_ids:
            cluster.kill_nodes(node_id)
            cluster.restart_node(node_id)
        time.sleep(5)
        stalls_s = measure_calls(cluster, TIMEOUT_S)
    return max(stalls_s) <= MAX_STALL_S, (
        f"max_stall_s={max(stalls_s):.1f}; {sum(s >= TIMEOUT_S for s in stalls_s)} of {len(stalls_s)} workloads had no output after {TIMEOUT_S} s"
    )


enter_private_namespaces()
run_check(check_takeover, attempt_count=3)

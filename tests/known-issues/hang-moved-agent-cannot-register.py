"""The log nodes are replaced one at a time while the agent runs. The agent then moves to another
address, by the two edits and the restart of docs/deployment.md. Output resumes within 15 s.
Control: the log nodes are not replaced."""

import time

from support.harness import Result, poll_until, run_check
from support.installed import InstalledCluster


def check_moved_agent(is_control: bool) -> Result:
    with InstalledCluster(options="--shards 2 --lanes 1") as cluster:
        cluster.start_cluster()
        time.sleep(6)
        for node_id in [] if is_control else cluster.list_nodes("log"):
            cluster.start_nodes(cluster.add_node("log"))
            cluster.read_command_output("node", "drain", node_id)
            cluster.read_command_output("node", "remove", node_id)
            cluster.stop_nodes(node_id)
        cluster.wait_for_health()

        cluster.stop_nodes("agent-0")
        address = cluster.allocate_address("agent-0").split("@")[0]
        for name in ["listen_address", "advertised_address"]:
            cluster.set_config("agent-0", name, address)
        cluster.start_nodes("agent-0")
        start, path = time.monotonic(), "/v1/apps/probe/workloads/merchant/inputs?wait=1s"
        poll_until(lambda: cluster.request("POST", path, b"\x01")[0] == 200, 17, 0.1)
        stall_s = time.monotonic() - start
        return stall_s <= 15, f"stall_s={stall_s:.1f} (timeout 17, limit 15)"


run_check(check_moved_agent)

"""Two of five log nodes are dead for longer than dead_node_timeout. The operator replaces one of
them as "Dead node" in docs/operations.md says: `node add`, `node drain`, `node remove`. The
drain returns within 40 s. Control: only one node is dead."""

import time

from support.harness import Result, run_check
from support.installed import InstalledCluster


def check_drain(is_control: bool) -> Result:
    with InstalledCluster(log_count=5, options="--shards 10 --lanes 1") as cluster:
        for node_id in cluster.list_nodes("log"):
            cluster.append_config(node_id, '[tuning.replication]\ndead_node_timeout = "5s"')
        cluster.start_cluster()
        cluster.kill_nodes("log-3", *([] if is_control else ["log-2"]))
        time.sleep(12)
        cluster.start_nodes(cluster.add_node("log"))
        has_returned = cluster.run_command("node", "drain", "log-3", timeout_s=40).returncode != 124
        replica_count = sum(
            "log-3" in shard["replicas"] for shard in cluster.get_status()["shards"]
        )
        return (
            has_returned,
            f"drain_returned={has_returned}; replica_count={replica_count} of 10 remain on log-3",
        )


run_check(check_drain)

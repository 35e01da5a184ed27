"""After force-sole-voter, the survivor stops, and the two lost nodes start with their disks. The
inputs that are acknowledged before the survivor returns are kept, or status reports a fork.
Control: their data directories are emptied first."""

from support.harness import Result, make_keys, poll_until, require, run_check
from support.installed import InstalledCluster

KEYS = make_keys(16)
LOST_IDS = ["log-1", "log-2"]


def check_returning_majority(is_control: bool) -> Result:
    with InstalledCluster(options="--shards 1 --lanes 1") as cluster:

        def override_membership() -> bool:
            arguments = ["node", "force-sole-voter", "log-0", "--accept-data-loss"]
            return cluster.run_command(*arguments).returncode == 0

        cluster.start_cluster()
        cluster.kill_nodes(*LOST_IDS)
        require(poll_until(override_membership, 60, 1), "force-sole-voter failed")
        require(len(cluster.append_inputs(KEYS)) == len(KEYS), "the survivor does not serve")
        cluster.kill_nodes("log-0")
        for node_id in LOST_IDS if is_control else []:
            cluster.empty_data_directory(node_id)
        cluster.start_nodes(*LOST_IDS)
        receipts = cluster.append_inputs(KEYS, timeout_s=30)
        cluster.start_nodes("log-0")
        if not poll_until(cluster.are_nodes_healthy, 60, 0.2):
            problems = cluster.list_problems()
            return any("forked" in problem for problem in problems), f"problems={problems}"
        lost_count = len(cluster.list_lost_inputs(receipts))
        return lost_count == 0, f"lost_count={lost_count} of {len(receipts)}"


run_check(check_returning_majority)

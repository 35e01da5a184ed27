"""A log node starts on a full disk after the loss of a file that it recreates by itself,
`identity`. It keeps running, and rejoins once space returns. Control: the file is intact, and
the disk is as full. Requires root."""

from support.faults import NodeCluster, enter_private_namespaces
from support.harness import Result, poll_until, require, run_check


def check_start(is_control: bool) -> Result:
    with NodeCluster(options="--shards 4 --lanes 2", disk_size_mib=600) as cluster:
        require(max(cluster.measure_stalls(20)) < 20, "no output before the fault")
        cluster.kill_nodes("log-0")
        if not is_control:
            (cluster.get_data_path("log-0") / "identity").rename(
                cluster.get_disk_path("log-0") / "lost"
            )
        cluster.fill_disk("log-0")
        cluster.start_nodes("log-0")
        poll_until(lambda: not cluster.is_running("log-0"), 15)
        cluster.free_disk("log-0")
        if not cluster.is_running("log-0"):
            return False, "log-0 exited: " + cluster.read_node_log("log-0").splitlines()[
                -1
            ].replace(str(cluster.directory), "")
        is_healthy = cluster.poll_health(30)
        return is_healthy, f"log-0 runs; is_healthy={is_healthy}"


enter_private_namespaces()
run_check(check_start)

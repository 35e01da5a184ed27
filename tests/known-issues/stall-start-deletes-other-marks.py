"""log-0 restarts while the data directory of the crashed log-1 is absent from its path on the
same host. Then log-2 dies, and log-1 starts with its intact directory. /dev/shm was kept, so
output resumes within 15 s. Control: the directory is back before log-0 restarts. Requires root."""

from support.faults import NodeCluster, enter_private_namespaces
from support.harness import Result, require, run_check


def check_mark_removal(is_control: bool) -> Result:
    with NodeCluster(options="--shards 4 --lanes 2") as cluster:
        require(
            max(cluster.measure_stalls(20)) < 20 and cluster.poll_health(20),
            "the cluster is not healthy before the fault",
        )
        cluster.kill_nodes("log-0", "log-1")
        moved_path = cluster.get_disk_path("log-1").rename(cluster.directory / "unmounted")
        if is_control:
            moved_path.rename(cluster.get_disk_path("log-1"))
        cluster.start_nodes("log-0")
        require(max(cluster.measure_stalls(20)) < 20, "no output after the restart of log-0")
        if not is_control:
            moved_path.rename(cluster.get_disk_path("log-1"))
        cluster.kill_nodes("log-2")
        cluster.start_nodes("log-1")
        max_stall_s = max(cluster.measure_stalls(17))
        return max_stall_s <= 15, f"max_stall_s={max_stall_s:.1f} (timeout 17)"


enter_private_namespaces()
run_check(check_mark_removal)

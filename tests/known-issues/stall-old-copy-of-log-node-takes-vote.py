"""log-0 moves to another machine and address. Its old machine then boots and starts the unedited
directory, which waits while the moved node runs (docs/deployment.md). It takes no vote: the
groups' memberships do not change, and after the operator stops it, the moved log-0 and log-1 are
still a majority while log-2 is down. Control: the old copy does not start. Needs `unshare
--mount --map-root-user`, which gives the old machine its own /dev/shm."""

import shutil
import subprocess
import time

from support.harness import BINARY, Result, make_keys, require, run_check
from support.installed import InstalledCluster

NAMESPACE_COMMAND = [
    "unshare",
    "--mount",
    "--map-root-user",
    "sh",
    "-c",
    'mount -t tmpfs none /dev/shm && exec "$@"',
    "sh",
]


def count_membership_changes(cluster: InstalledCluster) -> int:
    return sum(
        cluster.read_node_log(node_id).count("changing the membership")
        for node_id in cluster.list_nodes("log")
    )


def check_old_copy(is_control: bool) -> Result:
    require(
        subprocess.run([*NAMESPACE_COMMAND, "true"]).returncode == 0,
        "cannot create a mount namespace",
    )
    with InstalledCluster(options="--shards 24 --lanes 2") as cluster:
        cluster.start_cluster()
        keys, old_directory = make_keys(96), cluster.directory / "old-machine"
        cluster.append_inputs(keys)
        cluster.stop_nodes("log-0")
        shutil.copytree(cluster.get_node_directory("log-0"), old_directory)
        cluster.clear_boot_state("log-0")
        address = cluster.allocate_address("log-0").split("@")[0]
        for name in ["listen_address", "advertised_address"]:
            cluster.set_config("log-0", name, address)
        cluster.start_nodes("log-0")
        time.sleep(2)
        cluster.wait_for_health()

        initial_count = count_membership_changes(cluster)
        if not is_control:
            cluster.processes["old"] = subprocess.Popen(
                [*NAMESPACE_COMMAND, BINARY, "log", "--config", old_directory],
                stderr=subprocess.DEVNULL,
            )
        for _ in range(8):
            cluster.append_inputs(keys)
            time.sleep(1)
        change_count = count_membership_changes(cluster) - initial_count
        cluster.kill_nodes("log-2")
        time.sleep(3)
        cluster.kill_nodes(*([] if is_control else ["old"]))
        stalled_count = len(keys) - len(cluster.append_inputs(keys, timeout_s=17))
        return change_count == stalled_count == 0, (
            f"membership_change_count={change_count} in 8 s; "
            f"stalled_count={stalled_count} of {len(keys)} workloads after 17 s"
        )


run_check(check_old_copy, attempt_count=2)

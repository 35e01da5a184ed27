"""log-0 and log-1 are down, and the operator runs `force-sole-voter log-2`. log-2 then loses its
disk, and the other two return intact. They serve appends, so their backup must continue.
Control: no override."""

import tempfile
import time

from support.harness import Result, make_keys, require, run_check
from support.installed import InstalledCluster


def check_backup(is_control: bool) -> Result:
    with (
        tempfile.TemporaryDirectory() as archive,
        InstalledCluster(options=f"--shards 3 --lanes 1 --archive-url file://{archive}") as cluster,
    ):
        cluster.start_cluster()
        keys = make_keys(12)
        cluster.append_inputs(keys)
        cluster.read_command_output("backup", "wait")
        cluster.kill_nodes("log-0", "log-1")
        time.sleep(3)
        if not is_control:
            cluster.read_command_output("node", "force-sole-voter", "log-2", "--accept-data-loss")
            cluster.append_inputs(keys)
            cluster.read_command_output("backup", "wait")
        cluster.kill_nodes("log-2")
        cluster.empty_data_directory("log-2")
        cluster.clear_boot_state("log-2")
        cluster.start_nodes("log-0", "log-1", "log-2")
        cluster.wait_for_health()
        require(len(cluster.append_inputs(keys)) == len(keys), "appends failed")
        time.sleep(20)
        result = cluster.run_command("backup", "wait", timeout_s=25)
        return result.returncode == 0, f"backup_wait={result.returncode}; {cluster.list_problems()}"


run_check(check_backup)

"""Inputs are saved while log-2 is stopped. log-0 then dies, log-1 loses its WAL's disk and is
started as "Lost disk" in docs/operations.md says, and log-2 returns. For the status "Not yet
proven current after a restart", the runbook gives `force-confirm`, which loses nothing unless
the disk is an old image. So either the status differs, or the command is refused, or no
acknowledged input is lost. Control: log-1 only loses power."""

import shutil
import time

from support.harness import Result, make_keys, poll_until, run_check
from support.installed import InstalledCluster


def check_lost_wal(is_control: bool) -> Result:
    with InstalledCluster(options="--shards 2 --lanes 1") as cluster:
        wal_directory, keys = cluster.directory / "wal-disk", make_keys(48)
        cluster.set_config("log-1", "wal_dir", wal_directory)
        for node_id in cluster.list_nodes("log"):
            cluster.append_config(node_id, '[tuning.replication]\nseal_interval = "15s"')
        cluster.start_cluster()
        receipts = cluster.append_inputs(keys)
        time.sleep(17)  # Each replica now has a checkpoint.
        cluster.stop_nodes("log-2")
        receipts += cluster.append_inputs(keys)

        cluster.kill_nodes("log-0", "log-1")
        cluster.clear_boot_state("log-1")
        if not is_control:
            shutil.rmtree(wal_directory)
            (cluster.get_node_directory("log-1") / "data" / "identity").unlink()
        cluster.start_nodes("log-1", "log-2")
        time.sleep(3)
        is_advised = poll_until(
            lambda: any(
                "Not yet proven current after a restart: log-1" in cause
                for cause in cluster.list_problems()
            ),
            20,
            0.5,
        )
        is_accepted = (
            is_advised
            and cluster.run_command(
                "node", "force-confirm", "log-1", "--accept-data-loss"
            ).returncode
            == 0
        )
        if not is_accepted:
            cluster.start_nodes("log-0")
            cluster.wait_for_health()
        lost_count = len(cluster.list_lost_inputs(receipts))
        return (
            lost_count == 0,
            f"lost_count={lost_count} of {len(receipts)} acknowledged inputs; command_accepted={is_accepted}",
        )


run_check(check_lost_wal, attempt_count=3)

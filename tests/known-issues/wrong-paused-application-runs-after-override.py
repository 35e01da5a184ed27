"""Five log nodes hold three replicas of each group. An application is paused while log-2 is
stopped, log-0 and log-1 are destroyed, and `force-sole-voter` rewinds the metadata group and
half of the shards. If `status` then says that the application is paused, none of its outputs
commit. Control: log-2 stops after the pause."""

import time

from support.harness import Result, make_keys, run_check
from support.installed import InstalledCluster, build_digit_module


def check_pause(is_control: bool) -> Result:
    with InstalledCluster(log_count=5, options="--shards 4 --lanes 1 --replicas 3") as cluster:
        cluster.start_cluster()
        cluster.deploy_module("payouts", build_digit_module(1))
        time.sleep(1)
        cluster.stop_nodes(*([] if is_control else ["log-2"]))
        cluster.read_command_output("pause", "payouts")
        time.sleep(1)
        cluster.kill_nodes("log-0", "log-1", "log-2")
        cluster.start_nodes("log-2")
        time.sleep(3)
        cluster.read_command_output("node", "force-sole-voter", "log-2", "--accept-data-loss")
        for node_id in ["log-0", "log-1"]:
            cluster.empty_data_directory(node_id)
            cluster.start_nodes(node_id)
        time.sleep(8)
        cluster.wait_for_health()

        keys = make_keys(32)
        output_count = len(keys) - cluster.count_call_outputs("payouts", keys)[None]
        is_paused = any(
            app["name"] == "payouts" and app["health"]["is_paused"]
            for app in cluster.get_status()["applications"]
        )
        return (
            output_count == 0 or not is_paused,
            f"status_says_paused={is_paused}; output_count={output_count} of {len(keys)} calls",
        )


run_check(check_pause, attempt_count=3)

"""A node refuses a misspelled `[tuning.*]` table, as it refuses a misspelled key. Control: the
right name."""

import time

from support.clients import ECHO_MODULE
from support.harness import Cluster, Result, run_check


def check_table_name(is_control: bool) -> Result:
    with Cluster("--shards 1 --lanes 1 --agents 1") as cluster:
        cluster.deploy_module("echo", ECHO_MODULE)
        cluster.kill_all()
        for config_path in cluster.directory.glob("cluster/nodes/log-*/node.toml"):
            with config_path.open("a") as config_file:
                config_file.write(
                    f"\n[tuning.{'isolation' if is_control else 'isolaton'}]\nmax_workloads_per_application = 2\n"
                )
        if error := cluster.try_start():
            return "isolaton" in error, error[-300:]
        time.sleep(2)
        saved_count = sum(
            cluster.run_command("append", "echo", f"m{index}", "--data", "x").returncode == 0
            for index in range(5)
        )
        is_reported = any(
            "isolaton" in path.read_text(errors="replace")
            for path in cluster.directory.rglob("*.log")
        )
        return (
            saved_count == 2 or is_reported,
            f"saved_count={saved_count} at a quota of 2; is_reported={is_reported}",
        )


run_check(check_table_name)

"""Under release 0.2, a timer's handler returns an error. After the upgrade, `rejections --all`
lists it. Control: the handler traps instead. Needs TAILFOLD_RELEASED_BINARY (0.2), clang and
lld."""

from support.harness import BINARY, Result, run_check, wait_until
from support.installed import RELEASED_BINARY, InstalledCluster


def check_timer_error(is_control: bool) -> Result:
    with InstalledCluster(options="--shards 2 --lanes 1", binary=RELEASED_BINARY) as cluster:
        cluster.start_cluster()
        cluster.deploy_module("events", cluster.build_events_guest("-DFAILS"))
        cluster.read_command_output(
            "append", "events", "merchant", "--data", f"t {1000 if is_control else 2000} 100"
        )
        wait_until(
            lambda: any(
                "rejected" in output
                for output in cluster.read_records("events", "merchant", "outputs") or []
            ),
            20,
            "the timer's rejection",
        )
        cluster.binary = BINARY
        cluster.stop_nodes(*cluster.ports)
        cluster.start_nodes(*cluster.ports, binary=BINARY)
        cluster.wait_for_health()
        wait_until(
            lambda: cluster.get_status()["format_version"]["active"] >= 3, 30, "format version 3"
        )
        listed_count = cluster.read_command_output("rejections", "events", "--all").count(
            "merchant"
        )
        return listed_count == 1, f"listed_count={listed_count} of 1 failed timer"


run_check(check_timer_error)

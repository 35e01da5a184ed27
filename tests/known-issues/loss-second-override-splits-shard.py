"""Three of five log nodes are destroyed. The operator runs `force-sole-voter` for each of the
two survivors, 0.8 s apart, and then steps 1 and 2 of "Lost majority" in docs/operations.md. The
second command is refused or is harmless: every input that is acknowledged after the overrides
stays at its offset, and the nodes become healthy. Control: only the first command runs."""

import time

from support.harness import Result, make_keys, poll_until, require, run_check
from support.installed import InstalledCluster, Receipt

COMMAND_INTERVAL_S = 0.8


def append_through_gateways(cluster: InstalledCluster, keys: list[str]) -> list[Receipt]:
    """Append through gateway-0, and through gateway-1 before and after its restarts."""
    receipts = []
    for _ in range(2):
        for gateway_id in cluster.list_nodes("gateway"):
            receipts += cluster.append_inputs(keys, gateway_id, timeout_s=10)
        cluster.stop_nodes("gateway-1")
        cluster.start_nodes("gateway-1")
    return receipts


def check_two_overrides(is_control: bool) -> Result:
    with InstalledCluster(log_count=5, gateway_count=2, options="--shards 10 --lanes 1") as cluster:
        cluster.start_cluster()
        keys, lost_ids = make_keys(48), ["log-0", "log-1", "log-2"]
        cluster.append_inputs(keys)
        time.sleep(1)
        cluster.kill_nodes(*lost_ids)
        time.sleep(2)
        cluster.read_command_output("node", "force-sole-voter", "log-3", "--accept-data-loss")
        time.sleep(COMMAND_INTERVAL_S)
        is_accepted = (
            not is_control
            and cluster.run_command(
                "node", "force-sole-voter", "log-4", "--accept-data-loss"
            ).returncode
            == 0
        )
        receipts = append_through_gateways(cluster, keys)
        for node_id in lost_ids:
            cluster.empty_data_directory(node_id)
            cluster.clear_boot_state(node_id)
        cluster.start_nodes(*lost_ids)
        has_passed = poll_until(cluster.are_nodes_healthy, 30, 0.5)
        receipts += append_through_gateways(cluster, keys)
        require(receipts, "no append succeeded after the overrides")
        lost_count = len(cluster.list_lost_inputs(receipts))
        reused_count = len(receipts) - len({(key, offset) for key, offset, _ in receipts})
        return lost_count == 0 and has_passed, (
            f"lost_count={lost_count} of {len(receipts)} inputs acknowledged after the overrides; "
            f"reused_offset_count={reused_count}; second_override_accepted={is_accepted}; "
            f"status_check_passed={has_passed}"
        )


run_check(check_two_overrides, attempt_count=3)

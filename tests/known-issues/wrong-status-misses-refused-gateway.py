"""During `certificates rotate-ca`, the operator forgets to copy identity.pem to gateway-1. After
step 3, the log nodes refuse that gateway, which serves no request and fails /readyz. `status
--check` then fails. Control: every file is copied."""

import shutil
import time

from support.harness import Result, poll_until, run_check
from support.installed import InstalledCluster


def check_refused_gateway(is_control: bool) -> Result:
    with InstalledCluster(
        gateway_count=2, options="--shards 2 --lanes 1", metrics_port_offset=10
    ) as cluster:
        cluster.start_cluster()
        for file_name in ["trusted-cas.pem", "identity.pem", "trusted-cas.pem"]:
            cluster.read_command_output("certificates", "rotate-ca")
            for node_id in cluster.ports:
                if is_control or (node_id, file_name) != ("gateway-1", "identity.pem"):
                    shutil.copy(
                        cluster.cluster_directory / "nodes" / node_id / file_name,
                        cluster.get_node_directory(node_id),
                    )
            time.sleep(3)
        is_serving = bool(cluster.append_inputs(["merchant"], "gateway-1", timeout_s=10))
        has_passed = poll_until(
            lambda: cluster.run_command("status", "--check").returncode == 0, 20, 0.5
        )
        return is_serving or not has_passed, (
            f"status_check_passed={has_passed}; gateway_saved_an_input={is_serving}; "
            f"gateway_is_ready={cluster.is_ready('gateway-1')}"
        )


run_check(check_refused_gateway, attempt_count=2)

"""A gateway moves to another host by the two edits and the restart of docs/deployment.md, and
the operator also renews its certificate. An HTTPS client that verifies the host then reaches it,
or else the gateway or `status --check` reports the fault. Control: only the port changes. All
addresses are in a private namespace."""

import http.client
import shutil
import ssl
import subprocess
import time

from support.faults import enter_private_namespaces
from support.harness import Result, poll_until, require, run_check
from support.installed import InstalledCluster

OLD_HOST, NEW_HOST = "192.0.2.1", "192.0.2.2"


class TlsCluster(InstalledCluster):
    def allocate_address(self, node_id: str) -> str:
        address = super().allocate_address(node_id)
        return address.replace("127.0.0.1", OLD_HOST) if node_id.startswith("gateway") else address

    def find_https_error(self, host: str) -> str | None:
        context = ssl.create_default_context(
            cafile=self.cluster_directory / "nodes" / "client-0" / "trusted-cas.pem"
        )
        connection = http.client.HTTPSConnection(
            host, self.ports["gateway-0"], timeout=5, context=context
        )
        try:
            connection.request("GET", "/healthz")
            connection.getresponse()
        except OSError as error:
            return str(error)
        return None


def check_moved_gateway(is_control: bool) -> Result:
    for host in [OLD_HOST, NEW_HOST]:
        subprocess.run(["ip", "address", "add", host, "dev", "lo"], check=True)
    with TlsCluster(options="--shards 2 --lanes 1") as cluster:
        cluster.start_cluster()
        require(
            (error := cluster.find_https_error(OLD_HOST)) is None,
            f"HTTPS fails before the move: {error}",
        )
        host = OLD_HOST if is_control else NEW_HOST
        cluster.stop_nodes("gateway-0")
        cluster.allocate_address("gateway-0")
        for name in ["listen_address", "advertised_address"]:
            cluster.set_config("gateway-0", name, f"{host}:{cluster.ports['gateway-0']}")
        cluster.start_nodes("gateway-0")
        time.sleep(3)
        cluster.read_command_output("certificates", "renew", "gateway-0")
        shutil.copy(
            cluster.cluster_directory / "nodes" / "gateway-0" / "identity.pem",
            cluster.get_node_directory("gateway-0"),
        )
        time.sleep(4)
        error, has_passed = (
            cluster.find_https_error(host),
            poll_until(cluster.are_nodes_healthy, 20, 0.5),
        )
        return (
            error is None or not has_passed,
            f"status_check_passed={has_passed}; https_error={error}",
        )


enter_private_namespaces()
run_check(check_moved_gateway)

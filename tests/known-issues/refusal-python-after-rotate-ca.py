"""A running Python client keeps working through the documented `rotate-ca`, with its `ca_file`
updated after each run. Control: three runs of `certificates renew`."""

import time

from support.clients import ECHO_MODULE
from support.harness import Cluster, Result, require, run_check
from tailfold import Client, TailfoldError


def check_rotation(is_control: bool) -> Result:
    with Cluster("--shards 1 --lanes 1 --agents 1") as cluster:
        cluster.deploy_module("echo", ECHO_MODULE)
        nodes = cluster.directory / "cluster" / "nodes"
        cluster.kill_nodes("gateway-0")
        with (nodes / "gateway-0" / "node.toml").open(
            "a"
        ) as config_file:  # HTTPS, as on any address but loopback.
            config_file.write(
                f'\n[tuning.gateway]\ntls_identity_file = "{nodes}/gateway-0/identity.pem"\n'
            )
        cluster.restart_node("gateway-0")

        def create_client() -> Client:
            return Client(
                f"https://{cluster.address}",
                cluster.token,
                ca_file=nodes / "client-0" / "trusted-cas.pem",
            )

        def try_append(client: Client) -> str:
            try:
                client.append("echo", "m", b"x")
            except TailfoldError as error:
                return f"{error.code}/{error.outcome}"
            return "ok"

        client = create_client()
        require(try_append(client) == "ok", "the first append failed")
        results = []
        for _ in range(3):
            cluster.read_command_output("certificates", "renew" if is_control else "rotate-ca")
            time.sleep(3)
            client.close()  # Closes only the idle sockets, as the gateway does after 120 s.
            results.append(try_append(client))
        return (
            results == ["ok"] * 3,
            f"after each run: {results}; a new client with the same ca_file: {try_append(create_client())}",
        )


run_check(check_rotation)

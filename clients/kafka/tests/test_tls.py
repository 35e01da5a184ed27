"""Each stock client with gateways that serve TLS."""

import signal

import pytest
from harness import LIBRARIES, Cluster, build_lines, wait_until


def enable_tls(cluster: Cluster, node_id: str) -> None:
    cluster.signal_node(node_id, signal.SIGKILL)
    wait_until(lambda: not cluster.is_listening(node_id))
    with (cluster.directory / "nodes" / node_id / "node.toml").open("a") as config:
        config.write('\n[tuning.gateway]\ntls_identity_file = "identity.pem"\n')
    cluster.start_node(node_id)
    wait_until(lambda: cluster.is_listening(node_id))


@pytest.fixture(scope="module")
def ca_file(cluster: Cluster) -> str:
    enable_tls(cluster, "gateway-0")
    enable_tls(cluster, "gateway-1")
    return str(cluster.directory / "nodes/client-0/trusted-cas.pem")


@pytest.mark.parametrize("library", LIBRARIES)
def test_produces_and_consumes_over_tls(cluster: Cluster, ca_file: str, library: str) -> None:
    app = cluster.deploy_echo()
    consumer = cluster.start_consumer(library, app, ca_file=ca_file)
    assert cluster.produce_lines(library, app, build_lines(range(5000)), ca_file=ca_file) == 0
    wait_until(lambda: consumer.count_distinct_records() == 5000)
    consumer.stop_consumer()

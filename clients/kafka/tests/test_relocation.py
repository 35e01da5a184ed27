"""Stock clients leave a gateway that has stopped, or that cannot reach the log nodes."""

import asyncio
import signal
import socket
import struct
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from confluent_kafka.admin import AdminClient
from harness import LIBRARIES, TIMEOUT_S, Cluster, build_lines, wait_until
from test_clients import build_config

LOG_NODES = ["log-0", "log-1", "log-2"]


class Proxy:
    """Forwards connections to `address`, and holds their bytes while `is_blocked`."""

    def __init__(self, address: str, loop: asyncio.AbstractEventLoop) -> None:
        self.target, self.is_blocked = address.split(":"), False
        start = asyncio.start_server(self.serve_connection, "127.0.0.1", 0)
        self.server = asyncio.run_coroutine_threadsafe(start, loop).result()
        self.address = f"127.0.0.1:{self.server.sockets[0].getsockname()[1]}"

    async def serve_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with suppress(OSError):
            target_reader, target_writer = await asyncio.open_connection(*self.target)
            await asyncio.gather(
                self.copy_bytes(reader, target_writer), self.copy_bytes(target_reader, writer)
            )
        writer.close()

    async def copy_bytes(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        while data := await reader.read(1 << 16):
            while self.is_blocked:
                await asyncio.sleep(0.05)
            writer.write(data)
        writer.close()


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with ExitStack() as processes:
        yield Cluster(tmp_path, processes)


def stop_gateway(cluster: Cluster, node_id: str) -> None:
    cluster.signal_node(node_id, signal.SIGKILL)
    wait_until(lambda: not cluster.is_listening(node_id))


def insert_proxies(cluster: Cluster) -> dict[str, Proxy]:
    """Restarts `gateway-0` with a proxy in front of each log node."""
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    proxies = {node_id: Proxy(cluster.nodes[node_id]["address"], loop) for node_id in LOG_NODES}
    with open(cluster.directory / "nodes/gateway-0/node.toml", "a") as config:
        config.write("\n[address_overrides]\n")
        config.writelines(f'{node_id} = "{proxy.address}"\n' for node_id, proxy in proxies.items())
    stop_gateway(cluster, "gateway-0")
    cluster.start_node("gateway-0")
    wait_until(lambda: cluster.is_listening("gateway-0"))
    return proxies


def list_brokers(cluster: Cluster, node_id: str) -> list[int]:
    config = build_config(cluster) | {"bootstrap.servers": cluster.nodes[node_id]["address"]}
    return sorted(AdminClient(config).list_topics(timeout=60).brokers)


def deploy_apps(cluster: Cluster, libraries: list[str]) -> dict[str, str]:
    return {library: cluster.deploy_echo() for library in libraries}


class Traffic:
    """A producer and a consumer of each library, whose only bootstrap server is `gateway-0`."""

    def __init__(self, cluster: Cluster, apps: dict[str, str]) -> None:
        self.cluster, self.apps, self.sent_count = cluster, apps, 0
        self.consumers = {
            name: cluster.start_consumer(name, app) for name, app in self.apps.items()
        }
        self.producers = [
            cluster.start_client(name, "produce", app) for name, app in self.apps.items()
        ]

    def send_until_consumed(self) -> None:
        """Sends records until every consumer has one that was sent after the call."""
        started_at, initial_count, durations = time.monotonic(), self.sent_count, {}

        def send_and_check() -> bool:
            for producer in self.producers:
                producer.send_lines(build_lines(range(self.sent_count, self.sent_count + 32)))
            self.sent_count += 32
            for library, consumer in self.consumers.items():
                if consumer.count_distinct_records() > initial_count + 32:
                    durations.setdefault(library, round(time.monotonic() - started_at, 1))
            return len(durations) == len(self.consumers)

        wait_until(send_and_check)
        print(f"seconds until a new record was consumed: {durations}")

    def verify_records(self) -> None:
        assert {producer.wait_for_exit() for producer in self.producers} == {0}
        assert {self.cluster.count_inputs(app) for app in self.apps.values()} == {self.sent_count}
        for library, consumer in self.consumers.items():
            wait_until(lambda client=consumer: client.count_distinct_records() == self.sent_count)
            # After a disconnection, kafkajs can restart as a new member and repeat records.
            if library != "kafkajs":
                consumer.stop_consumer()
                assert len(consumer.read_records()) == self.sent_count, library


@pytest.mark.parametrize("blocked_count", [3, 1])
def test_clients_leave_an_isolated_gateway(cluster: Cluster, blocked_count: int) -> None:
    proxies = insert_proxies(cluster)
    # While it is the only gateway, every client selects it as its leader and its coordinator.
    cluster.signal_node("gateway-1", signal.SIGSTOP)
    wait_until(lambda: list_brokers(cluster, "gateway-0") == [0])
    unused_apps = deploy_apps(cluster, LIBRARIES)
    traffic = Traffic(cluster, deploy_apps(cluster, LIBRARIES))
    traffic.send_until_consumed()
    for node_id in LOG_NODES[:blocked_count]:
        proxies[node_id].is_blocked = True
    cluster.signal_node("gateway-1", signal.SIGCONT)
    traffic.send_until_consumed()
    traffic.verify_records()
    wait_until(lambda: list_brokers(cluster, "gateway-1") == [1])
    # The isolated gateway does not know the Java client's application.
    new_traffic = Traffic(cluster, unused_apps | deploy_apps(cluster, ["java"]))
    new_traffic.send_until_consumed()
    new_traffic.verify_records()
    for proxy in proxies.values():
        proxy.is_blocked = False
    wait_until(lambda: list_brokers(cluster, "gateway-1") == [0, 1])


def encode_string(text: str) -> bytes:
    return struct.pack(">h", len(text)) + text.encode()


def find_coordinator(cluster: Cluster, node_id: str, topics: list[str]) -> int | None:
    """Asks after a `Metadata` request for `topics`. Returns `None` if the connection closes."""
    credentials = f"\0any\0{cluster.description['token']}".encode()
    # SaslHandshake, SaslAuthenticate, Metadata and FindCoordinator
    requests = [
        (17, 1, encode_string("PLAIN")),
        (36, 0, struct.pack(">i", len(credentials)) + credentials),
        (3, 1, struct.pack(">i", len(topics)) + b"".join(map(encode_string, topics))),
        (10, 0, encode_string("group")),
    ]
    address = cluster.nodes[node_id]["address"].split(":")
    with socket.create_connection(address, TIMEOUT_S) as connection:
        reader = connection.makefile("rb")
        for api_key, version, body in requests:
            frame = struct.pack(">hhi", api_key, version, 0) + encode_string("test") + body
            connection.sendall(struct.pack(">i", len(frame)) + frame)
            response = reader.read(int.from_bytes(reader.read(4), "big"))
            assert response or api_key == 10
    return struct.unpack_from(">ihi", response)[2] if response else None


def test_an_isolated_gateway_disconnects_a_consumer_that_knows_no_topic(cluster: Cluster) -> None:
    """librdkafka would send its first request for a topic there, and can lose it for minutes."""
    proxies, topics = insert_proxies(cluster), [f"{cluster.deploy_echo()}.outputs"]
    wait_until(lambda: find_coordinator(cluster, "gateway-0", []) == 0)
    wait_until(lambda: find_coordinator(cluster, "gateway-0", topics) == 0)
    for proxy in proxies.values():
        proxy.is_blocked = True
    wait_until(lambda: find_coordinator(cluster, "gateway-0", topics) == 1)
    assert find_coordinator(cluster, "gateway-0", []) is None


def test_a_stopped_gateway_leaves_the_metadata_and_clients_learn_of_its_return(
    cluster: Cluster,
) -> None:
    stop_gateway(cluster, "gateway-1")
    wait_until(lambda: list_brokers(cluster, "gateway-0") == [0])
    traffic = Traffic(cluster, deploy_apps(cluster, ["java", "confluent-kafka"]))
    traffic.send_until_consumed()
    admin = cluster.start_administrator(traffic.apps["java"])
    assert {admin.request_line(f"is_listed {app}") for app in traffic.apps.values()} == {"true"}
    cluster.start_node("gateway-1")
    wait_until(lambda: list_brokers(cluster, "gateway-0") == [0, 1])
    # The chart waits 30 s before it stops the next gateway.
    for _ in range(3):
        traffic.send_until_consumed()
        time.sleep(1)
    stop_gateway(cluster, "gateway-0")
    traffic.send_until_consumed()
    traffic.verify_records()

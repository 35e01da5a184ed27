"""Shared code of the checks of the HTTP API, the Python client and the command line."""

import http.client
import json
import socket
import threading
from contextlib import suppress
from typing import Any
from urllib.parse import quote

from support.harness import Cluster, require, wait_until

# Emits each input unchanged. An input that starts with "!" traps. `query` emits the count of applied inputs.
ECHO_MODULE = """(module
  (import "tailfold" "read" (func $read (param i32)))
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (memory (export "memory") 17)
  (global $count (mut i32) (i32.const 0))
  (data (i32.const 0) "           0")
  (func (export "apply") (param $length i32) (param i64) (param i64)
    (i32.store8 (i32.const 64) (i32.const 0))
    (call $read (i32.const 64))
    (if (i32.eq (i32.load8_u (i32.const 64)) (i32.const 33)) (then unreachable))
    (global.set $count (i32.add (global.get $count) (i32.const 1)))
    (call $emit (i32.const 64) (local.get $length)))
  (func (export "query") (param i32)
    (local $index i32) (local $value i32)
    (local.set $index (i32.const 12))
    (local.set $value (global.get $count))
    (loop $digits
      (local.set $index (i32.sub (local.get $index) (i32.const 1)))
      (i32.store8 (local.get $index) (i32.add (i32.const 48) (i32.rem_u (local.get $value) (i32.const 10))))
      (br_if $digits (local.tee $value (i32.div_u (local.get $value) (i32.const 10)))))
    (call $emit (i32.const 0) (i32.const 12))))"""


def list_gateway_urls(cluster: Cluster) -> list[str]:
    return [
        f"http://{node['address']}" for node in cluster.nodes.values() if node["role"] == "gateway"
    ]


def open_response(
    address: str,
    token: str,
    method: str,
    path: str,
    body: bytes | None = None,
    timeout_s: float = 60,
) -> http.client.HTTPResponse:
    """Send a request on a new connection, and return the response with its body unread."""
    connection = http.client.HTTPConnection(address, timeout=timeout_s)
    connection.request(method, path, body, {"Authorization": f"Bearer {token}"})
    return connection.getresponse()


def is_ready(address: str) -> bool:
    try:
        return open_response(address, "", "GET", "/readyz", timeout_s=3).status == 200
    except (OSError, http.client.HTTPException):
        return False


def get_input_tail(cluster: Cluster, app: str, key: str) -> int:
    return int(describe_workload(cluster, app, key)["input_tail"])


def describe_workload(cluster: Cluster, app: str, key: str) -> Any:
    status, body = cluster.request(
        "GET", f"/v1/apps/{app}/workloads/{quote(key, safe='')}", timeout_s=30
    )
    require(status == 200, f"GET of workload {key!r} returned {status}: {body[:150]!r}")
    return json.loads(body)


class TcpProxy:
    """Forwards a loopback port. It can delay either direction without a limit, and close its
    connections."""

    def __init__(self, port: int, target_address: str) -> None:
        self.address, self.target_port = f"127.0.0.1:{port}", int(target_address.rsplit(":", 1)[1])
        self.forwards_requests, self.forwards_responses = threading.Event(), threading.Event()
        self.sockets: set[socket.socket] = set()
        self.set_forwarding(requests=True, responses=True)
        self.listener = socket.create_server(("127.0.0.1", port), backlog=1024)
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def set_forwarding(self, *, requests: bool, responses: bool) -> None:
        for event, is_enabled in (
            (self.forwards_requests, requests),
            (self.forwards_responses, responses),
        ):
            event.set() if is_enabled else event.clear()

    def close_connections(self) -> None:
        for connection in list(self.sockets):
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def accept_connections(self) -> None:
        while True:
            threading.Thread(
                target=self.serve_connection, args=(self.listener.accept()[0],), daemon=True
            ).start()

    def serve_connection(self, client: socket.socket) -> None:
        with (
            suppress(OSError),
            client,
            socket.create_connection(("127.0.0.1", self.target_port)) as server,
        ):
            self.sockets.update((client, server))
            thread = threading.Thread(
                target=self.copy_bytes, args=(server, client, self.forwards_responses), daemon=True
            )
            thread.start()
            self.copy_bytes(client, server, self.forwards_requests)
            thread.join()
            self.sockets.difference_update((client, server))

    @staticmethod
    def copy_bytes(
        source: socket.socket, destination: socket.socket, is_forwarding: threading.Event
    ) -> None:
        with suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while chunk := source.recv(1 << 18):
                is_forwarding.wait()
                destination.sendall(chunk)
        with suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def route_through_proxies(cluster: Cluster, gateway_id: str, first_port: int) -> list[TcpProxy]:
    """Restart a gateway so that it reaches each log node through a proxy."""
    log_nodes = [node for node in cluster.nodes.values() if node["role"] == "log"]
    proxies = [
        TcpProxy(first_port + index, node["address"]) for index, node in enumerate(log_nodes)
    ]
    cluster.kill_nodes(gateway_id)
    with (cluster.directory / "cluster" / "nodes" / gateway_id / "node.toml").open(
        "a"
    ) as config_file:
        config_file.write("\n[address_overrides]\n")
        config_file.writelines(
            f'{node["id"]} = "{proxy.address}"\n'
            for node, proxy in zip(log_nodes, proxies, strict=False)
        )
    cluster.restart_node(gateway_id)
    cluster.local = threading.local()  # Drops the connections to the previous process.
    wait_until(lambda: is_ready(cluster.nodes[gateway_id]["address"]), 30, gateway_id)
    return proxies

"""Clusters with host names or separate links, a name server and stall measurements."""

import os
import socket
import struct
import subprocess
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.faults import has_private_network
from support.harness import BASE_PORT, BINARY, Cluster, make_keys, require, wait_until

NODE_IDS = [f"{role}-{index}" for role in ("log", "agent") for index in range(3)]
BRIDGE_HOST, ARCHIVE_HOST = "192.0.2.1", "192.0.2.2"


def set_name_servers(addresses: list[str]) -> None:
    """Replace /etc/resolv.conf in the private mount namespace. The resolver keeps its default
    options."""
    require(has_private_network(), "set_name_servers requires enter_private_namespaces")
    with tempfile.NamedTemporaryFile("w") as config_file:
        config_file.write("".join(f"nameserver {address}\n" for address in addresses))
        config_file.flush()
        subprocess.run(["mount", "--bind", config_file.name, "/etc/resolv.conf"], check=True)


class NameServer:
    """Resolves every name to 127.0.0.1, and drops each query whose first label satisfies
    `is_dropped`."""

    def __init__(self, address: str) -> None:
        self.is_dropped, self.query_count = lambda label: False, 0
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind((address, 53))
        threading.Thread(target=self.serve_queries, daemon=True).start()

    def serve_queries(self) -> None:
        while True:
            query, client_address = self.socket.recvfrom(512)
            self.query_count += 1
            if self.is_dropped(query[13 : 13 + query[12]].decode()):
                continue
            question = query[12 : query.index(0, 12) + 5]
            is_ipv4 = question[-4:-2] == b"\0\1"
            answer = (
                struct.pack(">HHHIH4B", 0xC00C, 1, 1, 3600, 4, 127, 0, 0, 1) if is_ipv4 else b""
            )
            self.socket.sendto(
                query[:2] + struct.pack(">5H", 0x8180, 1, is_ipv4, 0, 0) + question + answer,
                client_address,
            )


class ProcessCluster(Cluster):
    """An unedited `tailfold init` cluster of three log nodes, three agents and a gateway, each
    with its own compile cache.

    `init` derives further ports for metrics, so it requires `enter_private_namespaces`.
    """

    def __init__(self, *init_options: str) -> None:
        super().__init__()
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        addresses = [
            f"{self.get_host(node_id)}:{BASE_PORT + 1 + index}@zone-{node_id[-1]}"
            for index, node_id in enumerate(NODE_IDS)
        ]
        result = subprocess.run(
            [
                BINARY,
                "init",
                self.directory / "cluster",
                "--gateway",
                f"127.0.0.1:{BASE_PORT}",
                "--log",
                ",".join(addresses[:3]),
                "--agent",
                ",".join(addresses[3:]),
                *init_options,
            ],
            capture_output=True,
            text=True,
        )
        require(result.returncode == 0, f"init exited {result.returncode}: {result.stderr[-300:]}")
        self.address, self.token = (
            f"127.0.0.1:{BASE_PORT}",
            (self.get_node_directory("client-0") / "token").read_text().strip(),
        )

    def get_host(self, node_id: str) -> str:
        return "127.0.0.1"

    def get_command_prefix(self, node_id: str) -> list[str]:
        return []

    def get_node_directory(self, node_id: str) -> Path:
        return self.directory / "cluster" / "nodes" / node_id

    def restart_node(self, node_id: str, stderr: int | None = None) -> None:
        directory = self.get_node_directory(node_id)
        with (directory / "node.log").open("a") as log_file:
            self.processes[node_id] = subprocess.Popen(
                [
                    *self.get_command_prefix(node_id),
                    BINARY,
                    node_id.split("-")[0],
                    "--config",
                    directory,
                ],
                stdout=subprocess.DEVNULL,
                stderr=stderr or log_file,
                env=os.environ | {"XDG_CACHE_HOME": str(directory / "cache")},
            )
        self.nodes[node_id] = {"pid": self.processes[node_id].pid}

    def start(self) -> None:
        for node_id in [*NODE_IDS, "gateway-0"]:
            self.restart_node(node_id)
        wait_until(lambda: self.request("GET", "/readyz")[0] == 200, 60, "the gateway to be ready")
        wait_until(
            lambda: self.run_command("status", "--check", "--nodes-only").returncode == 0,
            60,
            "healthy nodes",
        )

    def kill_all(self) -> None:
        self.kill_nodes(*self.nodes)


class HostNameCluster(ProcessCluster):
    """Its log nodes and agents have the host names NODE_ID.test."""

    def get_host(self, node_id: str) -> str:
        return f"{node_id}.test"


class BridgedCluster(ProcessCluster):
    """Each log node and agent has its own network namespace, with one link to a bridge."""

    def __init__(self, *init_options: str) -> None:
        require(has_private_network(), "BridgedCluster requires enter_private_namespaces")
        run_commands(
            "mount -t tmpfs tmpfs /run",
            "ip link add bridge0 up type bridge",
            f"ip address add {BRIDGE_HOST}/24 dev bridge0",
        )
        for node_id in NODE_IDS:
            run_commands(
                f"ip netns add {node_id}",
                f"ip link add {node_id} up master bridge0 type veth peer name eth0 netns {node_id}",
                f"ip -n {node_id} address add {self.get_host(node_id)}/24 dev eth0",
                f"ip -n {node_id} link set eth0 up",
                f"ip -n {node_id} link set lo up",
            )
        super().__init__(*init_options)

    def get_host(self, node_id: str) -> str:
        return f"192.0.2.{10 + NODE_IDS.index(node_id)}"

    def get_command_prefix(self, node_id: str) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{node_id}"] if node_id in NODE_IDS else []

    def set_link_rate(self, node_id: str, rate_mbit: int) -> None:
        """Limit what the node sends, with a queue of 20 ms."""
        run_commands(
            f"tc -n {node_id} qdisc replace dev eth0 root tbf rate {rate_mbit}mbit burst 512k latency 20ms"
        )


def run_commands(*commands: str) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True)


def measure_calls(
    cluster: Cluster, timeout_s: float, app: str = "probe", key_count: int = 48
) -> list[float]:
    """Call `key_count` workloads concurrently, and return the time until each has its outputs."""
    with ThreadPoolExecutor(key_count) as pool:
        return list(
            pool.map(lambda key: cluster.measure_call(app, key, timeout_s), make_keys(key_count))
        )

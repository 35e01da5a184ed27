"""A cluster whose nodes run as separate processes in private network and mount namespaces.
Requires root."""

import fcntl
import http.client
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from support.harness import BASE_PORT, BINARY, PROBE, poll_until, require

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


def run_shell(command: str) -> str:
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


def has_private_network() -> bool:
    return os.environ.get("TAILFOLD_PARENT_NETNS") not in (None, os.readlink("/proc/self/ns/net"))


def enter_private_namespaces() -> None:
    """Re-execute the script with its own loopback interface, mount table and /dev/shm."""
    if not has_private_network():
        os.environ["TAILFOLD_PARENT_NETNS"] = os.readlink("/proc/self/ns/net")
        if subprocess.run(["unshare", "--mount", "--net", "true"]).returncode != 0:
            print("setup: unshare --mount --net failed")
            sys.exit(2)
        os.execvp("unshare", ["unshare", "--mount", "--net", sys.executable, "-u", *sys.argv])
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        del os.environ[name]  # No proxy is reachable from the private network.
    run_shell("ip link set lo up && mount -t tmpfs tmpfs /dev/shm")


class NodeCluster:
    """A cluster from `tailfold init`. With `disk_size_mib`, each log node has a loop-mounted
    ext4 file system."""

    def __init__(
        self,
        log_count: int = 3,
        agent_count: int = 2,
        gateway_count: int = 1,
        options: str = "",
        log_settings: str = "",
        agent_settings: str = "",
        disk_size_mib: int = 0,
        has_wal_dir: bool = False,
    ) -> None:
        require(BINARY.exists(), f"binary={BINARY} does not exist")
        require(has_private_network(), "enter_private_namespaces was not called")
        self.directory = Path(tempfile.mkdtemp(prefix="tailfold-known-issue-"))
        self.log_ids = [f"log-{index}" for index in range(log_count)]
        self.agent_ids = [f"agent-{index}" for index in range(agent_count)]
        self.gateway_ids = [f"gateway-{index}" for index in range(gateway_count)]
        self.node_ids = self.gateway_ids + self.log_ids + self.agent_ids
        self.ports = {node_id: BASE_PORT + index for index, node_id in enumerate(self.node_ids)}
        self.options, self.disk_size_mib, self.has_wal_dir = options, disk_size_mib, has_wal_dir
        self.settings = {"log": log_settings, "agent": agent_settings, "gateway": ""}
        self.module = PROBE
        self.frozen_disk_ids: set[str] = set()
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.environments: dict[str, dict[str, str]] = {node_id: {} for node_id in self.node_ids}
        self.local, self.keeps_directory = (
            threading.local(),
            bool(os.environ.get("TAILFOLD_KEEP_DIRECTORY")),
        )

    def __enter__(self) -> "NodeCluster":
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
        try:
            self.create_cluster()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for node_id in self.log_ids:
            self.thaw_disk(node_id)
        self.kill_nodes(*self.processes)
        for node_id in self.log_ids if self.disk_size_mib else []:
            subprocess.run(["umount", self.get_disk_path(node_id)], capture_output=True)
        if not self.keeps_directory:
            shutil.rmtree(self.directory, ignore_errors=True)

    def create_cluster(self) -> None:
        def join_addresses(node_ids: list[str]) -> str:
            return ",".join(
                f"127.0.0.1:{self.ports[node_id]}@z{index}"
                for index, node_id in enumerate(node_ids)
            )

        run_shell(
            f"{BINARY} init {self.directory}/cluster --log {join_addresses(self.log_ids)} --agent "
            f"{join_addresses(self.agent_ids)} --gateway {join_addresses(self.gateway_ids)} {self.options}"
        )
        self.token = (self.directory / "cluster/nodes/client-0/token").read_text().strip()
        for node_id in self.node_ids:
            self.install_node(node_id)
        self.start_nodes(*self.node_ids)
        self.deploy_module("probe", self.module)

    def install_node(self, node_id: str) -> None:
        """Copy a log node's `data` to its own disk, and give each link its own loopback address."""
        config_path = self.get_node_path(node_id) / "node.toml"
        config = re.sub(r"metrics_address.*\n", "", config_path.read_text())
        if node_id not in self.gateway_ids:
            config = config.replace('listen_address = "127.0.0.1', 'listen_address = "0.0.0.0')
        if node_id in self.log_ids:
            self.get_disk_path(node_id).mkdir()
            if self.disk_size_mib:
                run_shell(
                    f"truncate -s {self.disk_size_mib}M {self.directory}/{node_id}.img && "
                    f"mkfs.ext4 -q -m 0 -b 4096 {self.directory}/{node_id}.img"
                )
                self.mount_disk(node_id)
            if (self.get_node_path(node_id) / "data").exists():
                shutil.copytree(self.get_node_path(node_id) / "data", self.get_data_path(node_id))
            config = config.replace(
                'data_dir = "data"', f'data_dir = "{self.get_data_path(node_id)}"'
            )
            config += f'wal_dir = "{self.directory}/wal-{node_id}"\n' if self.has_wal_dir else ""
        config += "\n[address_overrides]\n" + "".join(
            f'{peer_id} = "{self.get_link_address(node_id, peer_id)}:{self.ports[peer_id]}"\n'
            for peer_id in self.log_ids + self.agent_ids
            if peer_id != node_id
        )
        config_path.write_text(config + self.settings[node_id.split("-")[0]])

    def add_log_node(self) -> None:
        node_id = f"log-{len(self.log_ids)}"
        self.ports[node_id], self.environments[node_id] = BASE_PORT + len(self.node_ids), {}
        result = self.run_command(
            "node", "add", "log", f"127.0.0.1:{self.ports[node_id]}@z{len(self.log_ids)}"
        )
        require(
            result.returncode == 0, f"node add exited {result.returncode}: {result.stderr[-200:]}"
        )
        self.log_ids.append(node_id)
        self.node_ids.append(node_id)
        self.install_node(node_id)
        self.start_nodes(node_id)

    def deploy_module(self, app: str, module: bytes) -> None:
        path = f"/v1/apps/{app}?on_limit=reject"
        require(
            poll_until(
                lambda: self.request("PUT", path, module, timeout_s=30)[0] // 100 == 2, 60, 0.2
            ),
            f"deploy of {app} failed for 60 s",
        )

    def get_node_path(self, node_id: str) -> Path:
        return self.directory / "cluster" / "nodes" / node_id

    def get_disk_path(self, node_id: str) -> Path:
        return self.directory / f"disk-{node_id}"

    def get_data_path(self, node_id: str) -> Path:
        return self.get_disk_path(node_id) / "data"

    def get_link_address(self, dialer_id: str, listener_id: str) -> str:
        return f"127.1.{self.node_ids.index(dialer_id) + 1}.{self.node_ids.index(listener_id) + 1}"

    def read_node_log(self, node_id: str) -> str:
        return (self.directory / f"{node_id}.log").read_text(errors="replace")

    def mount_disk(self, node_id: str) -> None:
        run_shell(
            f"mount -o loop,noinit_itable {self.directory}/{node_id}.img {self.get_disk_path(node_id)}"
        )

    def is_running(self, node_id: str) -> bool:
        return node_id in self.processes and self.processes[node_id].poll() is None

    def start_nodes(self, *node_ids: str) -> None:
        for node_id in node_ids:
            environment = (
                os.environ | {"TAILFOLD_RESOURCE_DIVISOR": "40"} | self.environments[node_id]
            )
            with (self.directory / f"{node_id}.log").open("a") as log_file:
                self.processes[node_id] = subprocess.Popen(
                    [BINARY, node_id.split("-")[0], "--config", self.get_node_path(node_id)],
                    stdout=log_file,
                    stderr=log_file,
                    env=environment,
                )

    def signal_nodes(self, signal_number: int, *node_ids: str) -> None:
        for node_id in node_ids:
            if node_id in self.processes:
                self.processes[node_id].send_signal(signal_number)

    def kill_nodes(self, *node_ids: str, signal_number: int = signal.SIGKILL) -> None:
        self.signal_nodes(signal_number, *node_ids)
        for node_id in node_ids:
            self.thaw_disk(node_id)
            if node_id in self.processes:
                self.processes[node_id].wait(60)
                del self.processes[node_id]

    def delete_marks(self, node_id: str) -> None:
        for path in Path(f"/dev/shm/tailfold-{os.geteuid()}").glob(f"*-{node_id}-*"):
            shutil.rmtree(path)

    def fail_disk(self, node_id: str) -> None:
        """Make each later operation on the node's loop-mounted file system return EIO, as a
        failed device does."""
        require(self.get_disk_path(node_id).is_mount(), f"the disk of {node_id} is not mounted")
        self.thaw_disk(node_id)
        descriptor = os.open(self.get_disk_path(node_id), os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)

    def cut_power(self, *node_ids: str) -> None:
        """Kill the nodes, and discard their unsynced writes and their tmpfs files."""
        self.signal_nodes(signal.SIGSTOP, *node_ids)
        for node_id in node_ids if self.disk_size_mib else []:
            self.fail_disk(node_id)
        self.kill_nodes(*node_ids)
        for node_id in node_ids:
            self.delete_marks(node_id)
            if self.disk_size_mib:
                run_shell(f"umount {self.get_disk_path(node_id)}")
                self.mount_disk(node_id)

    def fill_disk(self, node_id: str, available_bytes: int = 0) -> None:
        """Allocate a file beside the data directory until `available_bytes` remain."""
        require(self.get_disk_path(node_id).is_mount(), f"the disk of {node_id} is not mounted")
        self.thaw_disk(node_id)
        with (self.get_disk_path(node_id) / "filler").open("ab") as filler:
            for step_bytes in (64 << 20, 1 << 20, 4096):
                while (
                    shutil.disk_usage(self.get_disk_path(node_id)).free - step_bytes
                    >= available_bytes
                ):
                    try:
                        os.posix_fallocate(
                            filler.fileno(), os.fstat(filler.fileno()).st_size, step_bytes
                        )
                    except OSError:
                        break

    def freeze_disk(self, node_id: str) -> None:
        """Block every write to the node's loop-mounted file system, as an unresponsive device
        does."""
        require(self.get_disk_path(node_id).is_mount(), f"the disk of {node_id} is not mounted")
        if node_id not in self.frozen_disk_ids:
            self.frozen_disk_ids.add(node_id)
            run_shell(f"fsfreeze --freeze {self.get_disk_path(node_id)}")

    def thaw_disk(self, node_id: str) -> None:
        if node_id in self.frozen_disk_ids:
            self.frozen_disk_ids.remove(node_id)
            run_shell(f"fsfreeze --unfreeze {self.get_disk_path(node_id)}")

    def free_disk(self, node_id: str) -> None:
        (self.get_disk_path(node_id) / "filler").unlink(missing_ok=True)

    def drop_packets(self, links: list[tuple[str, str]], percentage: int = 100) -> None:
        """Drop the packets of each (source, destination) link, and of no other."""
        action = "drop" if percentage == 100 else f"numgen random mod 100 < {percentage} drop"
        rules = "".join(
            f"ip daddr {self.get_link_address(source, destination)} {action}\n"
            f"ip saddr {self.get_link_address(destination, source)} {action}\n"
            for source, destination in links
        )
        self.set_input_rules(rules)

    def set_input_rules(self, rules: str) -> None:
        subprocess.run(
            ["nft", "-f", "-"],
            check=True,
            text=True,
            input="flush ruleset\ntable ip faults {\nchain input {\n"
            f"type filter hook input priority 0;\n{rules}}}\n}}\n",
        )

    def list_links(self, first_ids: list[str], second_ids: list[str]) -> list[tuple[str, str]]:
        pairs = [(first, second) for first in first_ids for second in second_ids if first != second]
        return pairs + [(second, first) for first, second in pairs]

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [BINARY, *arguments, "--cluster", self.directory / "cluster"],
            capture_output=True,
            text=True,
            timeout=120,
        )

    def get_status(self) -> Any:
        return json.loads(self.run_command("status", "--json").stdout)

    def poll_health(self, timeout_s: float) -> bool:
        """Return whether `status` lists no problem other than free space or slowness within
        `timeout_s`."""

        def is_healthy() -> bool:
            result = self.run_command("status", "--nodes-only", "--check")
            self.status_text = result.stdout + result.stderr
            problems = [
                line for line in self.status_text.splitlines() if line.startswith("Problem")
            ]
            return result.returncode == 0 or (
                bool(problems)
                and all(
                    re.search(r"iB free|iB of free|is degraded|clock", line) for line in problems
                )
            )

        return poll_until(is_healthy, timeout_s, 0.3)

    def request(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        headers: dict[str, str] | None = None,
        timeout_s: float = 5,
        gateway_id: str = "gateway-0",
    ) -> tuple[int, bytes]:
        """Return (status, body); status is 0 after a timeout or a connection error."""
        connections = self.local.__dict__
        connection = connections.pop(gateway_id, None) or http.client.HTTPConnection(
            "127.0.0.1", self.ports[gateway_id]
        )
        connection.timeout = timeout_s
        try:
            if connection.sock:
                connection.sock.settimeout(timeout_s)
            connection.request(
                method, path, body, {"Authorization": f"Bearer {self.token}"} | (headers or {})
            )
            response = connection.getresponse()
            result = response.status, response.read()
            connections[gateway_id] = connection
            return result
        except (OSError, http.client.HTTPException):
            connection.close()
            return 0, b""

    def measure_call(self, key: str, timeout_s: float) -> float:
        """Return the time until one retried append has its outputs, or at least `timeout_s` if
        it has none."""
        start, headers = time.monotonic(), {"Idempotency-Key": os.urandom(8).hex()}
        while (remaining_s := start + timeout_s - time.monotonic()) > 0:
            path = f"/v1/apps/probe/workloads/{key}/inputs?wait=30s"
            if self.request("POST", path, b"\x01", headers, remaining_s)[0] == 200:
                break
            time.sleep(0.05)
        return time.monotonic() - start

    def measure_stalls(self, timeout_s: float, key_count: int = 24) -> list[float]:
        with ThreadPoolExecutor(key_count) as pool:
            return list(
                pool.map(
                    lambda index: self.measure_call(f"live-{index}", timeout_s), range(key_count)
                )
            )

    def append_record(
        self, key: str, payload: bytes, timeout_s: float = 20, gateway_id: str = "gateway-0"
    ) -> Any:
        """Retry one append with an idempotency key. Return its receipt, or None after
        `timeout_s`."""
        deadline = time.monotonic() + timeout_s
        while (remaining_s := deadline - time.monotonic()) > 0:
            status, body = self.request(
                "POST",
                f"/v1/apps/probe/workloads/{key}/inputs",
                payload,
                {"Idempotency-Key": payload[:32].hex()},
                remaining_s,
                gateway_id,
            )
            if status == 200:
                return json.loads(body)
            time.sleep(0.05)
        return None

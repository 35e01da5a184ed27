"""A cluster that `tailfold init` creates, with one installed directory and one process for each
node."""

import base64
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from support.harness import BASE_PORT, BINARY, PROBE, poll_until, require

Receipt = tuple[str, int, bytes]  # (key, offset, payload) of an acknowledged input


class InstalledCluster:
    """`prod` is the administrator's cluster directory, and `hosts/NODE` is the copy on that
    node's machine."""

    def __init__(
        self,
        log_count: int = 3,
        agent_count: int = 1,
        gateway_count: int = 1,
        options: str = "",
        binary: Path = BINARY,
        metrics_port_offset: int | None = None,
    ) -> None:
        require(binary.exists(), f"binary={binary} does not exist")
        self.counts = {"gateway": gateway_count, "agent": agent_count, "log": log_count}
        self.options, self.binary, self.metrics_port_offset = (
            options.split(),
            binary,
            metrics_port_offset,
        )
        self.directory = Path(tempfile.mkdtemp(prefix="tailfold-known-issue-"))
        self.cluster_directory = self.directory / "prod"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.binaries: dict[str, Path] = {}
        self.ports: dict[str, int] = {}
        self.next_port, self.cluster_id = BASE_PORT, None

    def __enter__(self) -> "InstalledCluster":
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
        try:
            arguments = []
            for role, count in self.counts.items():
                for index in range(count):
                    arguments += [f"--{role}", self.allocate_address(f"{role}-{index}")]
            result = subprocess.run(
                [self.binary, "init", self.cluster_directory, *arguments, *self.options],
                capture_output=True,
                text=True,
            )
            require(
                result.returncode == 0, f"init exited {result.returncode}: {result.stderr[-300:]}"
            )
            client_directory = self.cluster_directory / "nodes" / "client-0"
            self.token = (client_directory / "token").read_text().strip()
            self.cluster_id = tomllib.loads((client_directory / "node.toml").read_text())[
                "cluster_id"
            ]
            for node_id in self.ports:
                self.install_node(node_id)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.kill_nodes(*self.processes)
        for node_id in self.ports if self.cluster_id else []:
            self.clear_boot_state(node_id)
        if log_directory := os.environ.get("TAILFOLD_LOG_DIRECTORY"):
            Path(log_directory).mkdir(parents=True, exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, log_directory)
        shutil.rmtree(self.directory, ignore_errors=True)

    def allocate_address(self, node_id: str) -> str:
        self.ports[node_id] = self.next_port
        self.next_port += 1
        return f"127.0.0.1:{self.ports[node_id]}@zone-{int(node_id.split('-')[1]) % 3}"

    def list_nodes(self, role: str) -> list[str]:
        return [node_id for node_id in self.ports if node_id.startswith(role)]

    def get_node_directory(self, node_id: str) -> Path:
        return self.directory / "hosts" / node_id

    def install_node(self, node_id: str) -> None:
        """Copy the node's directory from the cluster directory, as step 2 of docs/deployment.md
        does."""
        node_directory = self.get_node_directory(node_id)
        shutil.copytree(self.cluster_directory / "nodes" / node_id, node_directory)
        offset = self.metrics_port_offset
        self.set_config(
            node_id, "metrics_address", offset and f"127.0.0.1:{self.ports[node_id] + offset}"
        )

    def set_config(self, node_id: str, name: str, value: object) -> None:
        """Set a top-level string in the installed node.toml. value=None deletes it."""
        path = self.get_node_directory(node_id) / "node.toml"
        text = re.sub(rf"(?m)^{name} = .*\n", "", path.read_text())
        path.write_text(text if value is None else f'{name} = "{value}"\n{text}')

    def append_config(self, node_id: str, text: str) -> None:
        with (self.get_node_directory(node_id) / "node.toml").open("a") as config_file:
            config_file.write(f"\n{text}\n")

    def add_node(self, role: str) -> str:
        """Register and install a node without starting it."""
        node_id = f"{role}-{len(self.list_nodes(role))}"
        self.read_command_output("node", "add", role, self.allocate_address(node_id))
        self.install_node(node_id)
        return node_id

    def start_nodes(self, *node_ids: str, binary: Path | None = None) -> None:
        for node_id in node_ids:
            self.binaries[node_id] = binary or self.binaries.get(node_id, self.binary)
            command = [
                self.binaries[node_id],
                node_id.split("-")[0],
                "--config",
                self.get_node_directory(node_id),
            ]
            with (self.directory / f"{node_id}.log").open("a") as log_file:
                self.processes[node_id] = subprocess.Popen(
                    command, stdout=log_file, stderr=log_file
                )

    def start_cluster(self) -> None:
        """Start every node, and deploy probe.wat."""
        self.start_nodes(*self.ports)
        self.wait_for_health()
        self.deploy_module("probe", PROBE)

    def deploy_module(self, app: str, module: bytes, *options: str) -> None:
        path = self.directory / f"{app}.wat"
        path.write_bytes(module)
        self.read_command_output("deploy", app, path, *options)

    def is_running(self, node_id: str) -> bool:
        return node_id in self.processes and self.processes[node_id].poll() is None

    def signal_nodes(self, signal_number: int, *node_ids: str) -> None:
        for node_id in node_ids:
            self.processes[node_id].send_signal(signal_number)

    def kill_nodes(self, *node_ids: str) -> None:
        self.signal_nodes(signal.SIGKILL, *node_ids)
        for node_id in node_ids:
            self.processes[node_id].wait(30)

    def stop_nodes(self, *node_ids: str) -> None:
        self.signal_nodes(signal.SIGTERM, *node_ids)
        for node_id in node_ids:
            self.processes[node_id].wait(30)

    def clear_boot_state(self, node_id: str) -> None:
        """Delete the tmpfs files of a stopped node, as a reboot does."""
        for path in Path(f"/dev/shm/tailfold-{os.geteuid()}").glob(
            f"{self.cluster_id}-{node_id}-*"
        ):
            shutil.rmtree(path, ignore_errors=True)

    def empty_data_directory(self, node_id: str) -> None:
        for path in (self.get_node_directory(node_id) / "data").iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()

    def read_node_log(self, node_id: str) -> str:
        return (self.directory / f"{node_id}.log").read_text()

    def run_command(
        self, *arguments: str | Path, binary: Path | None = None, timeout_s: float = 120
    ) -> subprocess.CompletedProcess[str]:
        """Run the command line. returncode is 124 after timeout_s."""
        command = [binary or self.binary, *arguments, "--cluster", self.cluster_directory]
        try:
            return subprocess.run(command, capture_output=True, text=True, timeout=timeout_s)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(command, 124, "", f"timeout after {timeout_s} s")

    def read_command_output(self, *arguments: str | Path, **options: Any) -> str:
        result = self.run_command(*arguments, **options)
        require(
            result.returncode == 0,
            f"tailfold {arguments[:2]} exited {result.returncode}: {result.stderr[-300:]}",
        )
        return result.stdout

    def get_status(self) -> Any:
        return json.loads(self.read_command_output("status", "--json"))

    def list_problems(self) -> list[str]:
        return [problem["cause"] for problem in self.get_status()["problems"]]

    def are_nodes_healthy(self) -> bool:
        return self.run_command("status", "--check", "--nodes-only").returncode == 0

    def is_ready(self, node_id: str) -> bool:
        """Return whether /readyz succeeds. Needs metrics_port_offset."""
        connection = http.client.HTTPConnection(
            "127.0.0.1", self.ports[node_id] + self.metrics_port_offset, timeout=5
        )
        try:
            connection.request("GET", "/readyz")
            return connection.getresponse().status == 200
        except (OSError, http.client.HTTPException):
            return False
        finally:
            connection.close()

    def wait_for_health(self, timeout_s: float = 60) -> None:
        if not poll_until(self.are_nodes_healthy, timeout_s, 0.2):
            sys.exit(
                f"status --check --nodes-only fails after {timeout_s} s: {self.list_problems()}"
            )

    def request(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        headers: dict[str, str] | None = None,
        gateway_id: str = "gateway-0",
        timeout_s: float = 5,
    ) -> tuple[int, bytes]:
        """Return (status, body); status is 0 after a timeout or a connection error."""
        connection = http.client.HTTPConnection(
            "127.0.0.1", self.ports[gateway_id], timeout=timeout_s
        )
        try:
            connection.request(
                method, path, body, {"Authorization": f"Bearer {self.token}"} | (headers or {})
            )
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            connection.close()

    def append_inputs(
        self, keys: list[str], gateway_id: str = "gateway-0", timeout_s: float = 20
    ) -> list[Receipt]:
        """Append one random probe input to each key, and return those that were acknowledged
        within timeout_s."""
        deadline = time.monotonic() + timeout_s

        def append_input(key: str) -> Receipt | None:
            payload = b"\x01" + os.urandom(16)
            while (remaining_s := deadline - time.monotonic()) > 0:
                status, body = self.request(
                    "POST",
                    f"/v1/apps/probe/workloads/{key}/inputs",
                    payload,
                    {"Idempotency-Key": payload.hex()},
                    gateway_id,
                    remaining_s,
                )
                if status == 200:
                    return key, json.loads(body)["offset"], payload
                time.sleep(0.1)
            return None

        with ThreadPoolExecutor(min(len(keys), 128)) as pool:
            return [receipt for receipt in pool.map(append_input, keys) if receipt]

    def read_records(
        self, app: str, key: str, log_name: str, gateway_id: str = "gateway-0"
    ) -> list[Any] | None:
        """Return the workload's `inputs` or `outputs`, or None if the gateway does not answer."""
        records: list[Any] = []
        while True:
            path = f"/v1/apps/{app}/workloads/{key}/{log_name}?from={len(records)}"
            status, body = self.request("GET", path, gateway_id=gateway_id, timeout_s=20)
            if status not in (200, 404):
                return None
            if status == 404 or not body.strip():
                return records
            records += map(json.loads, body.splitlines())

    def list_lost_inputs(
        self, receipts: list[Receipt], gateway_id: str = "gateway-0"
    ) -> list[Receipt]:
        """Return the receipts at whose offset a successful read has another payload or none."""
        keys = sorted({key for key, _, _ in receipts})
        with ThreadPoolExecutor(32) as pool:
            logs = dict(
                zip(
                    keys,
                    pool.map(
                        lambda key: self.read_records("probe", key, "inputs", gateway_id), keys
                    ),
                    strict=False,
                )
            )
        unreadable_count = sum(records is None for records in logs.values())
        require(
            unreadable_count == 0,
            f"{gateway_id} cannot read the inputs of {unreadable_count} workloads",
        )
        stored = {
            (key, record["offset"], base64.b64decode(record["data"]))
            for key, records in logs.items()
            for record in records
        }
        return [receipt for receipt in receipts if receipt not in stored]

    def build_events_guest(self, *options: str) -> bytes:
        """Compile events_guest.c, which needs clang and lld."""
        module_path = self.directory / "ops_guest.wasm"
        subprocess.run(
            [
                "clang",
                "--target=wasm32",
                "-O2",
                "-nostdlib",
                "-mbulk-memory",
                "-o",
                module_path,
                *options,
                "-Wl,--no-entry,--export=__wasm_call_ctors,-zstack-size=8192",
                Path(__file__).parent / "events_guest.c",
            ],
            check=True,
        )
        return module_path.read_bytes()

    def count_call_outputs(self, app: str, keys: list[str]) -> Counter[str | None]:
        """Call each key once, and count the first outputs as text. None stands for no output
        within 5 s."""

        def call_workload(key: str) -> str | None:
            path = f"/v1/apps/{app}/workloads/{key}/inputs?wait=5s&encoding=text"
            status, body = self.request("POST", path, b"input", timeout_s=30)
            require(status in (200, 202), f"the call of {key} returned {status}: {body[:150]!r}")
            return json.loads(body)["outputs"][0]["text"] if status == 200 else None

        with ThreadPoolExecutor(len(keys)) as pool:
            return Counter(pool.map(call_workload, keys))


def build_digit_module(digit: int) -> bytes:
    """Return a stateless module that emits `digit` for each input."""
    return f"""(module (import "tailfold" "emit" (func $emit (param i32 i32)))
      (memory (export "memory") 1) (data (i32.const 0) "{digit}")
      (func (export "apply") (param i32 i64 i64) (call $emit (i32.const 0) (i32.const 1)))
      (func (export "export_state")) (func (export "import_state") (param i32)))""".encode()

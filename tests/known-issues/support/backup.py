"""A cluster from `tailfold init` whose nodes run as child processes, for checks of the backup
and the restore."""

import base64
import json
import re
import signal
import subprocess
import sys
import tempfile
import threading
import tomllib
from collections import defaultdict
from pathlib import Path
from typing import Any

from support.harness import BASE_PORT, BINARY, PROBE, Cluster, require, wait_until


class NodeCluster(Cluster):
    """Uses 10 ports from `BASE_PORT + port_offset`. `log_config` is appended to the node.toml of
    each log node."""

    def __init__(
        self, options: str, port_offset: int = 0, log_config: str = "", log_count: int = 3
    ) -> None:
        require(BINARY.exists(), f"binary={BINARY} does not exist")
        self.options, self.log_config, self.log_count = options.split(), log_config, log_count
        self.port, self.binary = BASE_PORT + port_offset, BINARY
        self.directory = Path(tempfile.mkdtemp(prefix="tailfold-known-issue-"))
        self.address, self.local = f"127.0.0.1:{self.port}", threading.local()
        self.log_ids = [f"log-{index}" for index in range(log_count)]
        self.node_ids = [*self.log_ids, "agent-0", "gateway-0"]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.acknowledged = defaultdict(dict)
        self.restore_report: dict[str, Any] = {}

    def __enter__(self) -> "NodeCluster":
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
        return self

    def get_node_directory(self, node_id: str) -> Path:
        return self.directory / "cluster" / "nodes" / node_id

    def try_init(self) -> str | None:
        """Run `tailfold init`. Return None, or its stderr if it fails."""
        log_addresses = ",".join(
            f"127.0.0.1:{self.port + 2 + index}" for index in range(self.log_count)
        )
        result = subprocess.run(
            [
                self.binary,
                "init",
                self.directory / "cluster",
                "--json",
                "--gateway",
                self.address,
                "--log",
                log_addresses,
                "--agent",
                f"127.0.0.1:{self.port + 1}",
                *self.options,
            ],
            capture_output=True,
            text=True,
            timeout=150,
        )
        if result.returncode != 0:
            return result.stderr.strip()
        self.restore_report = json.loads(result.stdout).get("restore", {})
        self.token = (self.get_node_directory("client-0") / "token").read_text().strip()
        for node_id in self.node_ids:
            self.configure_node(node_id)
        return None

    def configure_node(self, node_id: str) -> None:
        """Remove metrics_address, which is outside the check's ports, and append `log_config`."""
        path = self.get_node_directory(node_id) / "node.toml"
        config = re.sub(r"(?m)^metrics_address.*\n", "", path.read_text())
        self.cluster_id = tomllib.loads(config)["cluster_id"]
        path.write_text(config + (f"\n{self.log_config}\n" if node_id.startswith("log") else ""))

    def run_init(self) -> None:
        error = self.try_init()
        require(error is None, f"tailfold init failed: {error}")

    def start_node(self, node_id: str) -> None:
        with (self.directory / f"{node_id}.log").open("a") as log_file:
            self.processes[node_id] = subprocess.Popen(
                [self.binary, node_id.split("-")[0], "--config", self.get_node_directory(node_id)],
                stdout=log_file,
                stderr=log_file,
            )

    def start_nodes(self) -> None:
        """Start every node, and wait until every shard answers."""
        for node_id in self.node_ids:
            self.start_node(node_id)

        def is_ready() -> bool:
            for node_id, process in self.processes.items():
                require(
                    process.poll() is None,
                    f"{node_id} exited: {self.read_node_log(node_id)[-400:]}",
                )
            if (
                self.request("GET", "/readyz")[0] != 200
                or self.run_command("retention", "--timeout", "2s").returncode != 0
            ):
                return False
            return all(shard["leader"] for shard in self.get_status()["shards"])

        wait_until(is_ready, 90, "the cluster to serve requests")

    def create_with_probe(self) -> None:
        self.run_init()
        self.start_nodes()
        self.deploy_module("probe", PROBE)

    def read_node_log(self, node_id: str) -> str:
        return (self.directory / f"{node_id}.log").read_text()

    def signal_node(self, node_id: str, signal_number: int) -> None:
        self.processes[node_id].send_signal(signal_number)

    def kill_nodes(self, *node_ids: str) -> None:
        processes = [self.processes.pop(node_id) for node_id in node_ids]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def kill_all(self) -> None:
        self.kill_nodes(*self.processes)

    def run_command(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [self.binary, *arguments, "--cluster", self.directory / "cluster"],
            capture_output=True,
            text=True,
            timeout=170,
        )

    def append_records(self, app: str, records: list[tuple[str, bytes]]) -> list[dict[str, Any]]:
        """Append (key, data) pairs in one request, and return one receipt or error for each."""
        body = "".join(
            json.dumps({"key": key, "data": base64.b64encode(data).decode()}) + "\n"
            for key, data in records
        )
        status, response = self.request(
            "POST", f"/v1/apps/{app}/inputs", body.encode(), timeout_s=60
        )
        require(status == 200, f"bulk append to {app} returned {status}: {response[:150]!r}")
        return [json.loads(line) for line in response.splitlines()]

    def count_inputs(self, keys: list[str]) -> int:
        """Return the sum of input_tail over the workloads `keys` of the application probe."""
        responses = [self.request_with_retry("GET", key, "") for key in keys]
        require(
            all(status in (200, 404) for status, _ in responses),
            f"a workload's status failed: {responses[:1]}",
        )
        return sum(json.loads(body)["input_tail"] for status, body in responses if status == 200)

#!/usr/bin/env python3
"""Checks an upgrade from the executable of release 0.1 to another one, as an operator performs it.

The old executable creates a cluster with an archive, and records answers, an export and a cursor.
The nodes are then upgraded one at a time, with a rollback and a replaced disk on the way. After the
activation, both executables must give the recorded answers, and old nodes must be refused.
`tailfold bench --fault rolling-upgrade` covers the same upgrade under load.
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

APP = "bench-ledger"
KEY = "4711"
LOG_NODES = ["log-0", "log-1", "log-2"]
NODES = [*LOG_NODES, "agent-0", "agent-1", "agent-2", "gateway-0"]
PAYMENT_COUNT = 300
TIMEOUT_S = 90
RECORDED_COMMANDS = [
    f"read {APP} {KEY} --limit {PAYMENT_COUNT}",
    f"read {APP} {KEY} --limit {PAYMENT_COUNT} --inputs",
    f"state {APP} {KEY} --offset 17",
    f"state {APP} {KEY} --offset {PAYMENT_COUNT}",
    f"explain {APP} {KEY} --offset 5",
]


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            sys.exit(f"timed out after {TIMEOUT_S} s while waiting until {description}")
        time.sleep(0.2)


def check_fields(description: str, actual: object, expected: object) -> None:
    """Requires `actual` to equal `expected`, apart from additional fields."""
    if isinstance(expected, dict) and isinstance(actual, dict):
        for name, value in expected.items():
            check_fields(f"{description}.{name}", actual.get(name), value)
    elif isinstance(expected, list) and isinstance(actual, list) and len(actual) == len(expected):
        for index, value in enumerate(expected):
            check_fields(f"{description}[{index}]", actual[index], value)
    elif actual != expected:
        sys.exit(f"{description}: expected={expected!r:.500}, actual={actual!r:.500}")


class Cluster:
    """A local cluster whose nodes can run different executables."""

    def __init__(self, directory: Path, old: Path, new: Path) -> None:
        self.directory, self.old, self.new = directory, old, new
        self.nodes_directory = directory / "tailfold-data/nodes"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.payment_count = 0

    def create_nodes(self) -> None:
        (self.directory / "archive").mkdir()
        options = f"dev --shards 2 --archive-after 1s --archive-url file://{self.directory}/archive"
        options += f" --base-port {random.randrange(20_000, 30_000)}"
        self.processes["dev"] = subprocess.Popen(
            [self.old, *options.split()], cwd=self.directory, stdout=subprocess.DEVNULL
        )
        wait_until("dev is ready", self.nodes_directory.with_name("cluster.json").exists)
        self.stop_node("dev")
        for node in LOG_NODES:
            with (self.nodes_directory / node / "node.toml").open("a") as config:
                config.write('\n[tuning.replication]\nseal_interval = "1s"\n')
                config.write("min_log_tail_bytes = 0\nmax_log_tail_bytes = 65536\n")
        for node in NODES:
            self.start_node(node, self.old)
        self.wait_until_healthy()

    def stop_node(self, node: str) -> None:
        if process := self.processes.pop(node, None):
            process.terminate()
            process.wait()

    def start_node(self, node: str, binary: Path) -> None:
        self.stop_node(node)
        role, directory = node.partition("-")[0], self.nodes_directory / node
        with (directory / "node.log").open("wb") as log:
            self.processes[node] = subprocess.Popen(
                [binary, role, "--config", directory], stderr=log
            )

    def delete_marks(self, node: str) -> None:
        """Deletes the marks of a stopped log node, as a reboot of its host does."""
        data_directory = (self.nodes_directory / node / "data").resolve()
        for link in list(Path(f"/dev/shm/tailfold-{os.geteuid()}").glob(f"*-{node}-*/data")):
            if link.resolve() == data_directory:
                shutil.rmtree(link.parent)

    def replace_binary(self, node: str, binary: Path) -> None:
        self.start_node(node, binary)
        self.wait_until_healthy()
        self.append_payments(self.old)
        self.append_payments(self.new)

    def read_log(self, node: str) -> str:
        return (self.nodes_directory / node / "node.log").read_text()

    def run_command(self, binary: Path, command: str, stdin: str = "") -> list[Any]:
        """Returns the JSON values that the command prints."""
        arguments = [str(binary), *command.split(), "--json"]
        result = subprocess.run(
            arguments, cwd=self.directory, input=stdin, text=True, capture_output=True, check=False
        )
        if result.returncode != 0:
            sys.exit(f"{binary} {command} failed: {result.stdout[-1000:]}{result.stderr}")
        values, text = [], result.stdout
        while text := text.lstrip():
            value, end = json.JSONDecoder().raw_decode(text)
            values.append(value)
            text = text[end:]
        return values

    def fetch_status(self) -> dict[str, Any]:
        return dict(self.run_command(self.new, "status")[0])

    def wait_until_healthy(self) -> None:
        wait_until("the cluster is healthy", lambda: self.fetch_status()["is_healthy"])

    def wait_for_version_field(self, name: str, expected: object) -> None:
        wait_until(
            f"{name}={expected}", lambda: self.fetch_status()["format_version"][name] == expected
        )

    def append_payments(self, binary: Path) -> None:
        """Appends new payments, and repeats all earlier ones with their idempotency keys."""
        self.payment_count += PAYMENT_COUNT
        lines = (
            json.dumps({"type": "authorize", "payment_id": index, "amount": 100 + index})
            for index in range(1, self.payment_count + 1)
        )
        command = f"append {APP} {KEY} --idempotency-field payment_id"
        self.run_command(binary, command, "\n".join(lines))
        last_output = f"read {APP} {KEY} --from {self.payment_count - 1}"
        wait_until("the payments are processed", lambda: self.run_command(binary, last_output))

    def run_load(self, binary: Path) -> None:
        """Deploys the executable's own guest, and checks each output of a short load."""
        guest = "ledger" if binary == self.old else "digest"
        options = f"--guest {guest} --workloads 200 --rate 5000 --duration 1s --warmup 0s"
        self.run_command(binary, f"bench --cluster tailfold-data {options}")

    def advance_archive(self) -> bool:
        """Writes the later records that end a segment. Returns whether each shard archived one."""
        self.run_load(self.old)
        return all(any(self.directory.glob(f"archive/*/shard-{i}/*.segment")) for i in range(2))


def upgrade_nodes(cluster: Cluster) -> None:
    old, new = cluster.old, cluster.new
    cluster.wait_for_version_field("pending_nodes", LOG_NODES)
    for node in ["gateway-0", "agent-0", *LOG_NODES]:
        cluster.replace_binary(node, new)
    cluster.run_load(new)

    print("rolling back one log node, and another with an empty disk", flush=True)
    cluster.replace_binary("log-0", old)
    cluster.stop_node("log-1")
    shutil.rmtree(cluster.nodes_directory / "log-1/data")
    cluster.replace_binary("log-1", old)
    for node in ["log-0", "log-1", "agent-1"]:
        cluster.replace_binary(node, new)

    print("activating", flush=True)
    cluster.replace_binary("gateway-0", old)
    cluster.wait_for_version_field("pending_nodes", ["agent-2", "gateway-0"])
    cluster.replace_binary("agent-2", new)
    cluster.wait_for_version_field("pending_nodes", ["gateway-0"])
    check_fields("status", cluster.fetch_status(), {"format_version": {"active": 1}})
    cluster.replace_binary("gateway-0", new)
    cluster.wait_for_version_field("active", 2)
    admin_log = json.dumps(cluster.run_command(old, "admin-log"))
    check_fields("activations in the log", admin_log.count("activated format version 2"), 1)


def check_old_nodes_are_refused(cluster: Cluster) -> None:
    for node in ["log-2", "agent-0", "gateway-0"]:
        cluster.start_node(node, cluster.old)
    wait_until("log-2 refuses its data", lambda: "format version 2" in cluster.read_log("log-2"))
    cluster.stop_node("log-2")
    # The marks have version 2 too, so the old release would exit before a peer can refuse it.
    cluster.delete_marks("log-2")
    shutil.rmtree(cluster.nodes_directory / "log-2/data")
    cluster.start_node("log-2", cluster.old)
    cluster.wait_for_version_field("refused_nodes", ["log-2", "agent-0", "gateway-0"])
    cluster.append_payments(cluster.old)
    for node in ["log-2", "agent-0", "gateway-0"]:
        cluster.start_node(node, cluster.new)
    cluster.wait_until_healthy()


def check_upgrade(cluster: Cluster) -> None:
    old, new = cluster.old, cluster.new
    print("recording the answers of the old release", flush=True)
    cluster.create_nodes()
    cluster.run_load(old)
    cluster.append_payments(old)
    wait_until("a segment is archived", cluster.advance_archive)
    answers = {command: cluster.run_command(old, command) for command in RECORDED_COMMANDS}
    cluster.run_command(old, f"export {APP} {KEY} before.tfx")
    subscribe = f"subscribe {APP} --key-prefix {KEY} --no-follow --cursor-file"
    cluster.run_command(old, f"{subscribe} before.cursor")

    print("upgrading", flush=True)
    upgrade_nodes(cluster)

    for binary in [old, new]:
        print(f"using {binary} as a client", flush=True)
        cluster.append_payments(binary)
        for command, expected in answers.items():
            check_fields(command, cluster.run_command(binary, command), expected)
        shutil.copy(cluster.directory / "before.cursor", cluster.directory / "after.cursor")
        lines = cluster.run_command(binary, f"{subscribe} after.cursor")
        offsets = [line["input_offset"] for line in lines if "input_offset" in line]
        check_fields("resumed offsets", offsets, list(range(PAYMENT_COUNT, cluster.payment_count)))
        cluster.run_command(binary, f"export {APP} {KEY} after.tfx --force")
        for verifier in [old, new]:
            cluster.run_command(verifier, "verify --file before.tfx")
            cluster.run_command(verifier, "verify --file after.tfx")
        cluster.run_command(binary, f"verify {APP}")
        cluster.run_command(binary, "status --check")
        cluster.run_load(binary)

    deployments = json.dumps(cluster.run_command(old, f"deployments {APP}"))
    check_fields("deployments of an unchanged module", deployments.count("module_hash"), 1)

    shutil.copy(Path(__file__).parents[1] / "examples/modules/counter.wasm", cluster.directory)
    cluster.run_command(new, "deploy counter counter.wasm")
    cluster.run_command(old, f"append counter {KEY} --data 1")
    wait_until("the new deployment runs", lambda: cluster.run_command(old, f"read counter {KEY}"))
    arguments = [str(old), "state", "counter", KEY]
    result = subprocess.run(arguments, cwd=cluster.directory, capture_output=True, check=False)
    is_refused = b"upgrade the client" in result.stdout + result.stderr
    check_fields("the old client's replay of a new deployment is refused", is_refused, True)

    print("starting old nodes after the activation", flush=True)
    check_old_nodes_are_refused(cluster)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_binary", type=Path)
    parser.add_argument("new_binary", type=Path)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="tailfold-upgrade-") as directory:
        old, new = arguments.old_binary.resolve(), arguments.new_binary.resolve()
        cluster = Cluster(Path(directory), old, new)
        try:
            check_upgrade(cluster)
        except SystemExit:
            for node in filter(cluster.processes.__contains__, NODES):
                print(node, *cluster.read_log(node).splitlines()[-6:], sep="\n  ", file=sys.stderr)
            raise
        finally:
            for node in reversed(list(cluster.processes)):
                cluster.stop_node(node)
    print("The upgrade passed every check.")


if __name__ == "__main__":
    main()

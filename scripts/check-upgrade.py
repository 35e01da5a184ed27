#!/usr/bin/env python3
"""Upgrades clusters of release 0.4 to a new executable.

The rolling upgrade replaces one node at a time, under a load that checks every output, with a
rollback and a replaced disk on the way. Old nodes must be refused after the activation.

In two more clusters, format version 2 or 3 is still active. A new node must refuse to join them.
All nodes are then killed under load, and start with the new executable.

Each cluster must afterward give the answers that it gave before, and accept its export and cursor.
"""

import argparse
import json
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

APP = "bench-ledger"
KEY = "4711"
LOG_NODES = ["log-0", "log-1", "log-2"]
NODES = [*LOG_NODES, "agent-0", "agent-1", "agent-2", "gateway-0"]
PAYMENT_COUNT = 300
TIMEOUT_S = 90
OLD_VERSION = 4
NEW_VERSION = 5
SUBSCRIBE = f"subscribe {APP} --key-prefix {KEY} --no-follow --cursor-file"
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

    def __init__(self, directory: Path, clients: list[Path]) -> None:
        self.directory = directory
        self.clients = clients
        """The executables that every node accepts. The last one reads the status."""
        self.nodes_directory = directory / "tailfold-data/nodes"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.payment_count = 0

    def create_nodes(self, binary: Path, base_port: int, version: int) -> None:
        (self.directory / "archive").mkdir()
        command = (
            f"init --shards 2 --archive-after 1s --archive-url file://{self.directory}/archive"
        )
        for index, node in enumerate(NODES):
            command += f" --{node.partition('-')[0]} 127.0.0.1:{base_port + index}@zone-{index % 3}"
        self.run_command(binary, command)
        for path in self.nodes_directory.glob("*/cluster-map.json"):
            path.write_text(json.dumps(json.loads(path.read_text()) | {"active_version": version}))
        for path in self.nodes_directory.glob("*/node.toml"):
            path.write_text(re.sub("metrics_address = .*", "", path.read_text()))
        for node in LOG_NODES:
            with (self.nodes_directory / node / "node.toml").open("a") as config:
                config.write('\n[tuning.replication]\nseal_interval = "1s"\n')
                config.write("min_log_tail_bytes = 0\nmax_log_tail_bytes = 65536\n")

    def kill_nodes(self) -> None:
        for process in self.processes.values():
            process.kill()
        while self.processes:
            self.processes.popitem()[1].wait()

    def list_files(self, node: str) -> dict[Path, tuple[int, int]]:
        """Returns the size and the modification time of each file of `node`, apart from its log."""
        paths = (self.nodes_directory / node).rglob("*")
        statuses = {path: path.stat() for path in paths if path.name != "node.log"}
        return {path: (status.st_size, status.st_mtime_ns) for path, status in statuses.items()}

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
        for client in self.clients:
            self.append_payments(client)

    def wait_for_log_line(self, node: str, text: str) -> None:
        wait_until(f"{node} logs {text!r}", lambda: text in self.read_log(node))

    def read_log(self, node: str) -> str:
        return (self.nodes_directory / node / "node.log").read_text()

    def run_command(self, binary: Path, command: str, stdin: str = "") -> list[Any]:
        """Returns the JSON values that the command prints."""
        arguments = [str(binary), *command.split(), "--json"]
        # `subscribe --cursor-file` refuses a pipe.
        with tempfile.TemporaryFile("w+") as stdout:
            result = subprocess.run(
                arguments,
                cwd=self.directory,
                input=stdin,
                text=True,
                stdout=stdout,
                stderr=subprocess.PIPE,
                check=False,
            )
            stdout.seek(0)
            text = stdout.read()
        if result.returncode != 0:
            sys.exit(f"{binary} {command} failed: {text[-1000:]}{result.stderr}")
        values = []
        while text := text.lstrip():
            value, end = json.JSONDecoder().raw_decode(text)
            values.append(value)
            text = text[end:]
        return values

    def fetch_status(self) -> dict[str, Any]:
        return dict(self.run_command(self.clients[-1], "status")[0])

    def wait_until_healthy(self) -> None:
        try:
            wait_until("the cluster is healthy", lambda: self.fetch_status()["is_healthy"])
        except SystemExit as error:
            sys.exit(f"{error}: {self.fetch_status()['problems']}")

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

    def run_load(self, binary: Path, guest: str, duration_s: int = 1) -> None:
        """Deploys the executable's own `guest`, and checks each output of a load."""
        options = (
            f"--guest {guest} --workloads 200 --rate 2000 --duration {duration_s}s --warmup 0s"
        )
        self.run_command(binary, f"bench --cluster tailfold-data {options}")

    @contextmanager
    def keep_load(self, binary: Path, guest: str) -> Iterator[None]:
        is_stopping = threading.Event()

        def repeat_load() -> None:
            while not is_stopping.is_set():
                self.run_load(binary, guest, duration_s=5)

        with ThreadPoolExecutor(1) as pool:
            load = pool.submit(repeat_load)
            try:
                yield
            finally:
                is_stopping.set()
            load.result()

    def has_outputs(self, binary: Path, app: str) -> bool:
        if app not in json.dumps(self.run_command(binary, "status")):
            return False
        return len(self.run_command(binary, f"subscribe {app} --no-follow")) > 1

    def advance_archive(self, binary: Path) -> bool:
        """Writes the later records that end a segment. Returns whether each shard archived one."""
        self.run_load(binary, "ledger")
        return all(any(self.directory.glob(f"archive/*/shard-{i}/*.segment")) for i in range(2))


def replace_nodes(cluster: Cluster, old: Path, new: Path) -> None:
    for node in ["gateway-0", "agent-0", *LOG_NODES]:
        cluster.replace_binary(node, new)
    cluster.run_load(new, "digest")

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
    check_fields("status", cluster.fetch_status(), {"format_version": {"active": OLD_VERSION}})
    cluster.replace_binary("gateway-0", new)
    cluster.wait_for_version_field("active", NEW_VERSION)
    admin_log = json.dumps(cluster.run_command(old, "admin-log"))
    activation_count = admin_log.count(f"activated format version {NEW_VERSION}")
    check_fields("activations in the log", activation_count, 1)


def check_old_nodes_are_refused(cluster: Cluster, old: Path, new: Path) -> None:
    for node in ["log-2", "agent-0", "gateway-0"]:
        cluster.start_node(node, old)
    cluster.wait_for_log_line("log-2", f"format version {NEW_VERSION}")
    cluster.stop_node("log-2")
    cluster.delete_marks("log-2")
    shutil.rmtree(cluster.nodes_directory / "log-2/data")
    cluster.start_node("log-2", old)
    cluster.wait_for_version_field("refused_nodes", ["log-2", "agent-0", "gateway-0"])
    cluster.append_payments(old)
    for node in ["log-2", "agent-0", "gateway-0"]:
        cluster.start_node(node, new)
    cluster.wait_until_healthy()


def record_answers(cluster: Cluster, old: Path) -> dict[str, list[Any]]:
    """Also writes an export and a cursor."""
    cluster.run_load(old, "ledger")
    cluster.append_payments(old)
    wait_until("a segment is archived", lambda: cluster.advance_archive(old))
    cluster.run_command(old, f"export {APP} {KEY} before.tfx")
    cluster.run_command(old, f"{SUBSCRIBE} before.cursor")
    return {command: cluster.run_command(old, command) for command in RECORDED_COMMANDS}


def check_answers(cluster: Cluster, old: Path, new: Path, answers: dict[str, list[Any]]) -> None:
    # Only the first payments are certain to precede the activation.
    for binary in [old, new]:
        cluster.run_command(binary, f"export {APP} {KEY} upgraded.tfx --to {PAYMENT_COUNT} --force")
        for verifier in [old, new]:
            cluster.run_command(verifier, "verify --file upgraded.tfx")
    for binary in [old, new]:
        cluster.append_payments(binary)
        for command, expected in answers.items():
            check_fields(command, cluster.run_command(binary, command), expected)
        shutil.copy(cluster.directory / "before.cursor", cluster.directory / "after.cursor")
        lines = cluster.run_command(binary, f"{SUBSCRIBE} after.cursor")
        offsets = [line["input_offset"] for line in lines if "input_offset" in line]
        check_fields("resumed offsets", offsets, list(range(PAYMENT_COUNT, cluster.payment_count)))
        cluster.run_command(binary, "verify --file before.tfx")
        cluster.run_command(binary, "status --check")
        cluster.run_load(binary, "digest")
    # The latest inputs record their token, which the old release cannot hash.
    for command in [
        f"export {APP} {KEY} after.tfx --force",
        f"verify {APP}",
        "verify --file after.tfx",
    ]:
        cluster.run_command(new, command)
        arguments = [str(old), *command.replace("after.tfx --force", "refused.tfx").split()]
        result = subprocess.run(arguments, cwd=cluster.directory, capture_output=True, check=False)
        is_refused = result.returncode == 1 and b"the cause of input" in result.stderr
        check_fields(f"the old client's `{command}` is refused", is_refused, True)


def check_rolling_upgrade(cluster: Cluster, old: Path, new: Path) -> None:
    for node in NODES:
        cluster.start_node(node, old)
    cluster.wait_until_healthy()
    answers = record_answers(cluster, old)
    print("upgrading node by node", flush=True)
    with cluster.keep_load(old, "fraud"):
        replace_nodes(cluster, old, new)
    check_answers(cluster, old, new, answers)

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
    check_old_nodes_are_refused(cluster, old, new)


def check_full_stop(cluster: Cluster, old: Path, new: Path, version: int) -> None:
    # The absent agent prevents the activation of version 4.
    for node in NODES:
        if node != "agent-2":
            cluster.start_node(node, old)
    answers = record_answers(cluster, old)

    print(f"starting new nodes while version {version} is active", flush=True)
    cluster.stop_node("log-2")
    files = cluster.list_files("log-2")
    for node in ["log-2", "agent-0", "gateway-0"]:
        cluster.start_node(node, new)
        cluster.wait_for_log_line(node, f"format version {version} is active")
        cluster.wait_for_log_line(node, "stop every node")
        if node == "log-2":
            check_fields("the exit status", cluster.processes[node].wait(TIMEOUT_S), 1)
            check_fields("the files are unchanged", cluster.list_files(node) == files, True)
        cluster.start_node(node, old)
    cluster.append_payments(old)
    status = cluster.run_command(old, "status")[0]
    check_fields("status", status, {"format_version": {"active": version}})

    print(f"killing the nodes of version {version} under load", flush=True)
    options = "--cluster tailfold-data --guest digest --workloads 200 --rate 2000 --duration 90s"
    cluster.processes["load"] = subprocess.Popen(
        [old, "bench", *options.split()],
        cwd=cluster.directory,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    wait_until("the load runs", lambda: cluster.has_outputs(old, "bench-digest"))
    cluster.append_payments(old)
    cluster.kill_nodes()
    for node in NODES:
        cluster.start_node(node, new)
    cluster.wait_until_healthy()
    cluster.wait_for_version_field("active", NEW_VERSION)
    cluster.run_command(new, "verify bench-digest")
    check_answers(cluster, old, new, answers)


def check_upgrade(old: Path, new: Path, base_port: int, version: int) -> None:
    with tempfile.TemporaryDirectory(prefix="tailfold-upgrade-") as directory:
        cluster = Cluster(Path(directory), clients=[old, new])
        try:
            cluster.create_nodes(old, base_port, version)
            if version == OLD_VERSION:
                check_rolling_upgrade(cluster, old, new)
            else:
                check_full_stop(cluster, old, new, version)
        except SystemExit as error:
            for node in filter(cluster.processes.__contains__, NODES):
                print(node, *cluster.read_log(node).splitlines()[-6:], sep="\n  ", file=sys.stderr)
            sys.exit(f"the upgrade from format version {version} failed: {error}")
        finally:
            for node in reversed(list(cluster.processes)):
                cluster.stop_node(node)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, help="the executable of release 0.4")
    parser.add_argument("new", type=Path)
    parser.add_argument("--base-port", type=int, default=random.randrange(12_000, 19_900))
    parser.add_argument("--versions", type=int, nargs="+", default=[OLD_VERSION, 3, 2])
    arguments = parser.parse_args()
    old, new = arguments.old.resolve(), arguments.new.resolve()
    with ThreadPoolExecutor() as pool:
        runs = []
        for index, version in enumerate(arguments.versions):
            base_port = arguments.base_port + index * len(NODES)
            runs.append(pool.submit(check_upgrade, old, new, base_port, version))
    for run in runs:
        run.result()
    print("The upgrade passed every check.")


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Upgrades a cluster of release 0.1 through 0.2, and optionally 0.3, to a new executable.

Release 0.1 creates a cluster with an archive, and records answers, an export and a cursor. Each
upgrade replaces one node at a time, under a load that checks every output. The last has a rollback
and a replaced disk on the way. The new executable must refuse to skip release 0.2, and must refuse
the previous release's nodes after the activation. Both must then give the recorded answers.
"""

import argparse
import json
import os
import random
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
NEW_VERSION = 4
# Each input sets a timer that is due at once, and whose handler traps.
TIMER_MODULE = """(module (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
  (memory (export "memory") 1)
  (func (export "apply") (param i32 i64 i64) (call $set_timer (i64.const 1) (local.get 2)))
  (func (export "handle_timer") (param i64 i64 i64) unreachable))"""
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
        """The executables that every node accepts, oldest first."""
        self.nodes_directory = directory / "tailfold-data/nodes"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.payment_count = 0

    def create_nodes(self, binary: Path, base_port: int) -> None:
        (self.directory / "archive").mkdir()
        options = f"dev --shards 2 --archive-after 1s --archive-url file://{self.directory}/archive"
        options += f" --base-port {base_port}"
        self.processes["dev"] = subprocess.Popen(
            [binary, *options.split()], cwd=self.directory, stdout=subprocess.DEVNULL
        )
        wait_until("dev is ready", self.nodes_directory.with_name("cluster.json").exists)
        self.stop_node("dev")
        for node in LOG_NODES:
            with (self.nodes_directory / node / "node.toml").open("a") as config:
                config.write('\n[tuning.replication]\nseal_interval = "1s"\n')
                config.write("min_log_tail_bytes = 0\nmax_log_tail_bytes = 65536\n")
        for node in NODES:
            self.start_node(node, binary)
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

    def advance_archive(self, binary: Path) -> bool:
        """Writes the later records that end a segment. Returns whether each shard archived one."""
        self.run_load(binary, "ledger")
        return all(any(self.directory.glob(f"archive/*/shard-{i}/*.segment")) for i in range(2))


def upgrade_to_release_0_2(cluster: Cluster, old: Path, new: Path) -> None:
    cluster.start_node("log-2", new)
    cluster.wait_for_log_line("log-2", "runs release 0.1")
    for node in ["log-2", "gateway-0", "agent-0", "log-0", "log-1", "agent-1"]:
        cluster.replace_binary(node, old)

    print("starting new nodes while version 1 is active", flush=True)
    cluster.wait_for_version_field("pending_nodes", ["agent-2"])
    for node in ["log-2", "agent-0", "gateway-0"]:
        cluster.start_node(node, new)
        cluster.wait_for_log_line(node, "while format version 1 is active")
        cluster.replace_binary(node, old)
    check_fields("status", cluster.fetch_status(), {"format_version": {"active": 1}})
    cluster.replace_binary("agent-2", old)
    cluster.wait_for_version_field("active", 2)
    (cluster.directory / "timers.wat").write_text(TIMER_MODULE)
    cluster.run_command(new, "deploy allowance timers.wat --allow-state-change")


def upgrade_to_release_0_3(cluster: Cluster, binary: Path) -> None:
    for node in NODES:
        cluster.replace_binary(node, binary)
    cluster.wait_for_version_field("active", 3)


def upgrade_to_new_release(cluster: Cluster, old: Path, new: Path, old_version: int) -> None:
    cluster.wait_for_version_field("pending_nodes", LOG_NODES)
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
    check_fields("status", cluster.fetch_status(), {"format_version": {"active": old_version}})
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


def check_skip_by_release_0_2(cluster: Cluster, old: Path, new: Path) -> None:
    cluster.run_command(new, "deploy timers timers.wat --on-trap pause")
    cluster.run_command(new, f"append timers {KEY} --data 1")
    wait_until("the timer pauses its workload", lambda: cluster.fetch_status()["paused_workloads"])
    cluster.run_command(old, f"resume timers {KEY} --skip-input")
    wait_until("the timer is skipped", lambda: cluster.run_command(new, f"read timers {KEY}"))


def check_upgrade(cluster: Cluster, releases: list[Path], new: Path) -> None:
    """`releases[i]` is release 0.(i + 1), whose format version is i + 1."""
    oldest, old = releases[0], releases[-1]
    print("recording the answers of release 0.1", flush=True)
    cluster.run_load(oldest, "ledger")
    cluster.append_payments(oldest)
    wait_until("a segment is archived", lambda: cluster.advance_archive(oldest))
    answers = {command: cluster.run_command(oldest, command) for command in RECORDED_COMMANDS}
    cluster.run_command(oldest, f"export {APP} {KEY} before.tfx")
    subscribe = f"subscribe {APP} --key-prefix {KEY} --no-follow --cursor-file"
    cluster.run_command(oldest, f"{subscribe} before.cursor")

    print("upgrading to release 0.2", flush=True)
    with cluster.keep_load(releases[1], "digest"):
        upgrade_to_release_0_2(cluster, releases[1], new)
    if releases[2:]:
        print("upgrading to release 0.3", flush=True)
        cluster.clients = releases[1:]
        upgrade_to_release_0_3(cluster, old)
        cluster.run_load(old, "digest")
    print("upgrading to the new release", flush=True)
    cluster.clients = [old, new]
    with cluster.keep_load(old, "fraud"):
        upgrade_to_new_release(cluster, old, new, old_version=len(releases))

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
        cluster.run_load(binary, "digest")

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
    check_skip_by_release_0_2(cluster, releases[1], new)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, nargs="+", help="of 0.1, 0.2, [0.3], the new one")
    parser.add_argument("--base-port", type=int, default=random.randrange(20_000, 30_000))
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="tailfold-upgrade-") as directory:
        *releases, new = (binary.resolve() for binary in arguments.binaries)
        cluster = Cluster(Path(directory), clients=releases[:2])
        try:
            cluster.create_nodes(releases[0], arguments.base_port)
            check_upgrade(cluster, releases, new)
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

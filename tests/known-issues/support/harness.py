"""Black-box harness for the `tailfold` binary in TAILFOLD_BINARY."""

import http.client
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any, NoReturn
from urllib.parse import urlsplit

BINARY = Path(os.environ.get("TAILFOLD_BINARY", "target/debug/tailfold")).resolve()
BASE_PORT = int(os.environ.get("TAILFOLD_BASE_PORT", "11400"))
SUPPORT_DIRECTORY = Path(__file__).resolve().parent
PROBE = (SUPPORT_DIRECTORY / "probe.wat").read_bytes()
Result = tuple[bool, str]  # (the expected behavior holds, the measured figure)


def require(condition: object, message: str) -> None:
    if not condition:
        sys.exit(message)


def run_check(check: Callable[[bool], Result], attempt_count: int = 1) -> NoReturn:
    """Call `check(is_control)` and print its figure. Exit with 0 if it holds, 1 if not, and 2
    after any other failure.

    A check whose trigger is a race runs up to `attempt_count` times, until its behavior does not
    hold.
    """
    try:
        with tempfile.TemporaryDirectory(prefix="tailfold-cache-") as cache_directory:
            os.environ["XDG_CACHE_HOME"] = cache_directory  # Nodes store compiled modules there.
            is_control = "--control" in sys.argv[1:]
            for _ in range(1 if is_control else attempt_count):
                is_correct, figure = check(is_control)
                if not is_correct:
                    break
                print("no symptom:", *figure.split())
    except (Exception, SystemExit) as error:
        if isinstance(error, Exception):
            traceback.print_exc()
        message = str(error) if isinstance(error, SystemExit) else repr(error)
        print("setup:", *message.removeprefix("setup:").split())
        sys.exit(2)
    print("figure:", *figure.split())
    sys.exit(0 if is_correct else 1)


def poll_until(predicate: Callable[[], object], timeout_s: float, interval_s: float = 0.01) -> bool:
    """Return whether `predicate` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() >= deadline:
            return False
        time.sleep(interval_s)
    return True


def wait_until(predicate: Callable[[], object], timeout_s: float, description: str) -> None:
    require(poll_until(predicate, timeout_s), f"timeout after {timeout_s} s: {description}")


def read_thread_files(pid: int, name: str) -> list[str]:
    """Return /proc/PID/task/*/NAME of each thread that still exists."""
    contents = []
    with suppress(OSError):
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            with suppress(OSError):
                contents.append(Path(f"/proc/{pid}/task/{thread_id}/{name}").read_text())
    return contents


def is_running(pid: int) -> bool:
    """Return whether any thread remains. The main thread is a zombie while the others still hold
    the ports."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    except (OSError, IndexError):
        return False
    state, thread_count = fields[0], int(fields[17])
    return state not in "ZX" or thread_count > 1


def kill_processes(pids: list[int]) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, pids)), 20, "killed nodes to exit")


class Cluster:
    """A `tailfold dev` cluster with probe.wat deployed, and a record of every acknowledged
    input."""

    def __init__(self, options: str = "", budget_bytes: int | None = None) -> None:
        require(BINARY.exists(), f"binary={BINARY} does not exist")
        self.options, self.budget_bytes = options.split(), budget_bytes
        self.directory = Path(tempfile.mkdtemp(prefix="tailfold-known-issue-"))
        self.nodes: dict[str, dict[str, Any]] = {}
        self.acknowledged: defaultdict[str, dict[int, bytes]] = defaultdict(dict)
        self.local = threading.local()

    def __enter__(self) -> "Cluster":
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
        try:
            self.start()
            if self.budget_bytes:
                self.set_memory_budget(self.budget_bytes)
            status, body = self.request(
                "PUT", "/v1/apps/probe?on_limit=reject", PROBE, timeout_s=120
            )
            require(status // 100 == 2, f"deploy returned {status}: {body[:150]!r}")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.delete_cluster()
        shutil.rmtree(self.directory, ignore_errors=True)

    def delete_cluster(self) -> None:
        """Kill every node, and delete its disk and its tmpfs files."""
        self.kill_all()
        for config_path in self.directory.glob("cluster/nodes/*/node.toml"):
            self.clear_boot_state(config_path.parent.name, must_exist=False)
        shutil.rmtree(self.directory / "cluster", ignore_errors=True)

    def init_cluster(self, *options: str) -> subprocess.CompletedProcess[str]:
        """Run `tailfold init` for three log nodes, which the next `start` opens."""
        log_addresses = ",".join(f"127.0.0.1:{BASE_PORT + index}" for index in (1, 2, 3))
        self.options = []
        return subprocess.run(
            [
                BINARY,
                "init",
                self.directory / "cluster",
                "--gateway",
                f"127.0.0.1:{BASE_PORT}",
                "--log",
                log_addresses,
                "--agent",
                f"127.0.0.1:{BASE_PORT + 4}",
                *options,
            ],
            capture_output=True,
            text=True,
            timeout=120,
        )

    def set_memory_budget(self, budget_bytes: int) -> None:
        self.kill_all()
        for node_id in self.nodes:
            with (self.directory / "cluster" / "nodes" / node_id / "node.toml").open(
                "a"
            ) as config_file:
                config_file.write(f"\n[tuning.memory]\nbudget_bytes = {budget_bytes}\n")
        self.start()

    def spawn_launcher(self) -> None:
        (self.directory / "cluster" / "cluster.json").unlink(missing_ok=True)
        with (self.directory / "dev.log").open("w") as log_file:
            self.launcher = subprocess.Popen(
                [
                    BINARY,
                    "dev",
                    "--data-dir",
                    self.directory / "cluster",
                    "--base-port",
                    str(BASE_PORT),
                    *self.options,
                ],
                stdout=subprocess.DEVNULL,
                stderr=log_file,
                start_new_session=True,
            )

    def start(self) -> None:
        error = self.try_start()
        require(error is None, f"tailfold dev exited: {(error or '')[-300:]}")

    def try_start(self) -> str | None:
        """Return None once the cluster serves requests, or the stderr of `tailfold dev` if that
        exits."""
        manifest_path = self.directory / "cluster" / "cluster.json"
        self.spawn_launcher()
        wait_until(
            lambda: manifest_path.exists() or self.launcher.poll() is not None, 120, "cluster.json"
        )
        if not manifest_path.exists():
            return (self.directory / "dev.log").read_text()
        manifest = json.loads(manifest_path.read_text())
        self.address, self.token = urlsplit(manifest["url"]).netloc, manifest["token"]
        self.nodes = {node["id"]: node for node in manifest["nodes"]}
        self.manifest, self.local = manifest, threading.local()
        return None

    def run_command(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [BINARY, *arguments, "--cluster", self.directory / "cluster"],
            capture_output=True,
            text=True,
            timeout=300,
        )

    def read_command_output(self, *arguments: str | Path) -> str:
        """Return the stdout of a command that must succeed."""
        result = self.run_command(*arguments)
        require(
            result.returncode == 0,
            f"tailfold {arguments[0]} exited {result.returncode}: {result.stderr[-300:]}",
        )
        return result.stdout

    def get_status(self) -> Any:
        return json.loads(self.read_command_output("status", "--json"))

    def create_token(self, name: str, role: str, app: str) -> str:
        output = self.read_command_output(
            "token", "create", name, "--role", role, "--app", app, "--json"
        )
        return str(json.loads(output)["token"])

    def get_kafka_config(self) -> dict[str, Any]:
        """Return the librdkafka settings that connect to the gateway."""
        return {
            "bootstrap.servers": self.manifest["kafka_address"],
            "security.protocol": "SASL_PLAINTEXT",
            "sasl.mechanism": "PLAIN",
            "sasl.username": "any",
            "sasl.password": self.token,
            "log_level": 2,
        }

    def query_state(self, app: str, key: str) -> Any:
        return json.loads(self.read_command_output("query", app, key))

    def measure_call(self, app: str, key: str, timeout_s: float) -> float:
        """Return the time until one retried append has its outputs, or at least `timeout_s` if
        it has none."""
        start, headers = time.monotonic(), {"Idempotency-Key": os.urandom(8).hex()}
        while (remaining_s := start + timeout_s - time.monotonic()) > 0:
            path = f"/v1/apps/{app}/workloads/{key}/inputs?wait=30s"
            if self.request("POST", path, b"\x01", headers, remaining_s)[0] == 200:
                break
            time.sleep(0.05)
        return time.monotonic() - start

    def deploy_module(self, app: str, module: str | bytes) -> None:
        body = module.encode() if isinstance(module, str) else module
        status, response = self.request("PUT", f"/v1/apps/{app}", body, timeout_s=60)
        require(status // 100 == 2, f"deploy of {app} returned {status}: {response[:150]!r}")

    def append_lines(self, app: str, records: list[dict[str, Any]]) -> None:
        for start in range(0, len(records), 20_000):
            body = "".join(
                json.dumps(record) + "\n" for record in records[start : start + 20_000]
            ).encode()
            status, response = self.request("POST", f"/v1/apps/{app}/inputs", body, timeout_s=90)
            require(status == 200, f"bulk append to {app} returned {status}: {response[:150]!r}")

    def open_request(self, request_line: str, headers: str = "", body: str = "") -> socket.socket:
        """Send a possibly incomplete request and leave its response unread."""
        host, port = self.address.rsplit(":", 1)
        connection = socket.create_connection((host, int(port)))
        connection.sendall(
            f"{request_line} HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {self.token}\r\n"
            f"{headers}\r\n{body}".encode()
        )
        return connection

    def clear_boot_state(self, node_id: str, must_exist: bool) -> None:
        """Delete the tmpfs files of a stopped node, as a reboot does."""
        config = (self.directory / "cluster" / "nodes" / node_id / "node.toml").read_text()
        paths = list(
            Path(f"/dev/shm/tailfold-{os.geteuid()}").glob(
                f"{tomllib.loads(config)['cluster_id']}-{node_id}-*"
            )
        )
        require(paths or not must_exist, f"setup: found no tmpfs state of {node_id}")
        for path in paths:
            shutil.rmtree(path)

    def kill_all(self) -> None:
        # Until cluster.json exists, the nodes are known only as the launcher's children.
        children = (
            read_thread_files(self.launcher.pid, "children") if self.launcher.poll() is None else []
        )
        self.launcher.kill()
        self.launcher.wait()
        kill_processes([int(pid) for pids in children for pid in pids.split()])
        self.kill_nodes(*self.nodes)

    def read_node_command(self, node_id: str) -> str:
        """Return the command line at the node's recorded PID. It is empty if that process is
        exiting or gone."""
        with suppress(OSError):
            return Path(f"/proc/{self.nodes[node_id]['pid']}/cmdline").read_text(errors="replace")
        return ""

    def owns_node_pid(self, node_id: str) -> bool:
        """Return False once the node has exited, because another process can then reuse its PID."""
        return str(self.directory) in self.read_node_command(node_id)

    def signal_node(self, node_id: str, signal_number: int) -> None:
        if self.read_node_command(node_id) and not self.owns_node_pid(node_id):
            raise ProcessLookupError(f"{node_id} has exited")
        os.kill(self.nodes[node_id]["pid"], signal_number)

    def kill_nodes(self, *node_ids: str) -> None:
        # A process has no command line during its exec and its exit.
        poll_until(
            lambda: all(
                self.read_node_command(node_id) or not is_running(self.nodes[node_id]["pid"])
                for node_id in node_ids
            ),
            5,
        )
        kill_processes(
            [self.nodes[node_id]["pid"] for node_id in node_ids if self.owns_node_pid(node_id)]
        )

    def restart_node(self, node_id: str) -> None:
        node = self.nodes[node_id]
        node["pid"] = subprocess.Popen(
            node["argv"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        ).pid

    def request(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        headers: dict[str, str] | None = None,
        timeout_s: float = 5,
    ) -> tuple[int, bytes]:
        """Return (status, body); status is 0 after a timeout or a connection error."""
        connection = getattr(self.local, "connection", None) or http.client.HTTPConnection(
            self.address
        )
        connection.timeout = timeout_s
        try:
            if connection.sock:
                connection.sock.settimeout(timeout_s)
            connection.request(
                method, path, body, {"Authorization": f"Bearer {self.token}"} | (headers or {})
            )
            response = connection.getresponse()
            self.local.connection = connection
            return response.status, response.read()
        except (OSError, http.client.HTTPException):
            connection.close()
            self.local.connection = None
            return 0, b""

    def request_with_retry(
        self,
        method: str,
        key: str,
        suffix: str,
        body: bytes | None = None,
        headers: dict[str, str] | None = None,
    ) -> tuple[int, bytes]:
        deadline = time.monotonic() + 40
        while True:
            status, response = self.request(
                method, f"/v1/apps/probe/workloads/{key}{suffix}", body, headers
            )
            if (0 < status < 500 and status != 429) or time.monotonic() > deadline:
                return status, response
            time.sleep(0.02)

    def get_body(self, key: str, suffix: str = "") -> bytes:
        status, body = self.request_with_retry("GET", key, suffix)
        require(status == 200, f"GET {key}{suffix} returned {status}: {body[:120]!r}")
        return body

    def get_json(self, key: str, suffix: str = "") -> Any:
        return json.loads(self.get_body(key, suffix))

    def append(
        self, key: str, kind: int | None = None, payload: bytes | None = None
    ) -> dict[str, Any]:
        payload = payload or bytes([random.randrange(4) if kind is None else kind]) + os.urandom(24)
        status, body = self.request_with_retry(
            "POST", key, "/inputs", payload, {"Idempotency-Key": payload.hex()}
        )
        require(status // 100 == 2, f"append to {key} returned {status}: {body[:120]!r}")
        receipt = json.loads(body)
        require(
            self.acknowledged[key].setdefault(receipt["offset"], payload) == payload,
            f"{key}: offset {receipt['offset']} was acknowledged for two payloads",
        )
        return receipt

    def append_many(self, keys: list[str]) -> None:
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(self.append, keys))

    def read_log(self, key: str, name: str) -> list[dict[str, Any]]:
        records: list[dict[str, Any]] = []
        while page := self.get_body(
            key, f"/{name}?from={len(records)}&limit=1000&encoding=base64"
        ).splitlines():
            records += map(json.loads, page)
        require(
            [record["offset"] for record in records] == list(range(len(records))),
            f"{key}: gap in {name}",
        )
        return records

    def wait_for_processing(self, key: str, timeout_s: float = 60) -> None:
        wait_until(
            lambda: self.get_json(key)["next_input_offset"] >= len(self.acknowledged[key]),
            timeout_s,
            f"{key} to process its inputs",
        )

    def measure_round_trip(self, key: str) -> float:
        start = time.monotonic()
        self.append(key, kind=1)
        self.wait_for_processing(key)
        return time.monotonic() - start


def list_node_ids(cluster: Cluster, role: str) -> list[str]:
    return sorted(node_id for node_id in cluster.nodes if node_id.startswith(role))


def make_keys(count: int) -> list[str]:
    return [f"merchant-{index}" for index in range(count)]

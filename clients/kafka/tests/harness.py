"""A local cluster, and stock Kafka clients as processes with one interface."""

import json
import os
import secrets
import socket
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

DIRECTORY = Path(__file__).parent
ECHO_MODULE = DIRECTORY.parents[2] / "crates/cli/tests/cluster/interface/echo.wat"
LIBRARIES = ["java", "confluent-kafka", "kafka-python", "aiokafka", "kafkajs", "kcat"]
# The other libraries need `enable.idempotence`, their only setting that differs from the default.
IDEMPOTENT_LIBRARIES = ["java", "kafka-python"]
# The performance counters are a mapped file in /tmp, so a busy disk would pause the JVM.
JAVA_COMMAND = ["java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "Driver"]
KEY_COUNT = 16
TIMEOUT_S = 150
WORKER_INDEX = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
# scripts/isolate provides the network, so only the other workers compete for ports.
BASE_PORT = 7400 + 100 * WORKER_INDEX


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"the condition is still false after {TIMEOUT_S} s"
        time.sleep(0.1)


def build_lines(indexes: Iterable[int]) -> str:
    """Returns records whose value is the input offset at which each must be saved."""
    return "".join(f"m{index % KEY_COUNT}:{index // KEY_COUNT:040}\n" for index in indexes)


def build_settings(options: dict, **library_templates: str) -> list[str]:
    templates = library_templates | {
        "address": "bootstrap.servers={}",
        "codec": "compression.type={}",
        "is_idempotent": "enable.idempotence={}",
        "group": "group.id={}",
        "instance": "group.instance.id={}",
    }
    protocol = "SASL_SSL" if "ca_file" in options else "SASL_PLAINTEXT"
    settings = ["sasl.mechanism=PLAIN", f"security.protocol={protocol}"]
    for name in templates.keys() & options.keys():
        settings += templates[name].format(options[name]).splitlines()
    return settings


def build_command(library: str, mode: str, options: dict) -> list:
    if library == "kafkajs":
        return ["node", DIRECTORY / "driver.js", mode, json.dumps(options)]
    if library == "java":
        module = "org.apache.kafka.common.security.plain.PlainLoginModule"
        settings = build_settings(
            options,
            token=f'sasl.jaas.config={module} required username="any" password="{{}}";',
            ca_file="ssl.truststore.type=PEM\nssl.truststore.location={}",
        )
        return [*JAVA_COMMAND, mode, options["topic"], *settings]
    if library != "kcat":
        return [sys.executable, DIRECTORY / "driver.py", library, mode, json.dumps(options)]
    settings = build_settings(
        options, token="sasl.username=any\nsasl.password={}", ca_file="ssl.ca.location={}"
    )
    command = ["kcat", "-E", *(f"-X{setting}" for setting in settings)]
    if mode == "produce":
        return [*command, "-PZ", "-K:", "-t", options["topic"]]
    command += ["-Xauto.offset.reset=earliest", "-uZ", "-f%k:%s:%h\n"]
    return [*command, "-G", options["group"], options["topic"]]


class Client:
    """A running producer or consumer. Its stderr is the test's."""

    def __init__(self, process: subprocess.Popen, output_path: Path) -> None:
        self.process, self.output_path = process, output_path
        self.writer = ThreadPoolExecutor(1)

    def send_lines(self, lines: str) -> None:
        """Does not wait for a producer that has stopped reading."""
        self.writer.submit(self.process.stdin.write, lines.encode())
        self.writer.submit(self.process.stdin.flush)

    def wait_for_exit(self) -> int:
        self.writer.submit(self.process.stdin.close)
        return self.process.wait(TIMEOUT_S)

    def stop_consumer(self) -> None:
        self.process.terminate()
        assert self.wait_for_exit() == 0, self.process.args

    def read_records(self) -> list[list[str]]:
        """Returns the key, the value and the headers of each record so far."""
        assert not self.process.poll(), self.process.args
        lines = self.output_path.read_text().split("\n")[:-1]
        return [line.split(":", 2) for line in lines]

    def request_line(self, line: str) -> str:
        """Returns an administrator's answer to a command."""
        answer_count = len(self.read_records())
        self.send_lines(line + "\n")
        wait_until(lambda: len(self.read_records()) > answer_count)
        return self.read_records()[answer_count][0]

    def count_distinct_records(self) -> int:
        """Asserts that each record of `build_lines` has its offset and that none is skipped."""
        counts = defaultdict(int)
        for key, value, headers in self.read_records():
            offset = int(value)
            assert headers == f"input_offset={offset},output_offset={offset}", self.process.args
            assert offset <= counts[key], self.process.args
            counts[key] = max(counts[key], offset + 1)
        return sum(counts.values())


class Cluster:
    """`tailfold dev` with two gateways. Closing `processes` ends it and its clients."""

    def __init__(self, directory: Path, processes: ExitStack) -> None:
        self.directory, self.processes = directory, processes
        size = ["--gateways=2", "--agents=2", "--shards=6", "--lanes=1"]
        command = [os.environ["TAILFOLD_BINARY"], "dev", "--data-dir", directory, *size]
        command += ["--base-port", str(BASE_PORT)]
        self.nodes = {}
        # The nodes exit shortly after `dev`, and the next cluster needs their ports.
        processes.callback(wait_until, lambda: not any(map(self.is_listening, self.nodes)))
        process = self.start_process(command)
        wait_until(lambda: process.poll() is not None or (directory / "cluster.json").exists())
        self.description = json.loads((directory / "cluster.json").read_bytes())
        self.nodes = {node["id"]: node for node in self.description["nodes"]}

    def start_process(self, command: list, **streams: object) -> subprocess.Popen:
        process = self.processes.enter_context(subprocess.Popen(command, **streams))
        self.processes.callback(process.kill)
        return process

    def signal_node(self, node_id: str, signal_number: int) -> None:
        os.kill(self.nodes[node_id]["pid"], signal_number)

    def is_listening(self, node_id: str) -> bool:
        host, port = self.nodes[node_id]["address"].split(":")
        with socket.socket() as connection:
            return connection.connect_ex((host, int(port))) == 0

    def start_node(self, node_id: str) -> None:
        node = self.nodes[node_id]
        with open(node["log_file"], "a") as log:
            node["pid"] = self.start_process(node["argv"], stderr=log).pid

    def run_command(self, *arguments: object) -> str:
        command = [os.environ["TAILFOLD_BINARY"], *arguments, "--cluster", self.directory]
        return subprocess.check_output(command, text=True)

    def count_inputs(self, app: str) -> int:
        workloads = json.loads(self.run_command("status", app, "--json"))
        return sum(workload["input_tail"] for workload in workloads)

    def deploy_echo(self) -> str:
        name = f"echo-{secrets.token_hex(4)}"
        self.run_command("deploy", name, ECHO_MODULE)
        return name

    def start_client(self, library: str, mode: str, topic: str, **options: object) -> Client:
        access = {"address": self.description["kafka_address"], "token": self.description["token"]}
        if mode == "produce" and library not in IDEMPOTENT_LIBRARIES:
            options.setdefault("is_idempotent", True)
        command = build_command(library, mode, access | options | {"topic": topic})
        path = self.directory / f"{library}-{secrets.token_hex(4)}.txt"
        with path.open("w") as output:
            return Client(self.start_process(command, stdin=subprocess.PIPE, stdout=output), path)

    def produce_lines(self, library: str, app: str, lines: str, **options: object) -> int:
        """Returns the producer's exit code."""
        producer = self.start_client(library, "produce", app, **options)
        producer.send_lines(lines)
        return producer.wait_for_exit()

    def start_consumer(self, library: str, app: str, **options: object) -> Client:
        options.setdefault("group", app)
        return self.start_client(library, "consume", f"{app}.outputs", **options)

    def start_administrator(self, app: str, **options: object) -> Client:
        return self.start_client("java", "administer", f"{app}.outputs", **options)

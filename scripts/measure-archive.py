#!/usr/bin/env python3
"""Measures audits of the ledgers that `tailfold bench --data-dir` left, from a distant archive.

Run it through scripts/with-minio. It copies the directory, records each answer from the local disk,
and archives the final segments. It then repeats each request after a restart, which empties the
caches, and compares the answers. It prints the requests, the bytes and the time of each.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import UTC, datetime
from functools import partial
from http.client import HTTPException
from pathlib import Path
from typing import Any

from delaying_proxy import DelayingProxy, run_proxy

APP = "bench-ledger"
# Of one of 24 shards at 80,000 inputs/s, after a long history.
SEGMENTS_PER_DAY = 22
ARCHIVE_TIMEOUT_S = 600
REQUEST_TIMEOUT_S = 600


@dataclass(frozen=True)
class Conditions:
    delay_s: float
    throttled_fraction: float
    cache_size_bytes: int


CONDITIONS = {
    "normal": Conditions(0.03, 0, 256 << 20),
    "throttled": Conditions(0.1, 0.1, 8 << 20),
}


class Cluster:
    def __init__(self, binary: str, directory: Path) -> None:
        self.binary, self.directory = binary, directory
        self.summary: dict[str, Any] = {}

    @contextmanager
    def run_nodes(self) -> Iterator[None]:
        command = [self.binary, "dev", "--json", "--data-dir", str(self.directory)]
        environment = os.environ | {"TAILFOLD_LOG": "error"}
        with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as process:
            try:
                assert process.stdout is not None
                if not process.stdout.readline():
                    sys.exit(f"`tailfold dev` exited: status={process.wait()}")
                self.summary = json.loads((self.directory / "cluster.json").read_text())
                # Makes the gateway compile the module.
                self.fetch_path("workloads/merchant-0/state")
                yield
            finally:
                process.terminate()

    def edit_log_nodes(self, edit: Callable[[str], str]) -> None:
        for path in self.directory.glob("nodes/log-*/node.toml"):
            path.write_text(edit(path.read_text()))

    def set_store_option(self, name: str, value: str | int) -> None:
        def edit(config: str) -> str:
            header = "[tuning.store]\n"
            config = re.sub(rf"(?m)^{name} = .*\n", "", config)
            config += "" if header in config else f"\n{header}"
            return config.replace(header, f"{header}{name} = {json.dumps(value)}\n")

        self.edit_log_nodes(edit)

    def fetch_path(self, path: str) -> bytes:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        opener.addheaders = [("Authorization", f"Bearer {self.summary['token']}")]
        url = f"{self.summary['url']}/v1/apps/{APP}/{path}"
        with opener.open(url, timeout=REQUEST_TIMEOUT_S) as response:
            return bytes(response.read())

    def run_command(self, *arguments: str) -> bytes:
        command = [self.binary, *arguments, "--json", "--cluster", str(self.directory)]
        return subprocess.run(
            command, capture_output=True, check=True, timeout=REQUEST_TIMEOUT_S
        ).stdout

    def list_final_segments(self, node_directory: Path, shard: str) -> list[str]:
        """Returns the end time of each final segment of a replica on a stopped node."""
        command = [self.binary, "inspect", str(node_directory / "data"), "--group", shard]
        listing = subprocess.check_output(command, text=True)
        return re.findall(r"final segment until ([\dT:.Z-]+)", listing)

    def count_final_segments(self) -> int:
        replicas = self.directory.glob("nodes/log-*/data/groups/[0-9]*")
        return sum(len(self.list_final_segments(path.parents[2], path.name)) for path in replicas)

    def count_stubs(self) -> int:
        return len(list(self.directory.glob("nodes/log-*/data/groups/*/*.stub")))


def format_time(value: datetime) -> str:
    return f"{value:%Y-%m-%dT%H:%M:%S.%fZ}"


def list_cases(cluster: Cluster, ends: list[str], quiet_key: str) -> dict[str, Callable[[], bytes]]:
    """`ends` are the end times of the final segments."""
    quiet, cases = f"workloads/{quiet_key}", dict[str, Callable[[], bytes]]()
    first = json.loads(cluster.fetch_path("workloads/merchant-0/inputs?limit=1"))["timestamp"]
    start, end = (datetime.fromisoformat(value) for value in [first, *ends][-2:])
    middle = format_time(start + (end - start) / 2)
    for key in ("merchant-0", f"merchant-{arguments.workloads // 50 + 1}", quiet_key):
        cases[f"state {key}"] = partial(cluster.fetch_path, f"workloads/{key}/state?time={middle}")
    for count in sorted({1, (len(ends) + 1) // 2, len(ends)}):
        path = f"{quiet}/export?to={ends[count - 1]}"
        cases[f"export of {count} segments"] = partial(cluster.fetch_path, path)
    day_end = ends[:SEGMENTS_PER_DAY][-1]
    export_path = str(cluster.directory / "export.tfx")
    return cases | {
        "explain": partial(cluster.fetch_path, f"{quiet}/explain?to={ends[-1]}&limit=10000"),
        "verify": partial(cluster.fetch_path, f"{quiet}/verify"),
        "read": partial(cluster.fetch_path, f"{quiet}/outputs?limit=10000"),
        "states": partial(cluster.fetch_path, f"states?time={middle}"),
        "cli state": partial(cluster.run_command, "state", APP, quiet_key, "--time", middle),
        "cli explain": partial(cluster.run_command, "explain", APP, quiet_key, "--from", middle),
        "cli explain of a day": partial(
            cluster.run_command, "explain", APP, quiet_key, "--to", day_end, "--limit", "1000000"
        ),
        "cli export": partial(
            cluster.run_command, "export", APP, quiet_key, export_path, "--force"
        ),
        "cli verify": partial(cluster.run_command, "verify", APP, quiet_key),
        "cli read": partial(cluster.run_command, "read", APP, quiet_key),
        "cli states": partial(cluster.run_command, "states", APP, "--time", middle),
        "cli backtest": partial(
            cluster.run_command, "backtest", APP, "examples/modules/ledger.wasm"
        ),
        "cli subscribe": partial(cluster.run_command, "subscribe", APP, "--limit", "500000"),
    }


def summarize_answer(name: str, answer: bytes) -> object:
    """Omits what varies: the order of states, and the spans and cursors that pages determine."""
    if name.startswith("export"):
        with tempfile.NamedTemporaryFile() as file:
            file.write(answer)
            file.flush()
            answer = subprocess.check_output(
                [arguments.binary, "verify", "--json", "--file", file.name]
            )
    # An agent can take a snapshot at any time.
    answer = re.sub(rb'"snapshot_count":\d+', b"", answer)
    return sorted(line for line in answer.splitlines() if not line.startswith(b'{"cursor"'))


def archive_segments(cluster: Cluster, proxy: DelayingProxy, stub_count: int) -> None:
    url = f"{os.environ['TAILFOLD_TEST_S3_URL']}/{uuid.uuid4()}"
    table = f'\n[archive]\nurl = "{url}"\nendpoint = "{proxy.url}"\nafter_seconds = 1\n'
    cluster.edit_log_nodes(lambda config: config + table)
    deadline = time.monotonic() + ARCHIVE_TIMEOUT_S
    with cluster.run_nodes():
        while cluster.count_stubs() < stub_count:
            if time.monotonic() > deadline:
                sys.exit(f"stub_count={cluster.count_stubs()}, expected={stub_count}")
            # A query at a new time advances the time of the shards.
            # The time precedes the sleep, because a shard's time can lag behind the clock.
            query_time = format_time(datetime.now(UTC))
            time.sleep(0.5)
            cluster.fetch_path(f"states?key_prefix=none&time={query_time}")
        cluster.run_command("backup", "wait")
    # Keeps later segments of the live load out of the counts.
    cluster.edit_log_nodes(lambda config: config.replace("after_seconds = 1\n", ""))


def measure_live_latency(cluster: Cluster, reads: list[Callable[[], bytes]]) -> None:
    """Prints the p99 of a live load, alternately alone and beside a loop of each of `reads`."""
    load = ["bench", "--rate", arguments.live_rate, "--workloads", "1000", "--duration", "8s"]
    for active_reads in ([], reads) * 2:
        is_finished = threading.Event()

        def repeat_read(read: Callable[[], bytes], is_finished: threading.Event) -> None:
            while not is_finished.is_set():
                read()

        threads = [
            threading.Thread(target=repeat_read, args=(read, is_finished)) for read in active_reads
        ]
        with cluster.run_nodes():
            for thread in threads:
                thread.start()
            report = json.loads(cluster.run_command(*load).splitlines()[-1])
            is_finished.set()
            for thread in threads:
                thread.join()
        print(f"live p99 beside {len(threads)} readers: {report['latency_ms']['p99']:.2f} ms")


def measure_cluster(cluster: Cluster, proxy: DelayingProxy) -> bool:
    """Returns whether every request has returned the answer of the local disk."""
    cluster.set_store_option("scrub_interval", "1d")
    ends = cluster.list_final_segments(cluster.directory / "nodes/log-0", "0")
    if not ends:
        sys.exit("the first shard has no final segment")
    with cluster.run_nodes():
        cases = list_cases(cluster, ends, f"merchant-{arguments.workloads - 1}")
        selected = {name: run for name, run in cases.items() if re.search(arguments.cases, name)}
        expected = {name: summarize_answer(name, run()) for name, run in selected.items()}
    archive_segments(cluster, proxy, cluster.count_final_segments())
    is_correct = True
    for conditions_name in arguments.conditions:
        conditions = CONDITIONS[conditions_name]
        cluster.set_store_option("cache_size_bytes", conditions.cache_size_bytes)
        proxy.delay_s.value = conditions.delay_s
        proxy.throttled_fraction.value = conditions.throttled_fraction
        print(f"{conditions_name}: requests, MB, seconds")
        for name, run in selected.items():
            with cluster.run_nodes():
                proxy.take_counts()
                start_s, failure = time.perf_counter(), ""
                try:
                    answer = run()
                except (OSError, HTTPException, subprocess.SubprocessError) as error:
                    failure = f" FAILED: {str(getattr(error, 'stderr', None) or error)[-60:]}"
                duration_s, (count, size_bytes) = time.perf_counter() - start_s, proxy.take_counts()
            if not failure and summarize_answer(name, answer) != expected[name]:
                failure = f" DIFFERS: {answer[-60:]!r}"
            print(f"{name}: {count}, {size_bytes / 1e6:.1f}, {duration_s:.2f}{failure}", flush=True)
            is_correct &= not failure
        if arguments.live_rate and conditions_name == arguments.conditions[-1]:
            measure_live_latency(cluster, [cases[name] for name in ("states", "verify")])
    return is_correct


def link_or_copy(source: str, destination: str) -> None:
    """Segments never change, so a copy of the directory can share them."""
    if source.endswith(".segment"):
        os.link(source, destination)
    else:
        shutil.copy2(source, destination)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_dir", type=Path, help="the directory of a stopped cluster")
    parser.add_argument("--binary", default="target/release/tailfold")
    parser.add_argument("--workloads", type=int, default=40_000, help="as passed to the benchmark")
    parser.add_argument("--conditions", nargs="+", choices=CONDITIONS, default=["normal"])
    parser.add_argument("--cases", default="", help="a regular expression for their names")
    parser.add_argument("--live-rate", help="also measure the p99 of this many inputs/s")
    return parser.parse_args()


def main() -> None:
    with (
        tempfile.TemporaryDirectory(dir=arguments.data_dir.resolve().parent) as parent,
        run_proxy(os.environ["TAILFOLD_TEST_S3_ENDPOINT"]) as proxy,
    ):
        directory = Path(parent, "cluster")
        shutil.copytree(arguments.data_dir, directory, copy_function=link_or_copy)
        if not measure_cluster(Cluster(arguments.binary, directory), proxy):
            sys.exit("a request failed, or its answer differs from that of the local disk")


if __name__ == "__main__":
    arguments = parse_arguments()
    main()

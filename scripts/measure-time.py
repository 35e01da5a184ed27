#!/usr/bin/env python3
"""Prints where the time of a running `tailfold bench --data-dir DIRECTORY` goes.

threads: how long each kind of thread runs and is runnable, where it blocks, and the disk's load.
cpu: the shares of each role's `perf` samples.
stages: when each stage of a proposal interval of 4,096 us ends.
phases: when the nodes and shards end each phase. Start it together with the benchmark.

Needs root, `perf` and `ss`. journal/where-the-time-goes.md has the commands and the results.
"""

import argparse
import json
import math
import os
import re
import subprocess
import tempfile
import time
import urllib.request
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple

INTERVAL_US = 4096
# Smaller TCP segments are heartbeats, reports and acknowledgements.
MIN_PAYLOAD_BYTES = 1500
# The first category with a function in the call stack applies.
CPU_CATEGORIES = {
    "network": r"sys_(sendto|sendmsg|recvfrom)|sock_write_iter|net_rx_action",
    "disk": r"ext4_|blk_|iomap_",
    "page faults": r"exc_page_fault|sys_madvise",
    "polling and scheduling": r"epoll|futex|schedule|eventfd|nanosleep",
    "other kernel": r"ffffffff[0-9a-f]{8}",
}

Node = dict[str, Any]


def print_percentiles(name: str, values: Iterable[float], unit: str = "ms") -> None:
    if ordered := sorted(values):
        p50, p90, p99 = (ordered[math.ceil(len(ordered) * rank / 100) - 1] for rank in (50, 90, 99))
        figures = f"p50 {p50:.2f}, p90 {p90:.2f}, p99 {p99:.2f}, max {ordered[-1]:.2f}"
        print(f"{name}: {figures} {unit}, n={len(ordered)}")


def read_process_fields(pid: int) -> list[str]:
    """Returns the fields of /proc/`pid`/stat that follow the command name."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def list_nodes(directory: Path) -> list[Node]:
    """Waits for the cluster, and returns its nodes and the benchmark's process."""
    deadline = time.monotonic() + 60
    while not (directory / "cluster.json").exists() and time.monotonic() < deadline:
        time.sleep(0.005)
    nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
    parent_pid = read_process_fields(nodes[0]["pid"])[1]
    return [*nodes, {"id": "bench", "role": "bench", "pid": int(parent_pid)}]


def record_events(options: list[str], fields: str, duration_s: float) -> str:
    cpus = ",".join(map(str, os.sched_getaffinity(0)))
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        path = f"{directory}/perf.data"
        command = ["perf", "record", "-BN", "-k", "mono", "-m", "4M", "-C", cpus, "-o", path]
        subprocess.run([*command, *options, "sleep", str(duration_s)], check=True)
        command = ["perf", "script", "--no-inline", "-i", path, "-F", fields]
        return subprocess.check_output(command, text=True, errors="replace")


def measure_threads(nodes: list[Node], duration_s: float) -> None:
    def read_counters() -> list[int]:
        device = os.stat(nodes[0]["data_dir"]).st_dev
        path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        disk = path.read_text().split() if path.exists() else ["0"] * 17
        steal_ticks = Path("/proc/stat").read_text().split()[8]
        return [*(int(disk[index]) for index in (6, 9, 15)), int(steal_ticks)]

    # Keyed by role, thread name, node and thread id. A thread can start or end at any time.
    samples: dict[tuple[str, str, str, str], list[tuple[float, int, int]]] = defaultdict(list)
    wait_channels: dict[tuple[str, str], Counter[str]] = defaultdict(Counter)
    first_counters, started_at = read_counters(), time.monotonic()
    while (elapsed_s := time.monotonic() - started_at) < duration_s:
        for node in nodes:
            with suppress(OSError):
                for task in Path(f"/proc/{node['pid']}/task").iterdir():
                    name = (task / "comm").read_text().strip().rstrip("-0123456789")
                    name = "main" if task.name == str(node["pid"]) else name
                    run_ns, queue_ns, _ = map(int, (task / "schedstat").read_text().split())
                    key = (node["role"], name, node["id"], task.name)
                    samples[key].append((time.monotonic(), run_ns, queue_ns))
                    wait_channels[key[:2]][(task / "wchan").read_text()] += 1
        time.sleep(0.5)
    pairs = zip(first_counters, read_counters(), strict=True)
    sectors, busy_ms, flushes, steal = ((end - start) / elapsed_s for start, end in pairs)
    print(f"disk: {sectors * 512e-6:.0f} MB/s, {busy_ms / 10:.0f}% busy, {flushes:.0f} flushes/s")
    print(f"steal: {steal / os.sysconf('SC_CLK_TCK'):.2f} cores")
    groups: dict[tuple[str, str], list[tuple[float, float, float]]] = defaultdict(list)
    for key, (first, *others) in samples.items():
        if others:
            (start_s, start_run_ns, start_queue_ns), (end_s, run_ns, queue_ns) = first, others[-1]
            times_s = (run_ns - start_run_ns) / 1e9, (queue_ns - start_queue_ns) / 1e9
            is_active = times_s[0] > 0.01 * (end_s - start_s)
            groups[key[0], key[1] if is_active else "idle"].append((end_s - start_s, *times_s))
    span_s = max(wall_s for threads in groups.values() for wall_s, _, _ in threads)
    for group, threads in sorted(groups.items()):
        wall_s, run_s, queue_s = map(sum, zip(*threads, strict=True))
        max_share = max(run / wall for wall, run, _ in threads)
        channels = wait_channels[group]
        print(
            f"{' '.join(group)}: {wall_s / span_s:.1f} threads, {run_s / span_s:.2f} cores,",
            f"running {run_s / wall_s:.1%} (max {max_share:.0%}),",
            f"runnable {queue_s / wall_s:.1%}; wchan",
            *(f"{name}={count / channels.total():.0%}" for name, count in channels.most_common(4)),
        )


def measure_cpu(nodes: list[Node], duration_s: float) -> None:
    roles = {str(node["pid"]): node["role"] for node in nodes}
    counts: dict[str, Counter[str]] = defaultdict(Counter)
    options = ["-e", "cpu-clock", "-F", "997", "-g", "--kernel-callchains"]
    for sample in record_events(options, "pid,ip,sym", duration_s).strip().split("\n\n"):
        if role := roles.get(sample.split()[0]):
            names = (name for name, pattern in CPU_CATEGORIES.items() if re.search(pattern, sample))
            counts[role][next(names, "user space")] += 1
    for role, counter in counts.items():
        shares = (f"{name} {count / counter.total():.0%}" for name, count in counter.most_common())
        print(f"{role}: {counter.total()} samples,", ", ".join(shares))


class Segment(NamedTuple):
    time_us: int
    size_bytes: int
    thread_id: str
    sender: str
    receiver: str
    ports: tuple[str, str]


def trace_cluster(
    nodes: list[Node], duration_s: float
) -> tuple[list[Segment], dict[str, list[tuple[int, int]]]]:
    """Returns the TCP segments, and the start and end of each node's WAL writes."""
    names = {str(node["pid"]): node["id"] for node in nodes}
    sockets = subprocess.check_output(["ss", "-Htnp", "state", "established"], text=True)
    matches = re.findall(r":(\d+) +\S+:(\d+) .*pid=(\d+)", sockets)
    owners = {(port, peer_port): names.get(pid) for port, peer_port, pid in matches}
    options = ["-e", "tcp:tcp_probe", "--filter", "data_len > 0"]
    for event in ("enter", "exit"):
        options += ["-e", f"syscalls:sys_{event}_pwrite64", "--filter", 'comm == "commit"']
    trace = record_events(options, "pid,tid,time,event,trace", duration_s)
    segments, starts_us, writes = [], {}, defaultdict(list)
    for pid, thread_id, time_s, event in re.findall(r"(\d+)/(\d+) +([\d.]+): +(.*)", trace):
        time_us = round(float(time_s) * 1e6)
        if pid not in names:
            continue
        if match := re.search(r"src=\S+:(\d+) dest=\S+:(\d+) .*data_len=(\d+)", event):
            ports = match[2], match[1]
            if (sender := owners.get(ports)) and (receiver := owners.get(ports[::-1])):
                segments.append(Segment(time_us, int(match[3]), thread_id, sender, receiver, ports))
        elif "sys_enter" in event:
            starts_us[thread_id] = time_us
        elif "sys_exit" in event and thread_id in starts_us:
            writes[names[pid]].append((starts_us.pop(thread_id), time_us))
    return segments, {name: sorted(periods) for name, periods in writes.items()}


def measure_stages(nodes: list[Node], duration_s: float) -> None:
    """Segments are encrypted, so each stage is the next matching event after the previous stage."""
    segments, writes = trace_cluster(nodes, duration_s)
    streams: dict[object, list[Segment]] = defaultdict(list)
    dispatches: dict[tuple[str, int], dict[tuple[str, str], Segment]] = defaultdict(dict)
    for segment in segments:
        streams[segment.ports].append(segment)
        if segment.size_bytes >= MIN_PAYLOAD_BYTES and segment.sender.startswith("log"):
            streams[segment.thread_id, segment.receiver.split("-")[0]].append(segment)
            if segment.receiver.startswith("agent"):
                interval = segment.thread_id, segment.time_us // INTERVAL_US
                dispatches[interval].setdefault(segment.ports, segment)

    def find_segment(stream: object, time_us: int) -> Segment:
        return streams[stream][bisect_left(streams[stream], (time_us,))]

    def find_commit(entry: Segment) -> tuple[int, int, int]:
        periods = writes.get(entry.receiver, [])
        start_us, end_us = periods[bisect_left(periods, (entry.time_us,))]
        return start_us, end_us, find_segment(entry.ports[::-1], end_us).time_us

    stages = ["dispatch", "last step", "replication", "WAL start", "WAL end", "ack", "output"]
    rounds: list[list[float]] = []
    steps: dict[int, list[tuple[float, str]]] = defaultdict(list)
    for (thread_id, index), inputs in dispatches.items():
        with suppress(IndexError):
            replies = [find_segment(ports[::-1], sent.time_us) for ports, sent in inputs.items()]
            dispatch_us, step_us = max(inputs.values()).time_us, max(replies).time_us
            first = find_segment((thread_id, "log"), step_us)
            second = first
            while second.receiver == first.receiver:
                second = find_segment((thread_id, "log"), second.time_us + 1)
            commit_us = min(find_commit(first), find_commit(second), key=lambda times: times[2])
            output_us = find_segment((thread_id, "bench"), commit_us[2]).time_us
            times_us = [dispatch_us, step_us, first.time_us, *commit_us, output_us]
            rounds.append(
                [0, *(time_us / 1000 - index * INTERVAL_US / 1000 for time_us in times_us)]
            )
            steps[index] += [((s.time_us - index * INTERVAL_US) / 1000, s.sender) for s in replies]
    rounds.sort(key=lambda times: times[-1])
    for index, stage in enumerate(stages, 1):
        print_percentiles(f"{stage} ends", (times[index] for times in rounds))
        means = (
            sum(times[index] - times[index - 1] for times in selected) / len(selected)
            for selected in (rounds[: len(rounds) * 9 // 10], rounds[len(rounds) * 99 // 100 :])
        )
        print("  mean duration: fastest 90% {:.2f} ms, slowest 1% {:.2f} ms".format(*means))
    for rank in (50, 90, 100):
        ranked = (
            sorted(times)[math.ceil(len(times) * rank / 100) - 1][0] for times in steps.values()
        )
        print_percentiles(f"{rank}% of an interval's agents have answered", ranked)
    last_counts = Counter(max(times)[1] for times in steps.values())
    received_bytes: Counter[str] = Counter()
    for segment in segments:
        received_bytes[segment.receiver] += segment.size_bytes * segment.receiver.startswith(
            "agent"
        )
    for agent, count in last_counts.most_common(4):
        share = received_bytes[agent] / received_bytes.total()
        print(f"{agent}: last in {count / len(steps):.0%} of intervals, {share:.1%} of input bytes")
    for name, periods in sorted(writes.items()):
        print_percentiles(f"{name} WAL write", ((end - start) / 1000 for start, end in periods))


def measure_phases(nodes: list[Node]) -> None:
    """Polls until the benchmark exits. Times count from the start of its process."""
    boot_time = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
    start_ticks = int(read_process_fields(nodes[-1]["pid"])[19])
    started_at = boot_time + start_ticks / os.sysconf("SC_CLK_TCK")
    address = next(node["metrics_address"] for node in nodes if node["role"] == "gateway")
    series: dict[str, dict[str, list[tuple[float, float]]]] = defaultdict(lambda: defaultdict(list))
    with suppress(OSError):
        while True:
            text = urllib.request.urlopen(f"http://{address}/metrics", timeout=30).read().decode()
            time_ms = (time.time() - started_at) * 1000
            for name, shard, value in re.findall(r'_shard_(\w+){shard="(\d+)"} (\S+)', text):
                series[name][shard].append((time_ms, float(value)))
            time.sleep(0.01)

    def list_log_times(role: str, message: str) -> Iterable[float]:
        first_times: dict[str, float] = {}
        for node in (node for node in nodes if node["role"] == role):
            text = Path(node["log_file"]).read_text()
            for stamp, group in re.findall(rf"(?m)^(\S+) .*{message}( group=\d+)?", text):
                time_ms = (datetime.fromisoformat(stamp).timestamp() - started_at) * 1000
                key = group or node["id"]
                first_times[key] = min(time_ms, first_times.get(key, time_ms))
        return first_times.values()

    def list_first_times(name: str, is_final: bool) -> Iterable[float]:
        for points in series[name].values():
            threshold = points[-1][1] if is_final else 1
            yield next(time_ms for time_ms, value in points if value >= threshold)

    print_percentiles("log node listens", list_log_times("log", "log node started"))
    print_percentiles("agent runs", list_log_times("agent", "memory budget"))
    print_percentiles("group has a leader", list_log_times("log", "service_host: leading"))
    print_percentiles("shard's first output", list_first_times("outputs_total", False))
    print_percentiles("shard has all workloads", list_first_times("workloads", True))
    print_percentiles("shard's last input", list_first_times("inputs_total", True))
    print_percentiles("shard's last output", list_first_times("outputs_total", True))
    stalls = [points[len(points) // 4 :] for points in series["stall_seconds"].values()]
    stalls_ms = (1000 * max(stall_s for _, stall_s in points) for points in stalls)
    print_percentiles("shard's longest stall after the first quarter of the run", stalls_ms)
    times_ms = [time_ms for time_ms, _ in series["outputs_total"]["0"]]
    print_percentiles("poll period", map(float.__sub__, times_ms[1:], times_ms))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("measurement", choices=["threads", "cpu", "stages", "phases"])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--duration-s", type=float, default=5)
    arguments = parser.parse_args()
    nodes = list_nodes(arguments.directory)
    if arguments.measurement == "phases":
        measure_phases(nodes)
    else:
        functions = {"threads": measure_threads, "cpu": measure_cpu, "stages": measure_stages}
        functions[arguments.measurement](nodes, arguments.duration_s)


if __name__ == "__main__":
    main()

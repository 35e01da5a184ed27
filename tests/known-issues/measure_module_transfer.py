"""Measures another application's calls while a module is deployed and first used over slow links.

Needs root. Usage: measure_module_transfer.py [MODULE_MIB [LINK_MBIT [SHARD_COUNT]]]
"""

import base64
import os
import sys
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from support.faults import enter_private_namespaces
from support.harness import Result, require, run_check
from support.network import NODE_IDS, BridgedCluster, measure_calls
from support.replay import build_c_guest

GUEST = """
const char weights[] = "%s";
EXPORT(apply) void apply(u32 length, u64 offset, i64 time_us) { emit_record(weights + length, 8); }
"""
MODULE_MIB, LINK_MBIT, SHARD_COUNT = [*sys.argv[1:], *["3", "12", "24"][len(sys.argv) - 1 :]]


def count_sent_bytes(cluster: BridgedCluster) -> int:
    """Return what the log nodes have sent on their links."""
    paths = (Path(f"/proc/{cluster.processes[node_id].pid}/net/dev") for node_id in NODE_IDS[:3])
    lines = (line for path in paths for line in path.read_text().splitlines() if "eth0:" in line)
    return sum(int(line.split()[9]) for line in lines)


def measure_phase(cluster: BridgedCluster, name: str, work: Future) -> str:
    start, start_bytes, durations = time.monotonic(), count_sent_bytes(cluster), []
    while not durations or not work.done():
        durations += measure_calls(cluster, 120, key_count=8)
        time.sleep(0.02)
    work.result()
    sent_mib = (count_sent_bytes(cluster) - start_bytes) / (1 << 20)
    return (
        f"{name}: duration_s={time.monotonic() - start:.1f} sent_mib={sent_mib:.1f} "
        f"max_call_ms={max(durations) * 1000:.0f};"
    )


def measure_deployment(_: bool) -> Result:
    weights = base64.b64encode(os.urandom(int(float(MODULE_MIB) * (768 << 10)))).decode()
    with BridgedCluster("--shards", SHARD_COUNT) as cluster, ThreadPoolExecutor(1) as pool:
        module_path = build_c_guest(cluster.directory, "model", GUEST % weights)
        for node_id in NODE_IDS:
            cluster.set_link_rate(node_id, int(LINK_MBIT))
        require(max(measure_calls(cluster, 60)) < 60, "no output before the deploy")
        options = ["--timeout", "100s"]

        def deploy_module() -> None:
            result = cluster.run_command("deploy", "model", str(module_path), *options)
            require(result.returncode == 0, f"deploy failed: {result.stderr}")

        figures = [
            measure_phase(cluster, "idle", pool.submit(time.sleep, 3)),
            measure_phase(cluster, "deploy", pool.submit(deploy_module)),
            measure_phase(cluster, "first use", pool.submit(measure_calls, cluster, 120, "model")),
        ]
        return True, " ".join(figures)


enter_private_namespaces()
run_check(measure_deployment)

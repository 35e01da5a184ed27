"""Measures the ledger while one of three log nodes is rebuilt, on modeled disks of 125 MB/s.

Needs root and Linux 6.6, whose tmpfs accepts O_DIRECT. Usage: measure_rebuild.py [INPUTS_PER_S]
"""

import json
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from support.faults import enter_private_namespaces
from support.harness import BINARY, Result, poll_until, require, run_check
from support.network import ProcessCluster

RATE = (sys.argv[1:] or ["250000"])[0]
LOSS_AT_S, DURATION_S, LOST_NODE = 28, 55, "log-2"


class LimitedDiskCluster(ProcessCluster):
    def get_command_prefix(self, node_id: str) -> list[str]:
        library = self.directory / "limited_disk.so"
        if not library.exists():
            source = Path(__file__).parent / "support/limited_disk.c"
            subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
        return ["env", f"LD_PRELOAD={library}"] if node_id.startswith("log") else []


def describe_seconds(seconds: list[dict[str, float]]) -> str:
    p50_ms, p99_ms = (sorted(second[name] for second in seconds) for name in ("p50_ms", "p99_ms"))
    middle = len(seconds) // 2
    return f"p50_ms={p50_ms[middle]:.1f} p99_ms={p99_ms[middle]:.0f} worst_p99_ms={p99_ms[-1]:.0f};"


def measure_rebuild(_: bool) -> Result:
    tempfile.tempdir = "/dev/shm"
    with LimitedDiskCluster() as cluster:
        options = (
            f"--json --rate {RATE} --warmup 0s --end-timeout 5s --duration {DURATION_S}s".split()
        )
        command = [BINARY, "bench", "--cluster", cluster.directory / "cluster", *options]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as bench:
            time.sleep(LOSS_AT_S)
            cluster.kill_nodes(LOST_NODE)
            data_directory = cluster.get_node_directory(LOST_NODE) / "data"
            size_mb = sum(path.stat().st_size for path in data_directory.rglob("*segment*")) / 1e6
            shutil.rmtree(data_directory)
            data_directory.mkdir()
            cluster.restart_node(LOST_NODE)
            start = time.monotonic()
            is_rebuilt = poll_until(
                lambda: cluster.run_command("status", "--check", "--nodes-only").returncode == 0,
                DURATION_S - LOSS_AT_S,
                1,
            )
            rebuild_s = time.monotonic() - start
            report = json.load(bench.stdout) if bench.stdout else {}
        require(report["violation_count"] == 0, "the benchmark found a violation")
        timeline = report["timeline"]
        return is_rebuilt, (
            f"before: {describe_seconds(timeline[10 : LOSS_AT_S - 5])} "
            f"rebuild: {describe_seconds(timeline[LOSS_AT_S : LOSS_AT_S + int(rebuild_s)])} "
            f"rebuild_s={rebuild_s:.0f} segment_mb={size_mb:.0f} on_time_share={report['on_time_share']}"
        )


enter_private_namespaces()
run_check(measure_rebuild)

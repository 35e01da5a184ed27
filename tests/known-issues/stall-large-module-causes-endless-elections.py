"""A module below the limit of 8 MiB is installed on links of 100 Mbit/s, and the shards then
keep their leaders.

The module has 7.5 MiB of constants. Nothing fails. Replicating it to 24 shards needs about 10 s
of each link. Needs `unshare`, `nsenter`, `ip` and `tc`. Control: the module has 64 KiB.
"""

import base64
import os
import subprocess
import time
from pathlib import Path

from support.faults import enter_private_namespaces
from support.harness import Result, require, run_check
from support.network import NODE_IDS, BridgedCluster, measure_calls

LINK_RATE_MBIT, MODULE_MIB = 100, 7.5
TIMEOUT_S, MAX_STALL_S = 45, 15
SOURCE = """
__attribute__((import_module("tailfold"), import_name("emit"))) void emit(const void *, int);
const char weights[] = "%s";
__attribute__((export_name("apply"))) void apply(int length, long long offset, long long time) { emit(weights + length, 8); }
"""


def build_module(directory: Path, size_bytes: int) -> Path:
    source, module_path = (
        SOURCE % base64.b64encode(os.urandom(size_bytes * 3 // 4)).decode(),
        directory / "model.wasm",
    )
    subprocess.run(
        [
            "clang",
            "--target=wasm32",
            "-O2",
            "-nostdlib",
            "-Wl,--no-entry",
            "-o",
            module_path,
            "-xc",
            "-",
        ],
        input=source,
        text=True,
        check=True,
    )
    return module_path


def check_deployment(is_control: bool) -> Result:
    with BridgedCluster("--shards", "24") as cluster:
        module_path = build_module(
            cluster.directory, 64 << 10 if is_control else int(MODULE_MIB * 2**20)
        )
        for node_id in NODE_IDS:
            cluster.set_link_rate(node_id, LINK_RATE_MBIT)
        time.sleep(4)
        require(max(measure_calls(cluster, 20)) < 15, "calls stalled before the deployment")
        start, max_stall_s, pending_count = time.monotonic(), 0.0, 48
        exit_status = cluster.run_command("deploy", "model", module_path).returncode
        while pending_count and time.monotonic() < start + TIMEOUT_S:
            last_stall_s = max(measure_calls(cluster, 20))
            max_stall_s = max(max_stall_s, last_stall_s)
            pending_count = sum(stall_s >= 8 for stall_s in measure_calls(cluster, 8, "model"))
        elapsed_s = time.monotonic() - start
        suspicion_count = sum(
            (cluster.get_node_directory(node_id) / "node.log")
            .read_text()
            .count("suspecting the leader")
            for node_id in NODE_IDS
        )
    return pending_count == 0 and max_stall_s <= MAX_STALL_S, (
        f"deploy exited {exit_status}; after {elapsed_s:.0f} s, {pending_count} of 48 workloads of the new application had no output; "
        f"suspicion_count={suspicion_count}; another application: max_stall_s={max_stall_s:.1f}, last_stall_s={last_stall_s:.1f}"
    )


enter_private_namespaces()
run_check(check_deployment, attempt_count=2)

"""Another application's calls return within 15 s while a module of 1 MiB is deployed over links of
12 Mbit/s, on which 96 shards need over 40 s. Control: the module has 4 KiB."""

import base64
import os
import subprocess
import time

from support.faults import enter_private_namespaces
from support.harness import BINARY, Result, require, run_check
from support.network import NODE_IDS, BridgedCluster, measure_calls
from support.replay import build_c_guest

MAX_STALL_S = 15
GUEST = """
const char weights[] = "%s";
EXPORT(apply) void apply(u32 length, u64 offset, i64 time_us) { emit_record(weights + length, 8); }
"""


def check_deployment(is_control: bool) -> Result:
    weights = base64.b64encode(os.urandom(3 << 10 if is_control else 768 << 10)).decode()
    with BridgedCluster("--shards", "96", "--lanes", "1") as cluster:
        module_path = build_c_guest(cluster.directory, "model", GUEST % weights)
        for node_id in NODE_IDS:
            cluster.set_link_rate(node_id, 12)
        require(max(measure_calls(cluster, 60)) < 60, "no output before the deploy")
        options = ["--timeout", "240s", "--cluster", str(cluster.directory / "cluster")]
        deployment = subprocess.Popen([BINARY, "deploy", "model", module_path, *options])
        max_stall_s = 0.0
        try:
            while max_stall_s <= MAX_STALL_S and deployment.poll() is None:
                max_stall_s = max(max_stall_s, *measure_calls(cluster, 17))
                time.sleep(0.2)
        finally:
            deployment.kill()
            exit_status = deployment.wait()
        require(max_stall_s > MAX_STALL_S or exit_status == 0, f"deploy exited {exit_status}")
        return max_stall_s <= MAX_STALL_S, f"max_stall_s={max_stall_s:.1f}"


enter_private_namespaces()
run_check(check_deployment)

"""Measures another application's calls during a burst of large values on slow links.

Needs root. Usage: measure_burst.py records|messages|outputs [LINK_MBIT [COUNT [SIZE_BYTES]]]
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from support.faults import enter_private_namespaces
from support.harness import Result, require, run_check
from support.network import NODE_IDS, BridgedCluster, measure_calls
from support.replay import build_c_guest

# The input "m KEY" sends SIZE_BYTES random bytes to the workload KEY, and "o KEY" emits them.
# The state stays empty, so that no snapshot adds to the burst.
GUEST = """
static u8 input[SIZE_BYTES];
static u64 data[SIZE_BYTES / 8];
EXPORT(apply) void apply(u32 length, u64 offset, i64 time_us) {
  read_argument(input);
  u64 state = time_us + input[length - 1] * 7919 + input[length - 2] * 104729 + input[length - 3];
  for (u32 index = 0; index < SIZE_BYTES / 8; index++) {
    state = state * 6364136223846793005 + 1442695040888963407;
    data[index] = state ^ state >> 32;
  }
  u8 kind = length == SIZE_BYTES ? 0 : input[0];
  if (kind == 'o') emit_record(data, SIZE_BYTES);
  if (kind == 'm') send_message("burst", 5, input + 2, length - 2, data, SIZE_BYTES);
  emit_number(length);
  __builtin_memset(input, 0, SIZE_BYTES);
  __builtin_memset(data, 0, SIZE_BYTES);
}
"""
KIND, LINK_MBIT, COUNT, SIZE_BYTES = [*sys.argv[1:], *["50", "150", "200000"][len(sys.argv) - 2 :]]
MAX_CALL_S, TIMEOUT_S = 1.0, 60


def send_value(cluster: BridgedCluster, index: int) -> None:
    """Return once the workload that receives value `index` has its output."""
    key = f"receiver-{index}"
    body = os.urandom(int(SIZE_BYTES)) if KIND == "records" else f"{KIND[0]} {key}".encode()
    path = f"/v1/apps/burst/workloads/{f'sender-{index}' if KIND == 'messages' else key}/inputs"
    deadline, headers = time.monotonic() + TIMEOUT_S, {"Idempotency-Key": key}
    while cluster.request("POST", path, body, headers, TIMEOUT_S)[0] != 200:
        require(time.monotonic() < deadline, f"the append for {key} timed out")
        time.sleep(0.2)
    path = f"/v1/apps/burst/workloads/{key}/outputs?from={int(KIND == 'outputs')}"
    while b'"input_offset"' not in cluster.request("GET", path, timeout_s=TIMEOUT_S)[1]:
        require(time.monotonic() < deadline, f"{key} has no output")
        time.sleep(0.5)


def measure_burst(_: bool) -> Result:
    with BridgedCluster("--shards", "24") as cluster, ThreadPoolExecutor(int(COUNT)) as pool:
        module = build_c_guest(cluster.directory, "burst", GUEST, f"-DSIZE_BYTES={SIZE_BYTES}")
        cluster.read_command_output("deploy", "burst", module, "--send-to", "burst")
        require(max(measure_calls(cluster, 60, "burst")) < 60, "no output before the burst")
        for node_id in NODE_IDS:
            cluster.set_link_rate(node_id, int(LINK_MBIT))
        require(max(measure_calls(cluster, 60)) < 60, "no output before the burst")
        time.sleep(3)
        start, durations = time.monotonic(), []
        values = [pool.submit(send_value, cluster, index) for index in range(int(COUNT))]
        while not all(value.done() for value in values):
            durations.append(max(measure_calls(cluster, TIMEOUT_S, key_count=8)))
            time.sleep(0.02)
        for value in values:
            value.result()
        paths = [cluster.get_node_directory(node_id) / "node.log" for node_id in NODE_IDS[:3]]
        suspicion_count = sum(path.read_text().count("suspecting the leader") for path in paths)
        return max(durations) <= MAX_CALL_S, (
            f"duration_s={time.monotonic() - start:.1f} max_call_ms={max(durations) * 1000:.0f} "
            f"median_round_ms={sorted(durations)[len(durations) // 2] * 1000:.0f} "
            f"suspicion_count={suspicion_count}"
        )


enter_private_namespaces()
run_check(measure_burst)

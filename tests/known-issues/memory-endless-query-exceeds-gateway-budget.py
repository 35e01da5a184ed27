"""A gateway stays within 1.25 times its 512 MiB budget while it answers one `states` request for
24 workloads of 128 KiB whose `query` has a loop that never advances its index, and therefore
emits until the output limit. Control: the loop advances."""

import json
import time

from support.harness import Cluster, Result, is_running, make_keys, run_check
from support.replay import (
    add_node_settings,
    build_c_guest,
    format_time,
    read_memory_mib,
    wait_for_inputs,
)

BUDGET_MIB = 512
GUEST = r"""
static u32 payment_count;
EXPORT(apply) void apply(u32 length, u64 offset, i64 timestamp_us) { payment_count++; }
EXPORT(query) void query(u32 length) {
  static const char payment[] = "{\"status\":\"authorized\",\"currency\":\"EUR\",\"amount\":100},";
  emit_record("[", 1);
  for (u32 index = 0; index < payment_count; index += STEP) emit_record(payment, sizeof payment - 1);
  emit_record("null]", 5);
}
"""


def check_query_memory(is_control: bool) -> Result:
    with Cluster("--shards 1 --lanes 1") as cluster:
        add_node_settings(
            cluster, {"gateway": f"[tuning.memory]\nbudget_bytes = {BUDGET_MIB << 20}"}
        )
        cluster.deploy_module(
            "ledger",
            build_c_guest(
                cluster.directory, "ledger", GUEST, f"-DSTEP={int(is_control)}"
            ).read_bytes(),
        )
        keys = make_keys(24)
        cluster.append_lines("ledger", [{"key": key, "text": "1"} for key in keys])
        wait_for_inputs(cluster, "ledger", keys, 1, 30)
        selected_time = format_time(int(time.time() * 1e6))
        time.sleep(1)
        status, body = cluster.request(
            "GET", f"/v1/apps/ledger/states?time={selected_time}", timeout_s=120
        )
        if not is_running(pid := cluster.nodes["gateway-0"]["pid"]):
            return False, "the gateway exited"
        state_count, peak_mib = (
            sum("state" in json.loads(line) for line in body.splitlines()),
            read_memory_mib(pid),
        )
        return peak_mib <= 1.25 * BUDGET_MIB, (
            f"status={status}, state_count={state_count}; "
            f"gateway budget_mib={BUDGET_MIB}, peak_mib={peak_mib}"
        )


run_check(check_query_memory, attempt_count=3)

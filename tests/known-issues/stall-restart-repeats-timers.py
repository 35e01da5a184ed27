"""After every agent is killed and restarted, its output resumes within 15 s, also while it fires
a long series of timers with one deadline. 480,000 timers take about 0.5 ms each, and the agents
are killed after 90,000 of their outputs. Control: they are killed after 4,000."""

import time
from typing import Any

from support.harness import Cluster, Result, list_node_ids, poll_until, require, run_check
from support.replay import build_c_guest, fetch_json

TIMERS_PER_INPUT, TIMER_COUNT = 16_000, 480_000
GUEST = r"""
static u64 next_timer_id, interest;
static void settle_account(void) {
  for (u32 step = 0; step < 200000; step++) interest = (interest ^ interest >> 29) * 6364136223846793005ull + 1;
  emit_number(interest);
}
/* The input is "TIMER_COUNT DEADLINE_US", or "0" to settle one account. */
EXPORT(apply) void apply(u32 length, u64 offset, i64 timestamp_us) {
  char text[64]; const char *cursor = text; read_argument(text);
  u64 timer_count = parse_number(&cursor, text + length), deadline_us = parse_number(&cursor, text + length);
  if (!timer_count) settle_account();
  while (timer_count--) set_timer(next_timer_id++, deadline_us);
}
EXPORT(handle_timer) void handle_timer(u64 timer_id, u64 offset, i64 timestamp_us) { settle_account(); }
"""


def check_takeover(is_control: bool) -> Result:
    with Cluster("--shards 1 --lanes 1 --agents 1") as cluster:

        def describe_workload() -> Any:
            return fetch_json(cluster, "/v1/apps/billing/workloads/merchant")

        cluster.deploy_module(
            "billing", build_c_guest(cluster.directory, "billing", GUEST).read_bytes()
        )
        deadline_us = int((time.time() + 10) * 1e6)
        record = {"key": "merchant", "text": f"{TIMERS_PER_INPUT} {deadline_us}"}
        cluster.append_lines("billing", [record] * (TIMER_COUNT // TIMERS_PER_INPUT))
        require(time.time() * 1e6 < deadline_us, "the deadline passed before every timer was set")
        kill_count = 4000 if is_control else 90_000
        require(
            poll_until(lambda: describe_workload()["output_tail"] > kill_count, 400, 0.2),
            "the timers did not fire",
        )
        agent_ids = list_node_ids(cluster, "agent")
        cluster.kill_nodes(*agent_ids)
        for node_id in agent_ids:
            cluster.restart_node(node_id)
        start = time.monotonic()
        time.sleep(1)
        output_count = describe_workload()["output_tail"]
        require(output_count < TIMER_COUNT, "the work ended before the kill")
        poll_until(lambda: describe_workload()["output_tail"] > output_count, 17, 0.1)
        stall_s = time.monotonic() - start
        return stall_s <= 15, f"output_count={output_count}, stall_s={stall_s:.1f}"


run_check(check_takeover, attempt_count=2)

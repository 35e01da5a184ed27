"""Dismissed faults leave `open_fault_count`, and a later `redrive` does not report them as past
the audit horizon.

100 consecutive inputs trap. A timer then traps before an input that pauses at its gas limit, so
that one fault must stay open. The operator dismisses the faults, raises the limit and redrives.
No fault is injected, and the horizon is 400 days. In the control, one accepted input separates
the timer's fault from the others.
"""

import json

from support.harness import Cluster, Result, require, run_check, wait_until

FAULT_COUNT = 100
# The input's length selects the action: 1 sets a timer for 1 us later, 2 traps, 3 loops, and 4 does nothing.
GUEST = """(module
  (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
  (memory (export "memory") 1)
  (func (export "apply") (param $length i32) (param $offset i64) (param $timestamp_us i64) (local $index i32)
    (if (i32.eq (local.get $length) (i32.const 1))
      (then (call $set_timer (i64.const 7) (i64.add (local.get $timestamp_us) (i64.const 1)))))
    (if (i32.eq (local.get $length) (i32.const 2)) (then unreachable))
    (if (i32.eq (local.get $length) (i32.const 3))
      (then (loop $next (br_if $next (i32.lt_u (local.tee $index (i32.add (local.get $index) (i32.const 1))) (i32.const 1000000)))))))
  (func (export "handle_timer") (param i64 i64 i64) unreachable))"""


def request_lines(
    cluster: Cluster, method: str, suffix: str, body: bytes | None = None
) -> list[dict]:
    status, response = cluster.request(method, f"/v1/apps/ledger{suffix}", body, timeout_s=30)
    require(status // 100 == 2, f"{method} {suffix} returned {status}: {response[:150]!r}")
    return [json.loads(line) for line in response.splitlines() if line.strip()]


def check_fault_counts(is_control: bool) -> Result:
    with Cluster("--shards 2") as cluster:

        def describe_workload() -> dict:
            return request_lines(cluster, "GET", "/workloads/merchant")[0]

        request_lines(cluster, "PUT", "?gas_per_input=1000000", GUEST.encode())
        # A pause lets the inputs that precede the timer share one timestamp, and gives the last input a later one.
        request_lines(cluster, "POST", "/pause")
        lengths = [1] + [2] * FAULT_COUNT + [4] * is_control
        for batch in (lengths, [3]):
            cluster.append_lines(
                "ledger", [{"key": "merchant", "text": "x" * length} for length in batch]
            )
        request_lines(cluster, "POST", "/resume")
        wait_until(
            lambda: (describe_workload()["pause"] or {}).get("cause") == "limit",
            20,
            "a pause at the gas limit",
        )
        dismissal = request_lines(cluster, "DELETE", "/rejections")[0]
        require(dismissal["input_count"] >= FAULT_COUNT, f"the dismissal returned {dismissal}")
        listed_count = len(request_lines(cluster, "GET", "/rejections"))
        open_count = next(
            app["health"]["open_fault_count"]
            for app in cluster.get_status()["applications"]
            if app["name"] == "ledger"
        )
        request_lines(cluster, "PUT", "?gas_per_input=1000000000", GUEST.encode())
        wait_until(
            lambda: describe_workload()["next_input_offset"] > len(lengths),
            20,
            "the paused input to be processed",
        )
        expired_count = request_lines(cluster, "POST", "/redrive")[0]["expired_count"]
    return (open_count, expired_count) == (
        listed_count,
        0,
    ), f"listed_count={listed_count} open_fault_count={open_count} expired_count={expired_count}"


run_check(check_fault_counts)

"""A repeating timer fires for every period that a restore has missed, also in a workload that
receives a resent input during the pause. Control: nothing is resent."""

import base64
import json
import struct
import tempfile
import time
from itertools import pairwise

from support.backup import NodeCluster
from support.harness import Result, require, run_check

PERIOD_US = 1_000_000
# Input 0 starts a timer that emits its timestamp, and sets itself again one period after that.
MODULE = f"""(module
  (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (memory (export "memory") 1)
  (func $set_next (param $time_us i64) (call $set_timer (i64.const 1) (i64.add (local.get $time_us) (i64.const {PERIOD_US}))))
  (func (export "apply") (param i32) (param $offset i64) (param $time_us i64)
    (if (i64.eqz (local.get $offset)) (then (call $set_next (local.get $time_us)))))
  (func (export "handle_timer") (param i64 i64) (param $time_us i64)
    (i64.store (i32.const 0) (local.get $time_us))
    (call $emit (i32.const 0) (i32.const 8))
    (call $set_next (local.get $time_us))))"""


def check_repeating_timer(is_control: bool) -> Result:
    with tempfile.TemporaryDirectory() as archive:
        with NodeCluster(f"--archive-url file://{archive} --shards 2") as source:
            source.run_init()
            source.start_nodes()
            source.deploy_module("interest", MODULE)
            source.append_records("interest", [("account", b"open")])
            time.sleep(3)
            source.read_command_output("backup", "wait")
        time.sleep(8)
        with NodeCluster(f"--restore-from file://{archive}") as restored:
            restored.run_init()
            restored.start_nodes()
            if not is_control:
                restored.append_records("interest", [("account", b"payment")])
            restored.read_command_output("resume", "--all")
            time.sleep(8)
            _, body = restored.request("GET", "/v1/apps/interest/workloads/account/outputs?from=0")
    times_us = [
        struct.unpack("<q", base64.b64decode(json.loads(line)["data"]))[0]
        for line in body.splitlines()
    ]
    require(len(times_us) >= 4, f"the timer fired only {len(times_us)} times")
    expected_count = (times_us[-1] - times_us[0]) // PERIOD_US + 1
    max_gap_s = max(later - earlier for earlier, later in pairwise(times_us)) / 1e6
    return (
        len(times_us) >= expected_count,
        f"firing_count={len(times_us)} of {expected_count}, max_gap_s={max_gap_s:.1f}",
    )


run_check(check_repeating_timer)

"""After `resume --all`, an overdue timer fires within 30 s, also while a workload of its application passes one message
around without end. Control: that workload receives no input."""

import tempfile

from support.backup import NodeCluster
from support.harness import Result, poll_until, run_check

# An input of one byte is passed on, and any other sets a timer.
EXPIRY = """(module
  (import "tailfold" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
  (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (memory (export "memory") 1) (data (i32.const 0) "expiredexpirychain")
  (func (export "apply") (param $size i32) (param i64) (param $time_us i64)
    (if (i32.eq (local.get $size) (i32.const 1))
      (then (call $send (i32.const 7) (i32.const 6) (i32.const 13) (i32.const 5) (i32.const 0) (i32.const 1)))
      (else (call $set_timer (i64.const 1) (i64.add (local.get $time_us) (i64.const 5000000))))))
  (func (export "handle_timer") (param i64 i64 i64) (call $emit (i32.const 0) (i32.const 7))))"""


def check_drain(is_control: bool) -> Result:
    with tempfile.TemporaryDirectory() as archive:
        with NodeCluster(f"--archive-url file://{archive} --shards 2") as source:
            source.run_init()
            source.start_nodes()
            source.deploy_module("expiry", EXPIRY)
            source.read_command_output("backup", "wait")
            source.append_records("expiry", [("shop", b"authorize")])
            if not is_control:
                source.append_records("expiry", [("chain", b"m")])
            source.read_command_output("backup", "wait")
        with NodeCluster(f"--restore-from file://{archive}") as restored:
            restored.run_init()
            restored.start_nodes()
            exit_code = restored.run_command("resume", "--all").returncode
            has_fired = poll_until(
                lambda: "expired" in restored.read_command_output("read", "expiry", "shop"), 15, 0.5
            )
            return has_fired, f"has_fired={has_fired}; resume --all exits {exit_code}"


run_check(check_drain)

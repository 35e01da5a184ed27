"""A rejected message can be redriven for as long as its fault is open, also after the audit
horizon of 8 s. Control: the redrive is inside the horizon."""

import time

from support.backup import NodeCluster
from support.harness import Result, run_check, wait_until

# Sends the byte 254, at which probe.wat traps, to the workload "shop" of probe.
SENDER = """(module
  (import "tailfold" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
  (memory (export "memory") 1) (data (i32.const 0) "probeshop\\fe")
  (func (export "apply") (param i32 i64 i64)
    (call $send (i32.const 0) (i32.const 5) (i32.const 5) (i32.const 4) (i32.const 9) (i32.const 1))))"""


def check_late_redrive(is_control: bool) -> Result:
    with NodeCluster("--shards 2 --audit-horizon 8s") as cluster:
        cluster.create_with_probe()
        cluster.deploy_module("sender?send_to=probe", SENDER)
        cluster.append_records("sender", [("buyer", b"pay")])
        wait_until(
            lambda: "shop" in cluster.run_command("rejections", "probe").stdout,
            30,
            "the rejection of the message",
        )
        time.sleep(0 if is_control else 16)
        result = cluster.run_command("redrive", "probe")
        input_count = cluster.count_inputs(["shop"])
        return (
            input_count == 2,
            f"redriven_count={input_count - 1} of 1: {(result.stdout + result.stderr)[-200:]}",
        )


run_check(check_late_redrive)

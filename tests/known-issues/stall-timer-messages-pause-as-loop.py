"""Only a multiplying loop pauses with `message_loop`. The chains orders -> merchant -> fees and
orders -> partner -> fees have no cycle, and each message causes exactly one. `merchant` sends it
from a timer 0.5 s later, `partner` sends it at once, and `fees` is slower than a burst of 20 s.
In the control, `merchant` also sends it at once."""

import time

from support.harness import Cluster, run_check
from support.message_chain import build_module, request_lines


def check_chain(is_control):
    with Cluster("--shards 1") as cluster:
        module = build_module(cluster.directory, 1)
        cluster.read_command_output("deploy", "fees", module)
        for app in ("merchant", "partner"):
            cluster.read_command_output("deploy", app, module, "--send-to", "fees")
        cluster.read_command_output("deploy", "orders", module, "--send-to", "merchant,partner")
        batch = [{"key": "shop", "text": "of" if is_control else "od"}] * 24 + [
            {"key": "web", "text": "pf"}
        ] * 48
        start, order_count = time.monotonic(), 0
        while time.monotonic() < start + 20:
            cluster.append_lines("orders", batch)
            order_count += len(batch)
            time.sleep(max(0, start + order_count / 5000 - time.monotonic()))
        time.sleep(3)
        workloads = [
            request_lines(cluster, "GET", f"/v1/apps/merchant/workloads/k{index}")[0]
            for index in range(12)
        ]
        paused = [workload for workload in workloads if "message_loop" in str(workload)]
        if paused:
            print(
                cluster.run_command("status", "merchant", f"k{workloads.index(paused[0])}").stdout
            )
        return not paused, f"paused_count={len(paused)} of 12 workloads, order_count={order_count}"


run_check(check_chain, attempt_count=3)

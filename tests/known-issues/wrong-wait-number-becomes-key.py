"""`append --file FILE --wait 30` saves each line in the workload that it names, or is refused.
Control: `--wait 30s`."""

import json

from support.clients import ECHO_MODULE
from support.harness import Cluster, Result, run_check


def check_wait_value(is_control: bool) -> Result:
    with Cluster("--shards 2 --lanes 1 --agents 1") as cluster:
        cluster.deploy_module("echo", ECHO_MODULE)
        path = cluster.directory / "payments.jsonl"
        path.write_text(
            "".join(
                json.dumps({"key": key, "text": "payment", "idempotency_key": "p1"}) + "\n"
                for key in ("4711", "4712")
            )
        )
        result = cluster.run_command(
            "append", "echo", "--file", path, "--wait", "30s" if is_control else "30"
        )
        counts = {
            key: len(cluster.read_command_output("read", "echo", key, "--inputs").splitlines())
            for key in ("4711", "4712", "30")
        }
        return counts[
            "30"
        ] == 0, f"exit={result.returncode} stderr={result.stderr!r} input_counts={counts}"


run_check(check_wait_value)

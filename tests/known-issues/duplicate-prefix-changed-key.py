"""A second `append --key-field --idempotency-prefix` run stops at a changed line and saves no
payment again, also if the changed field is the workload key. Here the merchant id of line 2 is
corrected. Control: its amount is corrected."""

import json

from support.clients import ECHO_MODULE
from support.harness import Cluster, Result, require, run_check


def check_changed_key(is_control: bool) -> Result:
    with Cluster("--shards 2 --lanes 1 --agents 1") as cluster:
        cluster.deploy_module("echo", ECHO_MODULE)
        input_path = cluster.directory / "payments.jsonl"
        merchants = ["4711", "4721", "4713", "4711", "4713"]
        payments = [
            {"merchant": merchant, "payment_id": index, "amount": 2500}
            for index, merchant in enumerate(merchants, 1)
        ]
        results = []
        for change in {}, {"amount": 250} if is_control else {"merchant": "4712"}:
            payments[1] |= change
            input_path.write_text("".join(json.dumps(payment) + "\n" for payment in payments))
            results.append(
                cluster.run_command(
                    "append",
                    "echo",
                    "--file",
                    input_path,
                    "--key-field",
                    "merchant",
                    "--idempotency-prefix",
                    "import-1",
                )
            )
        require(results[0].returncode == 0, f"the first run failed: {results[0].stderr}")
        inputs = "".join(
            cluster.read_command_output("read", "echo", key, "--inputs")
            for key in {*merchants, "4712"}
        )
        copy_count, result = inputs.count('"payment_id": 2'), results[1]
        return (
            copy_count == 1 and result.returncode == 1,
            f"payment 2 is saved {copy_count} times; the second run exited {result.returncode}: {(result.stdout + result.stderr)[:90]}",
        )


run_check(check_changed_key)

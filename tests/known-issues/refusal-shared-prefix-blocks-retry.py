"""Two files for different workloads share an --idempotency-prefix. The import of the second is
killed, and then repeated unchanged, which must complete it. Control: each file has its own
prefix."""

import json
import subprocess
import time

from support.clients import ECHO_MODULE
from support.harness import BINARY, Cluster, require, run_check, wait_until

LINE_COUNT = 400_000


def check_retry(is_control):
    with Cluster("--shards 2 --lanes 1 --agents 1") as cluster:
        cluster.deploy_module("echo", ECHO_MODULE)

        def build_arguments(name, line_count):
            path = cluster.directory / name
            path.write_text(
                "".join(
                    json.dumps({"m": f"{name}-{index % 2}", "id": index, "pad": "x" * 100}) + "\n"
                    for index in range(line_count)
                )
            )
            return [
                "append",
                "echo",
                "--file",
                path,
                "--key-field",
                "m",
                "--idempotency-prefix",
                name if is_control else "2027-01-09",
            ]

        def count_inputs():
            responses = [
                cluster.request("GET", f"/v1/apps/echo/workloads/us-{index}") for index in range(2)
            ]
            return sum(
                json.loads(body)["input_tail"] for status, body in responses if status == 200
            )

        cluster.read_command_output(*build_arguments("eu", 4))
        arguments = build_arguments("us", LINE_COUNT)
        process = subprocess.Popen(
            [BINARY, *arguments, "--cluster", cluster.directory / "cluster"],
            stdout=subprocess.DEVNULL,
        )
        wait_until(count_inputs, 100, "the first saved record")
        process.kill()
        process.wait()
        time.sleep(2)
        require(count_inputs() < LINE_COUNT, "the import ended before the kill")
        result = cluster.run_command(*arguments)
        return (
            count_inputs() == LINE_COUNT,
            f"{count_inputs()} of {LINE_COUNT} saved; the retry exits {result.returncode}: {result.stderr}",
        )


run_check(check_retry)

"""`append --file` fails if its checked file becomes shorter while it is sent, as after
`copytruncate` or a new export to the same path. Control: the file is replaced by a rename."""

import json
import subprocess

from support.clients import ECHO_MODULE, get_input_tail
from support.harness import BINARY, Cluster, Result, run_check, wait_until


def check_truncation(is_control: bool) -> Result:
    with Cluster("--shards 1 --lanes 1 --agents 1") as cluster:
        cluster.deploy_module("echo", ECHO_MODULE)
        cluster.read_command_output("pause", "echo")
        path, line_count = cluster.directory / "payments.csv", 100_000
        path.write_text("".join(f"{index:08},{'x' * 985},2500\n" for index in range(line_count)))
        process = subprocess.Popen(
            [
                BINARY,
                "append",
                "echo",
                "m",
                "--file",
                path,
                "--cluster",
                cluster.directory / "cluster",
            ],
            stdout=subprocess.PIPE,
            text=True,
        )
        wait_until(
            lambda: (
                b'"input_tail":' in (body := cluster.request("GET", "/v1/apps/echo/workloads/m")[1])
                and json.loads(body)["input_tail"]
            ),
            20,
            "an input",
        )
        if is_control:
            path.unlink()
        path.write_text("")
        output = process.communicate()[0]
        tail = get_input_tail(cluster, "echo", "m")
        last_bytes = (
            len(
                cluster.read_command_output(
                    "read", "echo", "m", "--inputs", "--from", str(tail - 1)
                )
            )
            - 1
        )
        return (
            process.returncode != 0 or tail == line_count,
            f"exit={process.returncode} {output} line_count={line_count}; the last record has {last_bytes} of 999 bytes",
        )


run_check(check_truncation, attempt_count=5)

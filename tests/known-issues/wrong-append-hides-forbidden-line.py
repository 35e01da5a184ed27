"""`append --file` with one line outside the token's key prefix saves nothing, and names that
line. Control: that line is malformed instead."""

import json
import re
import time

from support.clients import ECHO_MODULE
from support.harness import Cluster, Result, run_check


def check_forbidden_line(is_control: bool) -> Result:
    with Cluster("--shards 4 --lanes 1 --agents 1") as cluster:
        cluster.deploy_module("echo", ECHO_MODULE)
        output = cluster.read_command_output(
            "token",
            "create",
            "eu",
            "--role",
            "producer",
            "--app",
            "echo",
            "--key-prefix",
            "eu-",
            "--json",
        )
        token_path, path = cluster.directory / "token", cluster.directory / "payments.jsonl"
        token_path.write_text(json.loads(output)["token"])
        lines = [
            json.dumps({"key": f"eu-{index % 50}", "text": str(index)}) for index in range(100_000)
        ]
        lines[60_000] = "malformed" if is_control else json.dumps({"key": "us-1", "text": "x"})
        path.write_text("\n".join(lines))
        time.sleep(1)
        errors = [
            cluster.run_command("append", "echo", "--file", path, "--token-file", token_path).stderr
            for _ in range(3)
        ]
        reports = [
            re.findall(r"\(saved_count=\d+|line \d+|permission denied|unavailable", error)
            for error in errors
        ]
        return all("nothing is saved" in error and "line 60001" in error for error in errors), str(
            reports
        )


run_check(check_forbidden_line)

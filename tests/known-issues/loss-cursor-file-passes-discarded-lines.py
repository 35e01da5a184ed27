"""`subscribe --cursor-file` does not pass outputs that its reader never processed. The reader takes
all lines from the pipe, and keeps the first. Control: it keeps all."""

import subprocess

from support.clients import ECHO_MODULE
from support.harness import BINARY, Cluster, Result, run_check


def check_cursor_file(is_control: bool) -> Result:
    with Cluster("--shards 1 --lanes 1 --agents 1") as cluster:
        cluster.deploy_module("echo", ECHO_MODULE)
        cluster.append_lines("echo", [{"key": "m", "text": str(index)} for index in range(100)])
        cluster.read_command_output("query", "echo", "m")
        command = [BINARY, "subscribe", "echo", "--no-follow"]
        command += ["--cursor-file", cluster.directory / "cursor"]
        command += ["--cluster", cluster.directory / "cluster"]
        reader = ["sh", "-c", '"$@" | cat' if is_control else '"$@" | cat | head -1', "sh"]
        lines = subprocess.check_output(reader + command).splitlines()
        lines += subprocess.check_output(command).splitlines()
        return len(set(lines)) == 100, f"two runs delivered {len(set(lines))} of 100 outputs"


run_check(check_cursor_file, attempt_count=5)

"""`subscribe --cursor-file` must not pass outputs that its reader never took. The reader is a
Node.js parent, whose stdio 'pipe' is a socket pair; it runs `head -1` on that stream. Control:
an operating system pipe."""

import subprocess

from support.clients import ECHO_MODULE
from support.harness import BINARY, Cluster, run_check

SCRIPT = """const {spawn} = require('child_process'); const [command, ...options] = process.argv.slice(1);
const writer = spawn(command, options, {stdio: ['ignore', 'pipe', 'inherit']});
spawn('head', ['-1'], {stdio: [writer.stdout, 'inherit', 'inherit']}).on('exit', () => writer.stdout.destroy());"""


def check_cursor_file(is_control):
    with Cluster("--shards 1 --lanes 1 --agents 1") as cluster:
        cluster.deploy_module("echo", ECHO_MODULE)
        cluster.append_lines("echo", [{"key": "m", "text": str(index)} for index in range(100)])
        cluster.read_command_output("query", "echo", "m")
        command = [
            BINARY,
            "subscribe",
            "echo",
            "--no-follow",
            "--cursor-file",
            cluster.directory / "cursor",
            "--cluster",
            cluster.directory / "cluster",
        ]
        wrapper = ["sh", "-c", '"$@" | head -1', "sh"] if is_control else ["node", "-e", SCRIPT]
        lines = (
            subprocess.check_output(wrapper + command).splitlines()
            + subprocess.check_output(command).splitlines()
        )
        return len(set(lines)) == 100, f"two runs delivered {len(set(lines))} of 100 outputs"


run_check(check_cursor_file, attempt_count=5)

"""`tailfold read --follow` that has printed an output which a rewind removed fails with an
error. Its stdout is full during the rewind. Control: its stdout is read at once."""

import subprocess
import threading
import time

from support.clients import ECHO_MODULE
from support.harness import BINARY, Cluster, Result, poll_until, require, run_check, wait_until
from tailfold import Client, Record


def check_follow_after_rewind(is_control: bool) -> Result:
    with Cluster("--shards 1 --lanes 1 --agents 1") as cluster:

        def call_workload(payload: bytes) -> None:
            require(
                client.call("echo", "4711", payload).outputs,
                f"the call with {payload!r} has no outputs",
            )

        def collect_lines() -> None:
            for line in follower.stdout:
                lines.append(line.strip())

        cluster.deploy_module("echo", ECHO_MODULE)
        client, lines = Client(f"http://{cluster.address}", cluster.token), []
        client.append_many("echo", [Record("4711", b"x" * 2000)] * 100)
        time.sleep(2)
        cluster.kill_nodes("log-2")
        call_workload(b"removed")
        follower = subprocess.Popen(
            [
                BINARY,
                "read",
                "echo",
                "4711",
                "--follow",
                "--cluster",
                cluster.directory / "cluster",
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        try:
            reader = threading.Thread(target=collect_lines, daemon=True)
            if is_control:
                reader.start()
            time.sleep(4)
            cluster.kill_nodes("log-0", "log-1")
            cluster.restart_node("log-2")
            wait_until(
                lambda: (
                    cluster.run_command(
                        "node", "force-sole-voter", "log-2", "--accept-data-loss"
                    ).returncode
                    == 0
                ),
                40,
                "the override",
            )
            call_workload(b"new-1")
            call_workload(b"new-2")
            if not is_control:
                reader.start()
            poll_until(lambda: follower.poll() is not None, 10)
            return (
                "removed" not in lines or follower.poll() == 1,
                f"exit_status={follower.poll()} last_lines={[line[:70] for line in lines[100:103]]}; the log ends with new-1, new-2",
            )
        finally:
            follower.kill()
            follower.wait()


run_check(check_follow_after_rewind, attempt_count=3)

"""A cursor with a key prefix that passed removed outputs must be refused after a restore.
Trigger: other keys' outputs of the restored cluster pass the horizon before the subscriber
returns. Control: it returns at once."""

import json
import tempfile
import time

from support.backup import NodeCluster
from support.clients import ECHO_MODULE
from support.harness import require, run_check


def check_cursor(is_control):
    path = "/v1/apps/echo/outputs?encoding=text&key_prefix=eu-"

    def append_records(cluster, key, data, count):
        cluster.append_records("echo", [(key, data)] * count)
        cluster.query_state("echo", key)

    with tempfile.TemporaryDirectory() as archive:
        with NodeCluster(
            f"--archive-url file://{archive} --shards 1 --audit-horizon 30s"
        ) as source:
            source.run_init()
            source.start_nodes()
            source.deploy_module("echo", ECHO_MODULE)
            append_records(source, "eu-1", b"kept", 2)
            early_time = json.loads(source.read_command_output("backup", "wait", "--json"))[
                "latest_time"
            ]
            append_records(source, "eu-1", b"removed", 3)
            lines = [json.loads(line) for line in source.request("GET", path)[1].splitlines()]
            require(sum("offset" in line for line in lines) == 5, f"lines={lines}")
            source.read_command_output("backup", "wait")
        with NodeCluster(
            f"--restore-from file://{archive} --restore-time {early_time}"
        ) as restored:
            restored.run_init()
            restored.start_nodes()
            restored.read_command_output("resume", "--all")
            append_records(restored, "us-1", b"other", 10)
            time.sleep(0 if is_control else 33)
            append_records(restored, "eu-1", b"new", 1)
            status, body = restored.request("GET", f"{path}&cursor={lines[-1]['cursor']}")
    return status in (
        409,
        410,
    ), f"the cursor passed offsets 0 to 4, and 2 to 4 were removed: status={status} {body[:260]!r}"


run_check(check_cursor)

"""With 264 shards, a subscriber reads from a restore that is then repeated. Its resume_cursor
must repeat no surviving output. Control: 24 shards."""

import json
import tempfile

from support.backup import NodeCluster
from support.clients import ECHO_MODULE
from support.harness import require, run_check

PATH = "/v1/apps/echo/outputs?encoding=text"


def read_outputs(cluster, cursor=None):
    status, body = cluster.request(
        "GET", PATH + (f"&cursor={cursor}" if cursor else ""), timeout_s=60
    )
    if status == 409:
        return read_outputs(cluster, json.loads(body)["error"]["resume_cursor"])
    require(status == 200, f"status={status} {body[:200]!r}")
    lines = [json.loads(line) for line in body.splitlines()]
    return [line["text"] for line in lines if "text" in line], lines[-1]["cursor"]


def append_records(cluster, data, count):
    cluster.append_records("echo", [("m", data)] * count)
    cluster.query_state("echo", "m")


def check_cursor(is_control):
    shard_count = 24 if is_control else 264
    with tempfile.TemporaryDirectory() as archive:
        with NodeCluster(
            f"--archive-url file://{archive} --shards {shard_count} --lanes 2 --replicas 1",
            log_count=1,
        ) as source:
            source.run_init()
            source.start_nodes()
            source.deploy_module("echo", ECHO_MODULE)
            append_records(source, b"surviving", 100)
            _, cursor = read_outputs(source)
            source.read_command_output("backup", "wait")
        for data in b"abandoned", b"new":
            with NodeCluster(
                f"--restore-from file://{archive} --replicas 1", log_count=1
            ) as restored:
                restored.run_init()
                restored.start_nodes()
                restored.read_command_output("resume", "--all")
                append_records(restored, data, 3)
                texts, cursor = read_outputs(restored, cursor)
    return (
        texts == ["new"] * 3,
        f"shard_count={shard_count}: {texts.count('surviving')} of 100 surviving outputs repeated, {texts.count('new')} of 3 new",
    )


run_check(check_cursor)

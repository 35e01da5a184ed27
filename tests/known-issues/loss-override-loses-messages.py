"""Five log nodes hold three replicas of each shard. Messages are sent while log-2 is stopped,
log-0 and log-1 are destroyed, and `force-sole-voter` rewinds their shards. After the producer
has resent its inputs with the same idempotency keys, each message has arrived once. Control:
log-2 is not stopped. Needs clang and lld."""

import base64
import time

from support.harness import Result, require, run_check
from support.installed import InstalledCluster

MESSAGE_COUNT = 40


def send_messages(cluster: InstalledCluster) -> None:
    for index in range(MESSAGE_COUNT):
        status, body = cluster.request(
            "POST",
            f"/v1/apps/events/workloads/sender-{index}/inputs?wait=20s",
            f"s {index}".encode(),
            {"Idempotency-Key": "send"},
            timeout_s=30,
        )
        require(status == 200, f"the append returned {status}: {body[:150]!r}")
    time.sleep(3)


def check_messages(is_control: bool) -> Result:
    with InstalledCluster(log_count=5, options="--shards 4 --lanes 1 --replicas 3") as cluster:
        cluster.start_cluster()
        cluster.deploy_module("events", cluster.build_events_guest())
        time.sleep(1)
        cluster.stop_nodes(*([] if is_control else ["log-2"]))
        send_messages(cluster)
        cluster.kill_nodes("log-0", "log-1", "log-2")
        cluster.start_nodes("log-2")
        time.sleep(3)
        cluster.read_command_output("node", "force-sole-voter", "log-2", "--accept-data-loss")
        for node_id in ["log-0", "log-1"]:
            cluster.empty_data_directory(node_id)
            cluster.start_nodes(node_id)
        cluster.wait_for_health()
        send_messages(cluster)
        counts = [
            sum(
                base64.b64decode(output["data"]).startswith(b"m ")
                for output in cluster.read_records("events", f"k{index}", "outputs")
            )
            for index in range(MESSAGE_COUNT)
        ]
        return (
            set(counts) == {1},
            f"lost_count={counts.count(0)} duplicate_count={counts.count(2)} of {MESSAGE_COUNT} messages",
        )


run_check(check_messages, attempt_count=3)

"""Five replicas continue beside one dead node once all initial log nodes have started. A
restored cluster loses one log node as soon as it has acknowledged its first append. Every shard
must then have a leader within 20 s. The check makes up to 30 attempts, because the elections
race with the kill. Control: the node is killed 5 s later."""

import tempfile
import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

from support.backup import NodeCluster
from support.harness import Result, make_keys, poll_until, require, run_check, wait_until

ATTEMPT_COUNT = 30


def count_unavailable_shards(cluster: NodeCluster) -> int:
    return sum(not shard["leader"] for shard in cluster.get_status()["shards"])


def run_attempt(archive: str, delay_s: float) -> int:
    """Return the number of shards that have no leader 20 s after the kill."""
    with (
        ThreadPoolExecutor(32) as pool,
        NodeCluster(f"--restore-from file://{archive} --lanes 2", log_count=5) as cluster,
    ):
        cluster.run_init()
        for node_id in cluster.node_ids:
            if node_id != "log-4":
                cluster.start_node(node_id)
        wait_until(lambda: cluster.request("GET", "/readyz")[0], 30, "the gateway to listen")
        time.sleep(2)
        futures = [
            pool.submit(
                cluster.request, "POST", f"/v1/apps/probe/workloads/{key}/inputs", b"\x01", None, 30
            )
            for key in make_keys(32)
        ]
        cluster.start_node("log-4")
        status, body = wait(futures, return_when=FIRST_COMPLETED).done.pop().result()
        require(status == 200, f"the first append returned {status}: {body[:150]!r}")
        time.sleep(delay_s)
        cluster.kill_nodes("log-0")
        poll_until(lambda: count_unavailable_shards(cluster) == 0, 20, 0.5)
        return count_unavailable_shards(cluster)


def check_early_node_loss(is_control: bool) -> Result:
    with tempfile.TemporaryDirectory() as archive:
        with NodeCluster(f"--archive-url file://{archive} --lanes 2") as source:
            source.create_with_probe()
            source.read_command_output("backup", "wait")
        for attempt in range(1, ATTEMPT_COUNT + 1):
            if unavailable_count := run_attempt(archive, 5 if is_control else 0):
                return (
                    False,
                    f"attempt {attempt}: {unavailable_count} of 24 shards have no leader, with 4 of 5 replicas running",
                )
    return True, f"every shard has a leader in each of {ATTEMPT_COUNT} attempts"


run_check(check_early_node_loss)

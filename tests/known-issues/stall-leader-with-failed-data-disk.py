"""Three log nodes have `wal_dir` on a separate device. The data disk of the shard's leader
fails, so that each operation returns EIO (with --freeze, each write blocks). The other two
replicas continue: no append waits for over 15 s, and old inputs stay readable. All tuning is the
default. Control: the data disk of a follower fails. Requires root."""

import os
import sys
import time

from support.faults import NodeCluster, enter_private_namespaces
from support.harness import Result, poll_until, require, run_check

RECORD_BYTES, TIMEOUT_S = 60_000, 17


def append_records(cluster: NodeCluster, record_count: int) -> tuple[int, float]:
    """Return the number of saved records and the longest wait. Stops at the first record that
    exceeds TIMEOUT_S."""
    max_wait_s = 0.0
    for index in range(record_count):
        start, payload = time.monotonic(), b"\x01" + os.urandom(RECORD_BYTES)
        path, headers = (
            f"/v1/apps/probe/workloads/merchant-{index % 8}/inputs",
            {"Idempotency-Key": payload[:16].hex()},
        )
        is_saved = poll_until(
            lambda request=("POST", path, payload, headers): cluster.request(*request)[0] == 200,
            TIMEOUT_S,
        )
        max_wait_s = max(max_wait_s, time.monotonic() - start)
        if not is_saved:
            return index, max_wait_s
    return record_count, max_wait_s


def check_failed_data_disk(is_control: bool) -> Result:
    with NodeCluster(
        options="--shards 1 --lanes 1", disk_size_mib=3000, has_wal_dir=True
    ) as cluster:
        require(append_records(cluster, 600)[0] == 600, "an append failed before the fault")
        time.sleep(3)
        leader_id = cluster.get_status()["shards"][0]["leader"]
        failed_id = next(
            node_id for node_id in cluster.log_ids if (node_id != leader_id) == is_control
        )
        cluster.freeze_disk(failed_id) if "--freeze" in sys.argv else cluster.fail_disk(failed_id)
        read_path = "/v1/apps/probe/workloads/merchant-3/inputs?from=0&limit=1"
        is_readable = poll_until(lambda: cluster.request("GET", read_path)[0] == 200, 17)
        saved_count, max_wait_s = append_records(cluster, 1500)
        return is_readable and max_wait_s <= 15, (
            f"max_append_wait_s={max_wait_s:.1f} (timeout {TIMEOUT_S}); saved_count={saved_count} of 1500; "
            f"is_old_input_readable={is_readable}; failed_disk={failed_id}; leader={cluster.get_status()['shards'][0]['leader']}"
        )


enter_private_namespaces()
run_check(check_failed_data_disk, attempt_count=2)

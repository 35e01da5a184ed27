"""Of seven log nodes with three replicas for each group, two run for a few seconds with clocks
that are 401 days ahead, and an application is deployed meanwhile. Two are a minority of the log
nodes, so after the correction every input is still readable, a retry with its idempotency key
returns its first offset, and no timestamp is in the future. Control: one node has the wrong
clock."""

import os
import time
from datetime import datetime

from support.harness import PROBE, Cluster, Result, make_keys, require, run_check

CLOCK_OFFSET_S = 401 * 86_400


def restart_with_offset(cluster: Cluster, node_ids: list[str], offset_s: int) -> None:
    os.environ["TAILFOLD_CLOCK_OFFSET_S"] = str(offset_s)
    for node_id in node_ids:
        cluster.kill_nodes(node_id)
        cluster.restart_node(node_id)
        time.sleep(2)
    del os.environ["TAILFOLD_CLOCK_OFFSET_S"]


def check_wrong_clocks(is_control: bool) -> Result:
    with Cluster("--log-nodes 7 --replicas 3 --agents 1 --shards 14 --lanes 2") as cluster:
        keys = make_keys(100)
        cluster.append_many(keys)
        metadata_paths = sorted(cluster.directory.glob("cluster/nodes/*/data/groups/metadata"))
        wrong_ids = [path.parents[2].name for path in metadata_paths][: 1 if is_control else 2]
        require(wrong_ids, "found no replica of the metadata group")
        outvoted_shards = {
            shard["id"]
            for shard in cluster.get_status()["shards"]
            if len(set(shard["replicas"]) & set(wrong_ids)) > 1
        }
        shards_by_key = {key: cluster.get_json(key)["shard"] for key in keys}
        restart_with_offset(cluster, wrong_ids, CLOCK_OFFSET_S)
        cluster.deploy_module("other", PROBE)
        cluster.append_many(keys)
        restart_with_offset(cluster, wrong_ids, 0)

        unreadable_keys, duplicate_count, future_count = [], 0, 0
        for key in keys:
            if cluster.request_with_retry("GET", key, "/inputs?from=0&limit=1")[0] != 200:
                unreadable_keys.append(key)
            duplicate_count += (
                cluster.append(key, payload=cluster.acknowledged[key][0])["offset"] != 0
            )
            future_count += (
                datetime.fromisoformat(cluster.append(key)["timestamp"]).timestamp()
                > time.time() + 60
            )
        other_count = sum(shards_by_key[key] not in outvoted_shards for key in unreadable_keys)
        return len(unreadable_keys) + duplicate_count + future_count == 0, (
            f"of 100 workloads: unreadable_count={len(unreadable_keys)} ({other_count} in shards with a majority of right clocks); "
            f"duplicate_count={duplicate_count}; future_timestamp_count={future_count}"
        )


run_check(check_wrong_clocks, attempt_count=3)

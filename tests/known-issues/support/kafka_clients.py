"""Shared code of the checks that use stock Kafka clients."""

import time
from itertools import combinations
from typing import Any

from support.harness import Cluster, list_node_ids, require


def call_workload(cluster: Cluster, app: str, key: str, value: bytes) -> None:
    """Append `value` over HTTP, and wait until its outputs are committed."""
    status, body = cluster.request(
        "POST", f"/v1/apps/{app}/workloads/{key}/inputs?wait=20s", value, timeout_s=25
    )
    require(status == 200, f"the call of {app}/{key} returned {status}: {body[:120]!r}")


def consume_records(consumer: Any, record_count: int, timeout_s: float) -> list[Any]:
    """Poll a librdkafka consumer until it has returned `record_count` records or `timeout_s` has
    elapsed."""
    records, deadline = [], time.monotonic() + timeout_s
    while len(records) < record_count and time.monotonic() < deadline:
        message = consumer.poll(0.1)
        if message is not None and not message.error():
            records.append(message)
    return records


SIX_NODE_OPTIONS = "--shards 6 --lanes 2 --agents 1 --log-nodes 6 --replicas 3"


def select_node_pair(cluster: Cluster) -> tuple[tuple[str, str], list[int]]:
    """Return the two log nodes that are the majority of the fewest shards, but of at least one,
    and those shards."""
    shards = cluster.get_status()["shards"]
    candidates = [
        (pair, [shard["id"] for shard in shards if set(pair) <= set(shard["replicas"])])
        for pair in combinations(list_node_ids(cluster, "log"), 2)
    ]
    return min(
        (candidate for candidate in candidates if candidate[1]),
        key=lambda candidate: len(candidate[1]),
    )


def locate_keys(cluster: Cluster, app: str, keys: list[str]) -> dict[str, int]:
    """Append one input to each of `keys`, and return the shard of each."""
    import confluent_kafka

    cluster.append_lines(app, [{"key": key, "text": "first"} for key in keys])
    consumer = confluent_kafka.Consumer(
        cluster.get_kafka_config() | {"group.id": "locate-keys", "auto.offset.reset": "earliest"}
    )
    consumer.subscribe([f"{app}.outputs"])
    shards = {
        record.key().decode(): record.partition()
        for record in consume_records(consumer, len(keys), 30)
    }
    consumer.close()
    require(len(shards) == len(keys), f"consumed {len(shards)} of {len(keys)} outputs")
    return shards

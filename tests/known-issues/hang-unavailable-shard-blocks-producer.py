"""While one shard of six has no majority, a new idempotent producer saves a record whose key is
in another shard. Control: one log node is killed instead of two, so every shard has a majority."""

import time

from confluent_kafka import Producer

from support.clients import ECHO_MODULE
from support.harness import Cluster, Result, make_keys, run_check
from support.kafka_clients import SIX_NODE_OPTIONS, call_workload, locate_keys, select_node_pair


def check_producer_start(is_control: bool) -> Result:
    with Cluster(SIX_NODE_OPTIONS) as cluster:
        cluster.deploy_module("payments", ECHO_MODULE)
        shards_by_key = locate_keys(cluster, "payments", make_keys(30))
        node_ids, unavailable_shards = select_node_pair(cluster)
        key = next(key for key, shard in shards_by_key.items() if shard not in unavailable_shards)
        cluster.kill_nodes(*node_ids[: 1 if is_control else 2])
        time.sleep(3)
        call_workload(cluster, "payments", key, b"over HTTP")
        producer, errors = (
            Producer(
                cluster.get_kafka_config() | {"enable.idempotence": True, "message.timeout.ms": 0}
            ),
            [],
        )
        producer.produce(
            "payments", b"over Kafka", key, on_delivery=lambda error, _: errors.append(error)
        )
        producer.flush(35)
        return errors == [None], f"delivery_reports={errors} within 35 s"


run_check(check_producer_start)

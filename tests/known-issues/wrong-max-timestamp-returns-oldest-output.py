"""librdkafka's `list_offsets` with `OffsetSpec.max_timestamp()` returns the newest output or an
error, and never another output. Control: it asks for the newest output's timestamp."""

import time

from confluent_kafka import Consumer, KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient, OffsetSpec

from support.clients import ECHO_MODULE
from support.harness import Cluster, Result, run_check
from support.kafka_clients import call_workload, consume_records


def check_max_timestamp(is_control: bool) -> Result:
    with Cluster("--shards 1 --agents 1") as cluster:
        cluster.deploy_module("payments", ECHO_MODULE)
        for _ in range(10):
            call_workload(cluster, "payments", "merchant-0", b"1")
            time.sleep(0.02)
        consumer, admin = (
            Consumer(cluster.get_kafka_config() | {"group.id": "export"}),
            AdminClient(cluster.get_kafka_config()),
        )
        consumer.assign([TopicPartition("payments.outputs", 0, 0)])
        newest = consume_records(consumer, 10, 20)[9]
        consumer.close()
        query = (
            OffsetSpec.for_timestamp(newest.timestamp()[1])
            if is_control
            else OffsetSpec.max_timestamp()
        )
        try:
            [offset] = [
                future.result(20).offset
                for future in admin.list_offsets(
                    {TopicPartition("payments.outputs", 0): query}
                ).values()
            ]
        except KafkaException as error:
            return True, f"error={error}"
        return offset == newest.offset(), f"offset={offset} expected {newest.offset()}"


run_check(check_max_timestamp)

"""Timestamps, seeks and group membership, as librdkafka sees them."""

import signal
import time

from confluent_kafka import TIMESTAMP_CREATE_TIME, Consumer, TopicPartition
from harness import Cluster, wait_until
from test_clients import build_config

SESSION_TIMEOUT_S = 10


def create_consumer(cluster: Cluster, group: str) -> Consumer:
    settings = {
        "group.id": group,
        "auto.offset.reset": "earliest",
        "enable.auto.commit": False,
        "session.timeout.ms": SESSION_TIMEOUT_S * 1000,
        "heartbeat.interval.ms": 500,
    }
    return Consumer(build_config(cluster) | settings)


def test_a_seek_returns_the_first_record_at_or_after_a_time(cluster: Cluster) -> None:
    app, started_ms = cluster.deploy_echo(), int(time.time() * 1000)
    for index in range(10):
        assert cluster.produce_lines("kcat", app, f"key:{index}\n") == 0
    consumer = create_consumer(cluster, app)
    consumer.subscribe([f"{app}.outputs"])
    records = consumer.consume(10, 60)
    assert {record.timestamp()[0] for record in records} == {TIMESTAMP_CREATE_TIME}
    offsets_by_time = {record.timestamp()[1]: record.offset() for record in reversed(records)}
    assert started_ms <= min(offsets_by_time) < max(offsets_by_time) <= time.time() * 1000
    for time_ms, expected in offsets_by_time.items():
        target = TopicPartition(f"{app}.outputs", records[0].partition() or 0, time_ms)
        assert consumer.offsets_for_times([target], 60)[0].offset == expected
    consumer.close()


def test_a_busy_consumer_keeps_its_partitions_while_its_coordinator_restarts(
    cluster: Cluster,
) -> None:
    app = cluster.deploy_echo()
    assert cluster.produce_lines("kcat", app, "key:first\n") == 0
    consumer, revocations = create_consumer(cluster, app), []
    consumer.subscribe([f"{app}.outputs"], on_revoke=lambda _, lost: revocations.append(lost))
    [record] = consumer.consume(1, 60)
    for node_id in ("gateway-0", "gateway-1"):
        cluster.signal_node(node_id, signal.SIGKILL)
        wait_until(lambda node_id=node_id: not cluster.is_listening(node_id))
        cluster.start_node(node_id)
        wait_until(lambda node_id=node_id: cluster.is_listening(node_id))
    time.sleep(2 * SESSION_TIMEOUT_S)  # The application processes its batch.
    consumer.commit(record, asynchronous=False)
    assert cluster.produce_lines("kcat", app, "key:second\n") == 0
    assert [record.value() for record in consumer.consume(1, 60)] == [b"second"]
    assert revocations == []
    consumer.close()

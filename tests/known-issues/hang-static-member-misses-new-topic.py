"""A static member (group.instance.id) that restarts with one more topic in its subscription
receives that topic's outputs, also if the gateway was restarted earlier. Control: the gateway is
not restarted."""

import signal

from confluent_kafka import Consumer

from support.clients import ECHO_MODULE
from support.harness import Cluster, Result, is_running, make_keys, require, run_check, wait_until
from support.kafka_clients import consume_records

RECORD_COUNT = 20


def start_consumer(cluster: Cluster, topics: list[str]) -> Consumer:
    consumer = Consumer(
        cluster.get_kafka_config()
        | {
            "group.id": "billing",
            "group.instance.id": "billing-0",
            "auto.offset.reset": "earliest",
            "topic.metadata.refresh.interval.ms": 5000,
        }
    )
    consumer.subscribe(topics)
    return consumer


def check_new_topic(is_control: bool) -> Result:
    with Cluster("--shards 2 --agents 1") as cluster:
        records = [{"key": key, "text": "1"} for key in make_keys(RECORD_COUNT)]
        for app in "payments", "refunds":
            cluster.deploy_module(app, ECHO_MODULE)
            cluster.append_lines(app, records)
        consumer = start_consumer(cluster, ["payments.outputs"])
        require(
            len(consume_records(consumer, RECORD_COUNT, 30)) == RECORD_COUNT,
            "the first outputs were not consumed",
        )
        if not is_control:
            cluster.signal_node("gateway-0", signal.SIGTERM)
            wait_until(
                lambda: not is_running(cluster.nodes["gateway-0"]["pid"]), 30, "gateway-0 to exit"
            )
            cluster.restart_node("gateway-0")
            wait_until(
                lambda: cluster.request("GET", "/readyz")[0] == 200, 30, "gateway-0 to start"
            )
        cluster.append_lines("payments", records)
        received = consume_records(consumer, RECORD_COUNT, 30)
        require(len(received) == RECORD_COUNT, "the second outputs were not consumed")
        consume_records(consumer, 1, 8)  # Heartbeats and automatic commits reach the coordinator.
        consumer.close()

        consumer = start_consumer(cluster, ["payments.outputs", "refunds.outputs"])
        cluster.append_lines("payments", records)
        topics = [message.topic() for message in consume_records(consumer, 2 * RECORD_COUNT, 25)]
        assigned_topics = sorted({partition.topic for partition in consumer.assignment()})
        consumer.close()
        refund_count = topics.count("refunds.outputs")
        return refund_count == RECORD_COUNT, (
            f"assigned_topics={assigned_topics} payment_count={topics.count('payments.outputs')} "
            f"refund_count={refund_count} of {RECORD_COUNT} within 25 s"
        )


run_check(check_new_topic)

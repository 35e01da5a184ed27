"""Each stock client on a cluster without faults."""

import re
from itertools import pairwise

import confluent_kafka
import pytest
from confluent_kafka.admin import AdminClient
from harness import LIBRARIES, Cluster, build_lines, wait_until


def build_config(cluster: Cluster) -> dict:
    return {
        "bootstrap.servers": cluster.description["kafka_address"],
        "security.protocol": "SASL_PLAINTEXT",
        "sasl.mechanism": "PLAIN",
        "sasl.username": "any",
        "sasl.password": cluster.description["token"],
    }


@pytest.mark.parametrize("library", LIBRARIES)
def test_saves_every_codec_and_resumes_from_committed_offsets(
    cluster: Cluster, library: str
) -> None:
    app, other_app = cluster.deploy_echo(), cluster.deploy_echo()
    codecs = ["gzip"] if library == "kafkajs" else ["gzip", "snappy", "lz4", "zstd"]
    variants = [{}, *({"codec": codec} for codec in codecs)]
    bounds = range(0, 1000 * len(variants) + 1, 1000)
    for options, (start, end) in zip(variants, pairwise(bounds), strict=True):
        assert cluster.produce_lines(library, app, build_lines(range(start, end)), **options) == 0
        # Leaves gaps in the offsets of `app`.
        assert cluster.produce_lines("kcat", other_app, build_lines(range(50))) == 0
    first = cluster.start_consumer(library, app)
    wait_until(lambda: first.count_distinct_records() == end)
    first.stop_consumer()
    assert len(first.read_records()) == end

    lines = build_lines(range(end, end + 100))
    assert cluster.produce_lines(library, app, lines + "trapping:!\n") == 0
    second = cluster.start_consumer(library, app)
    wait_until(lambda: len(second.read_records()) >= 101)
    second.stop_consumer()
    *outputs, rejection = sorted(second.read_records())
    assert [f"{key}:{value}" for key, value, _ in outputs] == sorted(
        lines.split(), key=lambda line: line.split(":")
    )
    value = r'\{"rejected":\{"reason":"(trap.*)"\}\}'
    headers = r"input_offset=0,output_offset=0,rejected=\1"
    assert re.fullmatch(f"trapping:{value}:{headers}", ":".join(rejection))


@pytest.mark.parametrize("library", LIBRARIES)
def test_a_token_with_a_key_prefix_receives_only_its_outputs(
    cluster: Cluster, library: str
) -> None:
    app = cluster.deploy_echo()
    scope = ["--role=consumer", "--app", app, "--key-prefix=m"]
    token = cluster.run_command("token", "create", app, *scope).strip()
    consumer = cluster.start_consumer(library, app, token=token)
    hidden_lines = "".join(f"other-{index}:0\n" for index in range(50))
    for end in (100, 200, 300):
        assert (
            cluster.produce_lines("kcat", app, build_lines(range(end - 100, end)) + hidden_lines)
            == 0
        )
        wait_until(lambda end=end: consumer.count_distinct_records() >= end)
    consumer.stop_consumer()
    assert [key[0] for key, _, _ in consumer.read_records()] == ["m"] * 300


@pytest.mark.parametrize("library", LIBRARIES)
def test_a_record_without_a_key_fails(cluster: Cluster, library: str) -> None:
    assert cluster.produce_lines(library, cluster.deploy_echo(), ":value\n") != 0


def test_a_transactional_producer_fails_with_the_cause(cluster: Cluster) -> None:
    producer = confluent_kafka.Producer(build_config(cluster) | {"transactional.id": "payments"})
    with pytest.raises(confluent_kafka.KafkaException, match="does not support Kafka transactions"):
        producer.init_transactions(60)


def test_an_administrator_lists_describes_and_deletes_a_group(cluster: Cluster) -> None:
    app, admin = cluster.deploy_echo(), AdminClient(build_config(cluster))
    consumers = [
        cluster.start_consumer(library, app) for library in ("kcat", "kafka-python", "aiokafka")
    ]

    def count_assigned_partitions() -> list[int]:
        members = admin.describe_consumer_groups([app])[app].result().members
        return [len(member.assignment.topic_partitions) for member in members]

    def list_groups() -> list[str]:
        return [group.group_id for group in admin.list_consumer_groups().result().valid]

    wait_until(lambda: count_assigned_partitions() == [2, 2, 2])
    assert cluster.produce_lines("kcat", app, "".join(f"m{index}:0\n" for index in range(300))) == 0
    wait_until(lambda: sum(len(consumer.read_records()) for consumer in consumers) >= 300)
    assert all(consumer.read_records() for consumer in consumers)
    assert len({key for consumer in consumers for key, _, _ in consumer.read_records()}) == 300
    with pytest.raises(confluent_kafka.KafkaException, match="NON_EMPTY_GROUP"):
        admin.delete_consumer_groups([app])[app].result()
    for consumer in consumers:
        consumer.stop_consumer()
    assert list_groups().count(app) == 1
    admin.delete_consumer_groups([app])[app].result()
    assert app not in list_groups()


def test_the_java_administrator_sees_the_lag_and_deletes_a_group(cluster: Cluster) -> None:
    app = cluster.deploy_echo()
    admin, consumer = cluster.start_administrator(app), cluster.start_consumer("java", app)
    assert cluster.produce_lines("java", app, build_lines(range(100))) == 0
    wait_until(lambda: consumer.count_distinct_records() == 100)
    assert admin.request_line(f"count_members {app}") == "1"
    consumer.stop_consumer()
    assert admin.request_line(f"count_members {app}") == "0"
    assert admin.request_line(f"measure_lag {app}") == "0"
    assert cluster.produce_lines("java", app, build_lines(range(100, 130))) == 0
    wait_until(lambda: admin.request_line(f"measure_lag {app}") == "30")
    assert admin.request_line(f"is_listed {app}") == "true"
    assert admin.request_line(f"delete {app}") == "true"
    assert admin.request_line(f"is_listed {app}") == "false"


@pytest.mark.parametrize("library", LIBRARIES)
def test_a_producer_without_idempotence_needs_the_right(cluster: Cluster, library: str) -> None:
    app, lines = cluster.deploy_echo(), build_lines(range(100))
    assert cluster.produce_lines(library, app, lines, is_idempotent=False) != 0
    assert cluster.count_inputs(app) == 0
    scope = ["--role=producer", "--app", app, "--allow-non-idempotent"]
    token = cluster.run_command("token", "create", app, *scope).strip()
    assert cluster.produce_lines(library, app, lines, is_idempotent=False, token=token) == 0
    assert cluster.count_inputs(app) == 100


@pytest.mark.parametrize("library", ["java", "confluent-kafka"])
def test_a_static_member_restarts_without_a_rebalance(cluster: Cluster, library: str) -> None:
    app, admin = cluster.deploy_echo(), AdminClient(build_config(cluster))

    def list_members() -> list[tuple[str, str]]:
        members = admin.describe_consumer_groups([app])[app].result().members
        return [(member.group_instance_id, member.member_id) for member in members]

    first = cluster.start_consumer(library, app, instance="billing-0")
    assert cluster.produce_lines("kcat", app, build_lines(range(100))) == 0
    wait_until(lambda: first.count_distinct_records() == 100)
    first.stop_consumer()
    [(instance_id, first_id)] = list_members()
    second = cluster.start_consumer(library, app, instance=instance_id)
    assert cluster.produce_lines("kcat", app, build_lines(range(100, 130))) == 0
    wait_until(lambda: len(second.read_records()) == 30)
    [(instance_id, second_id)] = list_members()
    assert (instance_id, second_id == first_id) == ("billing-0", False)
    third = cluster.start_consumer(library, app, instance=instance_id)
    assert second.wait_for_exit() != 0, "the third consumer fences the second"
    third.stop_consumer()
    assert cluster.start_administrator(app).request_line(f"remove_members {app}") == "true"
    assert list_members() == []


def test_the_java_administrator_reads_settings_and_deletes_offsets(cluster: Cluster) -> None:
    app = cluster.deploy_echo()
    admin, consumer = cluster.start_administrator(app), cluster.start_consumer("java", app)
    assert admin.request_line("get_setting retention.ms") == str(400 * 24 * 60 * 60 * 1000)
    assert cluster.produce_lines("kcat", app, build_lines(range(100))) == 0
    wait_until(lambda: admin.request_line(f"measure_lag {app}") == "0" and consumer.read_records())
    assert admin.request_line(f"delete_offset {app}") == "GroupSubscribedToTopicException"
    consumer.stop_consumer()
    assert admin.request_line(f"count_offsets {app}") == "6"
    assert admin.request_line(f"delete_offset {app}") == "deleted"
    assert admin.request_line(f"count_offsets {app}") == "5"

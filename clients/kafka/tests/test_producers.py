"""What stock producers save and report for invalid records, idempotency keys and their settings."""

import confluent_kafka
import kafka
import pytest
from harness import LIBRARIES, Cluster, build_lines, wait_until
from test_clients import build_config


@pytest.mark.parametrize("library", LIBRARIES)
def test_a_producer_without_idempotence_needs_the_right(
    cluster: Cluster, library: str, capfd: pytest.CaptureFixture[str]
) -> None:
    app = cluster.deploy_echo()
    token = cluster.run_command("token", "create", app, "--role=producer").strip()

    def produce_lines() -> int:
        lines = build_lines(range(1))
        return cluster.produce_lines(library, app, lines, is_idempotent=False, token=token)

    assert produce_lines() != 0
    # The other libraries show only the error code.
    if library in ("java", "kafka-python"):
        assert "enable.idempotence" in capfd.readouterr().err
    wait_until(lambda: f"the token {app} was refused" in cluster.run_command("status"))
    assert cluster.count_inputs(app) == 0
    cluster.run_command("token", "update", app, "--allow-non-idempotent")
    wait_until(lambda: produce_lines() == 0)
    assert cluster.count_inputs(app) == 1


def test_librdkafka_continues_after_invalid_records_and_a_resend_saves_nothing(
    cluster: Cluster,
) -> None:
    app, saved_indexes = cluster.deploy_echo(), set()
    config = build_config(cluster) | {"enable.idempotence": True, "batch.num.messages": 1}
    for _ in range(2):
        producer = confluent_kafka.Producer(config)
        for index in range(100):
            producer.produce(
                app,
                key=f"m{index % 7}" if index % 10 else None,
                value=str(index),
                headers={"idempotency-key": str(index)},
                on_delivery=lambda error, record: error or saved_indexes.add(int(record.value())),
            )
        assert producer.flush(60) == 0
        assert saved_indexes == {index for index in range(100) if index % 10}
        assert cluster.count_inputs(app) == 90
        saved_indexes.clear()


@pytest.mark.xfail(strict=True, raises=kafka.errors.InvalidRecordError, reason="a known issue")
def test_kafka_python_continues_after_an_invalid_record(cluster: Cluster) -> None:
    app = cluster.deploy_echo()
    producer = kafka.KafkaProducer(
        bootstrap_servers=cluster.description["kafka_address"],
        security_protocol="SASL_PLAINTEXT",
        sasl_mechanism="PLAIN",
        sasl_plain_username="any",
        sasl_plain_password=cluster.description["token"],
    )
    try:
        with pytest.raises(kafka.errors.InvalidRecordError):
            producer.send(app, key=None, value=b"invalid").get(60)
        producer.send(app, key=b"m0", value=b"valid").get(60)
    finally:
        producer.close(0)

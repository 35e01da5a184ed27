"""Runs a Python Kafka client with its default settings.

usage: driver.py LIBRARY produce|consume OPTIONS_JSON

A producer sends each `KEY:VALUE` line of stdin and fails unless all are acknowledged. A consumer
prints `KEY:VALUE:NAME=VALUE,...` for each record, and commits and leaves its group on SIGTERM.
"""

import asyncio
import json
import signal
import ssl
import sys
import threading

library, mode, options = sys.argv[1], sys.argv[2], json.loads(sys.argv[3])
protocol = "SASL_SSL" if "ca_file" in options else "SASL_PLAINTEXT"
topic = options["topic"]
stopping = threading.Event()


def print_record(key: bytes, value: bytes | None, headers: list[tuple[str, bytes]]) -> None:
    fields = ",".join(f"{name}={content.decode()}" for name, content in headers)
    print(key.decode(), "NULL" if value is None else value.decode(), fields, sep=":", flush=True)


def parse_line(line: bytes) -> dict[str, bytes | None]:
    key, value = line.rstrip(b"\n").split(b":")
    return {"key": key or None, "value": value}


def select_settings(**names: str) -> dict:
    return {name: options[option] for option, name in names.items() if option in options}


def run_confluent_kafka() -> None:
    import confluent_kafka

    config = {
        "security.protocol": protocol,
        "sasl.mechanism": "PLAIN",
        "sasl.username": "any",
        **select_settings(address="bootstrap.servers", token="sasl.password"),
        **select_settings(ca_file="ssl.ca.location", group="group.id"),
        **select_settings(instance="group.instance.id"),
        **select_settings(codec="compression.type", is_idempotent="enable.idempotence"),
    }
    if mode == "produce":
        producer, errors = confluent_kafka.Producer(config), []
        for line in sys.stdin.buffer:
            producer.produce(
                topic, **parse_line(line), on_delivery=lambda error, _: errors.append(error)
            )
            producer.poll(0)
        producer.flush()
        sys.exit(next((str(error) for error in errors if error), 0))
    consumer = confluent_kafka.Consumer(config | {"auto.offset.reset": "earliest"})
    consumer.subscribe([topic])
    while not stopping.is_set():
        for record in consumer.consume(100, 0.1):
            assert not record.error(), record.error()
            print_record(record.key(), record.value(), record.headers())
    consumer.close()


def build_keyword_settings() -> dict:
    return {
        "security_protocol": protocol,
        "sasl_mechanism": "PLAIN",
        "sasl_plain_username": "any",
        **select_settings(
            address="bootstrap_servers", token="sasl_plain_password", group="group_id"
        ),
        **select_settings(codec="compression_type", is_idempotent="enable_idempotence"),
        "ssl_context": ssl.create_default_context(cafile=options["ca_file"])
        if "ca_file" in options
        else None,
    }


def run_kafka_python() -> None:
    import kafka

    if mode == "produce":
        producer = kafka.KafkaProducer(**build_keyword_settings())
        for future in [producer.send(topic, **parse_line(line)) for line in sys.stdin.buffer]:
            future.get()
        producer.close()
        return
    consumer = kafka.KafkaConsumer(topic, auto_offset_reset="earliest", **build_keyword_settings())
    # Otherwise the metadata causes a second join, whose assignment kafka-python 3.0 discards if a
    # poll times out between JoinGroup and SyncGroup.
    consumer.partitions_for_topic(topic)
    while not stopping.is_set():
        for records in consumer.poll(100).values():
            for record in records:
                print_record(record.key, record.value, record.headers)
    consumer.close()


async def run_aiokafka() -> None:
    import aiokafka

    settings = build_keyword_settings()
    if mode == "produce":
        async with aiokafka.AIOKafkaProducer(**settings) as producer:
            futures = []
            while line := await asyncio.to_thread(sys.stdin.buffer.readline):
                futures.append(await producer.send(topic, **parse_line(line)))
            await asyncio.gather(*futures)
        return
    async with aiokafka.AIOKafkaConsumer(
        topic, auto_offset_reset="earliest", **settings
    ) as consumer:
        while not stopping.is_set():
            for records in (await consumer.getmany(timeout_ms=100)).values():
                for record in records:
                    print_record(record.key, record.value, record.headers)


if mode == "consume":
    signal.signal(signal.SIGTERM, lambda *_: stopping.set())
{
    "confluent-kafka": run_confluent_kafka,
    "kafka-python": run_kafka_python,
    "aiokafka": lambda: asyncio.run(run_aiokafka()),
}[library]()

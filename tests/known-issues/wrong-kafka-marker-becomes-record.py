"""A kafka-python 2.0.2 consumer whose token has a key prefix receives only its workloads'
outputs. OLD_KAFKA_PYTHON_DIRECTORY holds that version. Control: no other key has outputs."""

import json
import os
import sys

from support.clients import ECHO_MODULE
from support.harness import Cluster, Result, require, run_check


def check_marker(is_control: bool) -> Result:
    sys.path.insert(0, os.environ["OLD_KAFKA_PYTHON_DIRECTORY"])
    import kafka

    require(kafka.__version__ == "2.0.2", f"kafka-python={kafka.__version__}")
    with Cluster("--shards 1 --lanes 1 --agents 1") as cluster:
        cluster.deploy_module("echo", ECHO_MODULE)
        output = cluster.read_command_output(
            "token",
            "create",
            "eu",
            "--role",
            "consumer",
            "--app",
            "echo",
            "--key-prefix",
            "eu-",
            "--json",
        )
        for key in ["eu-1"] + ["us-1"] * (not is_control):
            cluster.read_command_output("append", "echo", key, "--data", "payment", "--wait")
        consumer = kafka.KafkaConsumer(
            "echo.outputs",
            bootstrap_servers=cluster.manifest["kafka_address"],
            security_protocol="SASL_PLAINTEXT",
            sasl_mechanism="PLAIN",
            sasl_plain_username="any",
            sasl_plain_password=json.loads(output)["token"],
            auto_offset_reset="earliest",
            group_id="g",
            consumer_timeout_ms=15000,
        )
        records = [(record.key, record.value) for record in consumer]
        return records == [(b"eu-1", b"payment")], f"records={records}"


run_check(check_marker)

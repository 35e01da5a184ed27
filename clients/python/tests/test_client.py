"""The client against a running cluster."""

import json
import multiprocessing
import os
import socket
import subprocess
from collections.abc import Callable
from datetime import datetime
from decimal import Decimal
from pathlib import Path
from typing import Any
from unittest import mock

import pytest
from conftest import wait_until

from tailfold import BatchError, Client, Receipt, Record, TailfoldError


def test_reports_the_load(client: Client, app: str) -> None:
    def has_load() -> bool:
        client.append(app, "4711", b"a")
        (application,) = client.get_load(app)["applications"]
        return application["name"] == app and application["inputs_per_s"] > 0

    wait_until(has_load)
    assert client.get_load()["headroom"]["capacity_cores"] > 0
    with pytest.raises(TailfoldError, match="missing"):
        client.get_load("missing")


@pytest.mark.parametrize("key", ["4711", 'a/b ?#%"\\ü\n'])
def test_appends_reads_and_queries(client: Client, app: str, key: str) -> None:
    payloads = [b"\x00\xff\n", b"", bytes(1 << 20)]
    receipts = [client.append(app, key, data) for data in payloads]
    assert [receipt.offset for receipt in receipts] == [0, 1, 2]
    assert list(client.read_inputs(app, key)) == [
        (*receipt, data) for receipt, data in zip(receipts, payloads, strict=True)
    ]

    wait_until(lambda: client.describe_workload(app, key).next_input_offset == 3)
    first, rejected, _ = client.read_outputs(app, key)
    assert json.loads(first.data) == {"input_count": 1, "byte_count": 3}
    assert rejected.data is None
    assert "the input is empty" in rejected.rejection
    assert client.get_state(app, key).state["input_count"] == 2
    assert client.get_state(app, key, time=receipts[0].timestamp) == client.get_state(
        app, key, offset=1
    )


def test_deploy_refuses_a_failed_migration_unless_allowed(client: Client, app: str) -> None:
    client.append(app, "m", b"a")
    module = b'(module (memory (export "memory") 1) (func (export "apply") (param i32 i64 i64)))'
    with pytest.raises(TailfoldError, match="m: the migration would fail") as refusal:
        client.deploy(app, module)
    assert refusal.value.code == "state_change"
    assert client.deploy(app, module, allow_state_change=True) == 2


def test_a_state_keeps_every_digit(client: Client, app: str) -> None:
    state = "[0.1, 12345678901234567.89, 0.100000000000000000001, 1e400, 18446744073709551617]"
    module = f"""(module
        (import "tailfold" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") 1)
        (data (i32.const 0) "{state}")
        (func (export "apply") (param i32 i64 i64))
        (func (export "query") (param i32) (call $emit (i32.const 0) (i32.const {len(state)}))))"""
    client.deploy(f"{app}-digits", module.encode())
    client.append(f"{app}-digits", "m", b"a")
    assert client.get_state(f"{app}-digits", "m").state == [
        0.1,
        Decimal("12345678901234567.89"),
        Decimal("0.100000000000000000001"),
        Decimal("1e400"),
        2**64 + 1,
    ]


def test_a_call_returns_its_own_outputs_also_on_a_retry(client: Client, app: str) -> None:
    assert client.query(app, "m") == (0, None)
    first = client.call(app, "m", b"abc", "payment-1")
    assert json.loads(first.outputs[0].data) == {"input_count": 1, "byte_count": 3}
    [rejected] = client.call(app, "m", b"").outputs
    assert "the input is empty" in rejected.rejection
    assert client.call(app, "m", b"abc", "payment-1") == first
    with pytest.raises(TailfoldError) as failure:
        client.call(app, "m", b"other", "payment-1")
    assert (failure.value.code, failure.value.outcome) == ("idempotency_conflict", "not_saved")
    client.append(app, "m", b"d")
    assert client.query(app, "m") == (3, {"input_count": 2, "byte_count": 4})


def test_an_idempotency_key_saves_one_payload(client: Client, app: str) -> None:
    receipt = client.append(app, "m", b"a", "payment-1")
    assert client.append(app, "m", b"a", "payment-1") == receipt
    with pytest.raises(BatchError) as failure:
        client.append_many(app, [Record("m", b"other", "payment-1"), Record("m", b"b")])
    conflict, saved = failure.value.results
    assert (conflict.code, conflict.outcome) == ("idempotency_conflict", "not_saved")
    assert isinstance(saved, Receipt)
    assert [record.data for record in client.read_inputs(app, "m")] == [b"a", b"b"]


def test_splits_a_batch_that_exceeds_one_request(client: Client, app: str) -> None:
    records = [Record("m", bytes([index]) * 500_000) for index in range(40)]
    assert [receipt.offset for receipt in client.append_many(app, records)] == list(range(40))
    assert [record.data for record in client.read_inputs(app, "m")] == [r.data for r in records]


def test_names_the_cause_of_a_refusal(client: Client, cluster: dict[str, Any], app: str) -> None:
    for code, append in [
        ("unknown_application", lambda: client.append("missing", "m", b"a")),
        ("too_large", lambda: client.append(app, "m", bytes((1 << 20) + 1))),
        ("invalid_request", lambda: client.append(app, "m", b"a", idempotency_key="")),
        ("unauthenticated", lambda: Client(cluster["url"], "wrong").append(app, "m", b"a")),
    ]:
        with pytest.raises(TailfoldError) as failure:
            append()
        assert (failure.value.code, failure.value.outcome) == (code, "not_saved")
    with pytest.raises(ValueError, match="no time zone"):
        client.get_state(app, "m", time=datetime(2027, 1, 7))
    with pytest.raises(TypeError, match="pass a time of day"):
        client.get_state(app, "m", time=datetime(2027, 1, 7).date())
    with pytest.raises(TailfoldError, match="mistyped") as failure:
        client.get_state(app, "mistyped")
    assert failure.value.code == "not_found"
    with pytest.raises(TailfoldError, match="invalid cursor"):
        next(client.subscribe(app, "damaged"))


def test_refuses_plain_http_to_another_host() -> None:
    with pytest.raises(ValueError, match="unencrypted"):
        Client("http://gateway.invalid:7400", "token")


def test_a_producer_keeps_order_and_stops_at_a_failure(client: Client, app: str) -> None:
    with client.create_producer(app) as producer:
        pending = [producer.send(f"m{index % 7}", b"%d" % index) for index in range(7000)]
    assert [append.wait_for_receipt().offset for append in pending] == [i // 7 for i in range(7000)]

    producer = client.create_producer("missing")
    producer.send("m", b"a")
    with pytest.raises(TailfoldError, match="unknown_application"):
        producer.flush()
    with pytest.raises(TailfoldError, match="an earlier record failed"):
        producer.send("m", b"b")


def test_a_cursor_resumes_exactly(client: Client, app: str) -> None:
    cursor = next(client.subscribe(app, start="latest")).cursor
    for offset in range(3):
        keys = [f"m{index}" for index in range(20)]
        client.append_many(app, [Record(key, b"a") for key in keys])
        positions = []
        for batch in client.subscribe(app, cursor):
            positions += [(output.key, output.offset) for output in batch.outputs]
            cursor = batch.cursor
            if len(positions) >= len(keys):
                break
        assert sorted(positions) == sorted((key, offset) for key in keys)
    batches = client.subscribe(app, key_prefix="m19", follow=False)
    assert [output.offset for batch in batches for output in batch.outputs] == [0, 1, 2]


def test_verifies_an_https_gateway(cluster: dict[str, Any], data_dir: Path, app: str) -> None:
    binary = os.environ["TAILFOLD_BINARY"]
    with socket.create_server(("127.0.0.1", 0)) as reserved:
        address = f"127.0.0.1:{reserved.getsockname()[1]}"
    command = [binary, "node", "add", "gateway", address, "--cluster", data_dir, "--json"]
    directory = Path(json.loads(subprocess.check_output(command))["nodes"][0]["directory"])
    with (directory / "node.toml").open("a") as config:
        config.write('[tuning.gateway]\ntls_identity_file = "identity.pem"\n')
    url, ca_file = f"https://{address}", directory / "trusted-cas.pem"
    with subprocess.Popen([binary, "gateway", "--config", directory]) as gateway:
        try:
            assert Client(url, cluster["token"], ca_file=ca_file).append(app, "m", b"a").offset == 0
            with pytest.raises(TailfoldError, match=r"untrusted_certificate.*not_saved"):
                Client(url, cluster["token"]).append(app, "m", b"a")
        finally:
            gateway.terminate()


def run_in_forked_process(target: Callable[[], object]) -> None:
    process = multiprocessing.get_context("fork").Process(target=target)
    process.start()
    process.join()
    assert process.exitcode == 0


def test_forked_copies_of_a_producer_save_all_their_records(client: Client, app: str) -> None:
    producer = client.create_producer(app)
    for _ in range(2):
        run_in_forked_process(lambda: producer.send("m", b"a").wait_for_receipt())
    assert [record.data for record in client.read_inputs(app, "m")] == [b"a", b"a"]


def test_receives_no_response_to_the_request_of_a_forked_process(client: Client, app: str) -> None:
    def exit_before_response() -> None:
        with mock.patch("http.client.HTTPConnection.getresponse", side_effect=lambda: os._exit(0)):
            client.append(app, "child", b"a")

    assert client.append(app, "parent", b"a").offset == 0
    run_in_forked_process(exit_before_response)
    assert client.append(app, "parent", b"b").offset == 1

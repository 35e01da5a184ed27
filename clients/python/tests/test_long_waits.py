"""Neither a long call nor a long idle period changes the outcome of an append."""

import socket
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from conftest import wait_until

from tailfold import Client, Record


def test_a_call_sends_no_record_after_its_receipt(
    client: Client, cluster: dict[str, Any], app: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The idempotency key of a repeated record can have expired."""
    caller, methods = Client(cluster["url"], cluster["token"]), []
    send_request = caller._transport.send_request

    def record_request(method: str, *arguments: object) -> bytes:
        response = send_request(method, *arguments)
        methods.append(method)
        return response

    monkeypatch.setattr(caller._transport, "send_request", record_request)
    monkeypatch.setattr("tailfold._calls.ATTEMPT_TIMEOUT_S", 0.1)
    client.pause(app)
    with ThreadPoolExecutor() as executor:
        call = executor.submit(caller.call, app, "a/b c", b"x", wait_s=120)
        wait_until(lambda: len(methods) >= 3 or call.done())
        client.resume(app)
    assert (call.result().offset, len(call.result().outputs)) == (0, 1)
    assert methods.count("POST") == 1


def test_sends_no_request_on_a_connection_that_the_gateway_has_closed(
    client: Client, app: str
) -> None:
    """Its unknown outcome would forbid replacing an expired producer."""
    client.append_many(app, [Record("m", b"a")])
    [(_, connection, _)] = client._transport._idle_connections
    connection.sock.shutdown(socket.SHUT_WR)
    assert connection.sock.recv(1) == b""
    body = b'{"key":"m","text":"b"}'
    assert b'"offset":1' in client._transport.send_request("POST", f"/v1/apps/{app}/inputs", body)

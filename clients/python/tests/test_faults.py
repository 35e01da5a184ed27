"""The client behind a proxy that breaks connections."""

import base64
import contextlib
import http.server
import itertools
import json
import select
import socket
import socketserver
import threading
from collections.abc import Iterator
from typing import Any
from urllib.parse import urlsplit

import pytest
from conftest import COUNTER_MODULE, wait_until

from tailfold import Client, Record, TailfoldError, _client


class BreakingProxy(socketserver.ThreadingTCPServer):
    """Closes a connection after the next element of `response_limits` bytes of responses."""

    daemon_threads = True

    def __init__(self, upstream_url: str) -> None:
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.upstream_port = urlsplit(upstream_url).port
        self.url = f"http://127.0.0.1:{self.server_address[1]}"
        self.response_limits = []
        self.request_bytes = bytearray()


class ProxyHandler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        limits = self.server.response_limits
        remaining_bytes = limits.pop(0) if limits else 1 << 60
        upstream = socket.create_connection(("127.0.0.1", self.server.upstream_port))
        with upstream, contextlib.suppress(ConnectionError):
            while True:
                source = select.select([self.request, upstream], [], [])[0][0]
                if not (chunk := source.recv(1 << 16)):
                    return
                if source is self.request:
                    self.server.request_bytes += chunk
                    upstream.sendall(chunk)
                    continue
                self.request.sendall(chunk[:remaining_bytes])
                remaining_bytes -= len(chunk)
                if remaining_bytes < 0:
                    return


@pytest.fixture
def proxy(cluster: dict[str, Any]) -> Iterator[BreakingProxy]:
    with BreakingProxy(cluster["url"]) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        yield proxy
        proxy.shutdown()


@pytest.fixture
def refusing_url() -> Iterator[str]:
    with socket.socket() as reserved:
        reserved.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{reserved.getsockname()[1]}"


def test_saves_once_when_responses_are_lost(
    client: Client, cluster: dict[str, Any], app: str, proxy: BreakingProxy
) -> None:
    proxy.response_limits += [0, 20, 1000]
    payloads = [b"%d" % index for index in range(500)]
    receipts = Client(proxy.url, cluster["token"]).append_many(
        app, [Record("m", data) for data in payloads]
    )
    assert not proxy.response_limits
    assert [receipt.offset for receipt in receipts] == list(range(500))
    assert [record.data for record in client.read_inputs(app, "m")] == payloads


@pytest.mark.parametrize("new_key_count", [0, 20])
def test_an_open_producer_saves_once_without_idempotency_keys(
    client: Client, cluster: dict[str, Any], app: str, proxy: BreakingProxy, new_key_count: int
) -> None:
    proxied = Client(proxy.url, cluster["token"])
    proxied.append_many(app, [Record("m", b"a")])
    proxied.close()
    proxy.response_limits += [0, 20, 1000]
    new_records = [Record(f"n{index}", b"a") for index in range(new_key_count)]
    receipts = proxied.append_many(app, [Record("m", b"a")] * 2000 + new_records)
    assert not proxy.response_limits
    assert b"idempotency_key" not in proxy.request_bytes
    assert [receipt.offset for receipt in receipts] == [*range(1, 2001)] + [0] * new_key_count
    assert client.describe_workload(app, "m").input_tail == 2001


def test_replaces_an_expired_producer_only_if_nothing_can_be_saved(
    cluster: dict[str, Any], app: str, proxy: BreakingProxy
) -> None:
    client = Client(proxy.url, cluster["token"])

    def change_secret() -> None:
        [[producer]] = client._appender._idle_producers.values()
        data = bytearray(base64.urlsafe_b64decode(producer.text + "=="))
        data[0] ^= 1
        producer.text = base64.urlsafe_b64encode(data).decode().rstrip("=")

    for offset in range(2):
        assert client.append_many(app, [Record("m", b"a")])[0].offset == offset
        change_secret()
    client.close()
    proxy.response_limits.append(0)
    with pytest.raises(TailfoldError) as failure:
        client.append_many(app, [Record("m", b"a")])
    assert (failure.value.code, failure.value.outcome) == ("producer_expired", "unknown")


def test_distinguishes_not_saved_from_unknown(
    cluster: dict[str, Any], app: str, proxy: BreakingProxy, refusing_url: str
) -> None:
    with pytest.raises(TailfoldError) as failure:
        Client(refusing_url, cluster["token"], timeout_s=0.2).append(app, "m", b"a")
    assert failure.value.outcome == "not_saved"

    proxy.response_limits += [0] * 1000
    with pytest.raises(TailfoldError) as failure:
        Client([proxy.url, refusing_url], cluster["token"], timeout_s=0.5).append(app, "m", b"a")
    assert failure.value.outcome == "unknown"


def test_uses_the_next_gateway(cluster: dict[str, Any], app: str, refusing_url: str) -> None:
    client = Client([refusing_url, cluster["url"]], cluster["token"])
    assert client.append(app, "m", b"a").offset == 0


def test_a_subscription_survives_broken_connections(
    client: Client, cluster: dict[str, Any], app: str, proxy: BreakingProxy
) -> None:
    client.append_many(app, [Record(f"m{index % 10}", b"a") for index in range(20_000)])
    proxy.response_limits += [0, 150, 5000, 400_000, 777]
    offsets = {f"m{index}": [] for index in range(10)}
    for batch in Client(proxy.url, cluster["token"]).subscribe(app):
        for output in batch.outputs:
            offsets[output.key].append(output.offset)
        if sum(map(len, offsets.values())) >= 20_000:
            break
    assert not proxy.response_limits
    assert all(received == list(range(2000)) for received in offsets.values())


@contextlib.contextmanager
def serve_failing_stream(message: str) -> Iterator[str]:
    """Yields the URL of a gateway whose streams have a cursor, a heartbeat and then an error."""
    error = {"error": {"code": "unavailable", "message": message}}
    body = "".join(json.dumps(line) + "\n" for line in [{"cursor": "c"}, {"cursor": "c"}, error])

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write(body.encode())

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_a_subscription_fails_while_its_outputs_stay_unreadable() -> None:
    with serve_failing_stream("unavailable: the archive is unavailable") as url:
        batches = Client(url, "token", timeout_s=0.1).subscribe("app", follow=False)
        with pytest.raises(TailfoldError, match="archive"):
            list(itertools.islice(batches, 100))


def test_an_idle_subscription_survives_any_number_of_gateway_restarts() -> None:
    with serve_failing_stream("unavailable: the gateway is stopping") as url:
        batches = Client(url, "token", timeout_s=1).subscribe("app")
        assert len(list(itertools.islice(batches, 100))) == 100


CUT_OFF_MESSAGE = "unavailable: the gateway is cut off from a shard; reconnect to another gateway"


def test_an_idle_subscription_survives_gateways_that_are_cut_off_in_turn(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    # Each stream lasts 40 s.
    monkeypatch.setattr(_client, "monotonic", itertools.count(step=40).__next__)
    with serve_failing_stream(CUT_OFF_MESSAGE) as url:
        batches = Client(url, "token", timeout_s=1).subscribe("app")
        assert len(list(itertools.islice(batches, 100))) == 100


def test_a_subscription_fails_while_its_only_gateway_is_cut_off() -> None:
    with serve_failing_stream(CUT_OFF_MESSAGE) as url:
        batches = Client(url, "token", timeout_s=0.1).subscribe("app")
        with pytest.raises(TailfoldError, match="cut off"):
            list(itertools.islice(batches, 100))


def test_a_late_attempt_of_resume_does_not_end_a_later_pause(
    client: Client, cluster: dict[str, Any], app: str, proxy: BreakingProxy
) -> None:
    client.append(app, "a", b"x")
    with Client(proxy.url, cluster["token"]) as proxied_client:
        # The proxy must record only the change.
        proxied_client._fetch_revision_header = client._fetch_revision_header
        proxied_client.resume(app)
    client.pause(app)
    with socket.create_connection(("127.0.0.1", proxy.upstream_port)) as connection:
        connection.sendall(proxy.request_bytes)
        assert connection.recv(1 << 16).startswith(b"HTTP/1.1 204")
    assert client.get_pause(app, "a")


def test_a_late_attempt_of_a_dismissal_does_not_close_a_later_fault(
    client: Client, cluster: dict[str, Any], app: str, proxy: BreakingProxy
) -> None:
    client.deploy(app, COUNTER_MODULE.read_bytes(), output_bytes_per_input=1, on_limit="reject")
    with Client(proxy.url, cluster["token"]) as proxied_client:
        assert proxied_client.dismiss_faults(app) == 0
    client.append(app, "a", b"x")
    wait_until(lambda: list(client.list_faults(app)))
    with socket.create_connection(("127.0.0.1", proxy.upstream_port)) as connection:
        connection.sendall(proxy.request_bytes)
        assert connection.recv(1 << 16).startswith(b"HTTP/1.1 200")
    # A retry returns the count of the attempt whose response was lost.
    proxy.response_limits[:] = [0]
    with Client(proxy.url, cluster["token"]) as proxied_client:
        assert proxied_client.dismiss_faults(app) == 1


def test_retries_a_release_once_when_its_response_is_lost(
    client: Client, cluster: dict[str, Any], app: str, proxy: BreakingProxy
) -> None:
    client.deploy(app, COUNTER_MODULE.read_bytes(), gas_per_input=10**7)
    client.deploy(app, COUNTER_MODULE.read_bytes(), gas_per_input=10**8, canary_percent=1)
    for send_change, expected_id in [(Client.promote, 4), (Client.rollback, 5)]:
        proxy.response_limits[:] = [0, 0]
        with Client(proxy.url, cluster["token"]) as proxied_client:
            # The lost responses must be those of the release.
            proxied_client._fetch_expected_header = client._fetch_expected_header
            proxied_client._fetch_revision_header = client._fetch_revision_header
            assert send_change(proxied_client, app) == expected_id
    assert [client.rollback(app, idempotency_key="k") for _ in range(2)] == [6, 6]


@pytest.mark.parametrize("is_first_outcome_unknown", [False, True])
def test_an_older_gateway_receives_no_retry_of_a_rollback(is_first_outcome_unknown: bool) -> None:
    paths = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write(b'[{"name": "app", "deployment": 2}]')

        def do_POST(self) -> None:
            paths.append(self.path)
            if is_first_outcome_unknown and len(paths) == 1:
                return
            error = {"code": "invalid_request", "message": "unknown field `idempotent`"}
            is_refused = "idempotent" in self.path
            self.send_response_only(400 if is_refused else 200)
            self.end_headers()
            body = {"error": error} if is_refused else {"deployment": 3}
            self.wfile.write(json.dumps(body).encode())

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        client = Client(f"http://127.0.0.1:{server.server_port}", "token")
        if is_first_outcome_unknown:
            with pytest.raises(TailfoldError, match="connection_failed"):
                client.rollback("app")
        else:
            assert client.rollback("app") == 3
        server.shutdown()
    assert paths.count("/v1/apps/app/rollback") == (not is_first_outcome_unknown)

"""Invalid keys, interrupted and slow reads, replaced authorities and frozen gateways."""

import contextlib
import http.server
import itertools
import json
import shutil
import socket
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

from tailfold import Client, Record, TailfoldError, _transport

STATE = {"offset": 1, "digest": "00", "state": 7}


def format_error(message: str) -> dict[str, Any]:
    return {"error": {"code": "unavailable", "message": message}}


def serve_gateway(
    get_response: Callable[[str], tuple[int, list[dict[str, Any]]]],
    tls_context: ssl.SSLContext | None = None,
) -> contextlib.AbstractContextManager[str]:
    """Yields a URL. `get_response` returns the status and the lines for a path."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            status, lines = get_response(self.path)
            body = "".join(json.dumps(line) + "\n" for line in lines).encode()
            with contextlib.suppress(ConnectionError):
                self.send_response_only(status)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

    return serve_handler(Handler, tls_context)


@contextlib.contextmanager
def serve_handler(
    handler: type[http.server.BaseHTTPRequestHandler], tls_context: ssl.SSLContext | None = None
) -> Iterator[str]:
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        if tls_context:
            server.socket = tls_context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"{'https' if tls_context else 'http'}://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@pytest.mark.parametrize("key", [".", ".."])
def test_sends_no_record_of_a_batch_with_a_reserved_key(client: Client, app: str, key: str) -> None:
    with pytest.raises(TailfoldError, match="reserved") as failure:
        client.append_many(app, [Record("m", b"x" * (1 << 20))] * 2 + [Record(key, b"x")])
    assert (failure.value.code, failure.value.outcome) == ("invalid_request", "not_saved")
    assert client.append(app, "m", b"x", idempotency_key=key).offset == 0


def test_lists_each_fault_once_across_retries() -> None:
    fields = {"input_offset": 0, "kind": "trap", "reason": "", "is_open": True}
    first, second = {"key": "a", **fields}, {"key": "b", **fields}
    timer, error = first | {"timer_id": 1}, format_error("the gateway is stopping")
    responses = [(503, [error]), (200, [timer, first, error]), (200, [second, timer, timer, first])]
    with serve_gateway(lambda _: responses.pop(0)) as url:
        faults = [(fault.key, fault.timer_id) for fault in Client(url, "token").list_faults("app")]
    assert faults == [("a", 1), ("a", None), ("b", None), ("a", 1)]


def test_list_faults_fails_at_its_timeout() -> None:
    with (
        serve_gateway(lambda _: (200, [format_error("the archive is unavailable")])) as url,
        pytest.raises(TailfoldError),
    ):
        list(Client(url, "token", timeout_s=0.1).list_faults("app"))


@pytest.mark.parametrize("method", ["get_state", "query", "list_faults"])
def test_a_read_can_outlast_the_attempt_timeout(
    monkeypatch: pytest.MonkeyPatch, method: str
) -> None:
    monkeypatch.setattr(_transport, "ATTEMPT_TIMEOUT_S", 0.05)

    def delay_response(path: str) -> tuple[int, list[dict[str, Any]]]:
        time.sleep(0.5)
        return 200, [] if "rejections" in path else [STATE]

    with serve_gateway(delay_response) as url:
        result = getattr(Client(url, "token"), method)("app", "m")
        assert list(result) == [] if method == "list_faults" else result.state == 7


@pytest.mark.parametrize("method", ["get_state", "list_faults"])
def test_a_read_leaves_several_frozen_gateways_behind_one_url(
    monkeypatch: pytest.MonkeyPatch, method: str
) -> None:
    monkeypatch.setattr(_transport, "ATTEMPT_TIMEOUT_S", 0.2)
    request_indexes, is_finished = itertools.count(), threading.Event()

    def freeze_first_requests(path: str) -> tuple[int, list[dict[str, Any]]]:
        if next(request_indexes) < 3:
            is_finished.wait()
        return 200, [] if "rejections" in path else [STATE]

    with serve_gateway(freeze_first_requests) as url:
        try:
            result = getattr(Client(url, "token"), method)("app", "m")
            assert list(result) == [] if method == "list_faults" else result.state == 7
        finally:
            is_finished.set()


def test_each_connection_trusts_the_current_ca_file(data_dir: Path, tmp_path: Path) -> None:
    nodes, ca_file = data_dir / "nodes", tmp_path / "trusted-cas.pem"
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls_context.load_cert_chain(nodes / "gateway-0/identity.pem")
    # This certificate has not signed the gateway's.
    unrelated_pem = (nodes / "client-0/identity.pem").read_bytes()
    ca_file.write_bytes(unrelated_pem)
    with serve_gateway(lambda _: (200, [STATE]), tls_context) as url:
        client = Client(url, "token", ca_file=ca_file)
        shutil.copyfile(nodes / "client-0/trusted-cas.pem", ca_file)
        assert client.get_state("app", "m").state == 7
        ca_file.write_bytes(b"")
        assert client.get_state("app", "m").state == 7
        ca_file.unlink()
        assert client.get_state("app", "m").state == 7
        ca_file.write_bytes(unrelated_pem)
        with pytest.raises(TailfoldError, match="untrusted_certificate"):
            client.get_state("app", "m")


@pytest.mark.parametrize(("scheme", "record_bytes"), [("http", 1), ("http", 1 << 20), ("https", 1)])
def test_leaves_frozen_gateways_before_the_attempt_timeout(
    cluster: dict[str, Any],
    app: str,
    monkeypatch: pytest.MonkeyPatch,
    scheme: str,
    record_bytes: int,
) -> None:
    # An attempt that times out leaves no time for a retry.
    monkeypatch.setattr(_transport, "ATTEMPT_TIMEOUT_S", 60.0)
    # The kernel completes connections to a listener that never accepts them.
    with socket.create_server(("127.0.0.1", 0)) as listener:
        frozen_url = f"{scheme}://127.0.0.1:{listener.getsockname()[1]}"
        urls = [frozen_url, frozen_url, cluster["url"]]
        with Client(urls, cluster["token"], timeout_s=60) as client:
            receipts = client.append_many(app, [Record("m", b"a" * record_bytes)] * 2)
    assert [receipt.offset for receipt in receipts] == [0, 1]


@pytest.mark.parametrize(
    ("readiness_error", "alternative_status"),
    [
        (None, 200),
        ("gateway-0 is draining", 200),
        ("the gateway reaches no shard", 503),
    ],
)
def test_keeps_a_slow_request_unless_another_gateway_can_do_better(
    readiness_error: str | None, alternative_status: int
) -> None:
    probes = threading.Semaphore(0)

    def respond_after_probes(path: str) -> tuple[int, list[dict[str, Any]]]:
        if path == "/readyz":
            probes.release()
            return (503, [format_error(readiness_error)]) if readiness_error else (200, [])
        return 200, [STATE] if all(probes.acquire(timeout=30) for _ in range(2)) else []

    with (
        serve_gateway(respond_after_probes) as url,
        serve_gateway(lambda _: (alternative_status, [])) as alternative_url,
    ):
        transport = _transport.Transport([url, alternative_url], "token", None, 30)
        assert json.loads(transport.send_request("GET", "/slow")) == STATE


@pytest.mark.parametrize("header_end", [b"", b"content-type: appl", b"transfer-encoding: chu"])
def test_retries_a_response_that_ends_inside_its_header(header_end: bytes) -> None:
    body = b'{"key":"a","input_offset":0,"kind":"trap","reason":"","is_open":true}\n'
    endings = [header_end, b"content-length: %d\r\n\r\n%b" % (len(body), body)]

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.wfile.write(b"HTTP/1.1 200 OK\r\n" + endings.pop(0))

    with serve_handler(Handler) as url:
        assert [fault.key for fault in Client(url, "token").list_faults("app")] == ["a"]

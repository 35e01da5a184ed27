"""HTTP connections to the gateways, and the retry schedule."""

import http.client
import ipaddress
import json
import os
import random
import selectors
import ssl
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent import futures
from contextlib import contextmanager, suppress
from functools import partial
from itertools import chain
from typing import Any, TypeVar
from urllib.parse import SplitResult, urlsplit

from ._errors import TailfoldError, parse_error
from ._monitored_socket import CHECK_INTERVAL_S, MonitoredSocket

# Longer than the 5 s between the heartbeats of a subscription.
ATTEMPT_TIMEOUT_S = 12.0
_MAX_BACKOFF_S = 0.5
_READ_SIZE_BYTES = 1 << 20
_MAX_IDLE_CONNECTIONS = 16
# A gateway closes a connection after 120 s, which must not coincide with a request.
_MAX_IDLE_DURATION_S = 60.0

_Result = TypeVar("_Result")
# The process id and URL index, the connection, and the time of its last response.
_IdleConnection = tuple[tuple[int, int], http.client.HTTPConnection, float]


class Backoff:
    """Delays between the attempts of one operation, until its timeout."""

    def __init__(self, timeout_s: float) -> None:
        self._deadline = time.monotonic() + timeout_s
        self._delay_s = 0.005

    def wait_for_retry(self, error: TailfoldError) -> bool:
        """Sleeps and returns True if the operation that failed with `error` is to be retried."""
        if not error.is_transient or time.monotonic() + self._delay_s >= self._deadline:
            return False
        time.sleep(self._delay_s * random.uniform(0.5, 1.0))
        self._delay_s = min(2 * self._delay_s, _MAX_BACKOFF_S)
        return True


class ReadBackoff(Backoff):
    """Also runs the attempts of a read, which can take longer than `ATTEMPT_TIMEOUT_S`.

    A timeout means either a slow read or a frozen gateway behind a load balancer. The next attempt
    therefore lasts until `ATTEMPT_TIMEOUT_S` past the deadline, and short ones run beside it.
    """

    def __init__(self, timeout_s: float) -> None:
        super().__init__(timeout_s)
        self._has_timed_out = False

    def run_attempt(self, send: Callable[[float | None], _Result]) -> _Result:
        """Returns the first result of `send`, whose argument is a timeout in seconds."""
        if not self._has_timed_out:
            return send(None)
        remaining_s = max(0.0, self._deadline - time.monotonic())
        long_attempt = _start_thread(partial(send, remaining_s + ATTEMPT_TIMEOUT_S))
        next_start_time = time.monotonic() + ATTEMPT_TIMEOUT_S
        while not futures.wait([long_attempt], max(0.0, next_start_time - time.monotonic())).done:
            next_start_time = time.monotonic() + ATTEMPT_TIMEOUT_S
            short_attempt = _start_thread(partial(send, None))
            futures.wait([long_attempt, short_attempt], return_when=futures.FIRST_COMPLETED)
            if short_attempt.done():
                error = short_attempt.exception()
                if not (isinstance(error, TailfoldError) and error.is_transient):
                    return short_attempt.result()
        return long_attempt.result()

    def wait_for_retry(self, error: TailfoldError) -> bool:
        self._has_timed_out |= isinstance(error.__cause__, TimeoutError)
        return super().wait_for_retry(error)


def _start_thread(function: Callable[[], _Result]) -> futures.Future[_Result]:
    """Unlike an executor's thread, this one does not delay the exit of the process."""
    future: futures.Future[_Result] = futures.Future()

    def run_function() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return future


def parse_lines(body: bytes) -> list[dict[str, Any]]:
    """Parses JSON Lines with one call of the decoder, which is faster than one for each line."""
    lines: list[dict[str, Any]] = json.loads(b"[%b]" % body.rstrip(b"\n").replace(b"\n", b","))
    return lines


def _parse_url(url: str) -> SplitResult:
    parts = urlsplit(url)
    if parts.scheme not in ("http", "https") or not parts.hostname:
        raise ValueError(f"url={url!r} must start with http:// or https:// and name a host")
    if parts.scheme == "http" and not _is_loopback(parts.hostname):
        raise ValueError(f"url={url!r} would send the token unencrypted; use https://")
    return parts


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _is_open(connection: http.client.HTTPConnection) -> bool:
    """An idle socket is readable once its peer has closed it. A request on it would fail with an
    unknown outcome."""
    if connection.sock is None:
        return False
    with selectors.DefaultSelector() as selector:
        selector.register(connection.sock, selectors.EVENT_READ)
        return not selector.select(0)


class Transport:
    """Sends each request once, to the current gateway. A transient failure selects the next.

    A request that waits also fails once its gateway is not ready and another one is.
    """

    def __init__(
        self, urls: Sequence[str], token: str, ca_file: str | None, timeout_s: float
    ) -> None:
        if not urls:
            raise ValueError("url is empty; pass at least one gateway")
        token = token.strip()
        # http.client would quote an invalid header value, and so the token, in its exception.
        if not (token.isascii() and token.isprintable()):
            raise ValueError("token contains a character that is not printable ASCII")
        self._urls = [_parse_url(url) for url in urls]
        self._url_index = 0
        self._headers = {"Authorization": f"Bearer {token}"}
        uses_tls = any(url.scheme == "https" for url in self._urls)
        self._ca_file = ca_file and os.path.abspath(ca_file)
        self._tls_context = ssl.create_default_context(cafile=ca_file) if uses_tls else None
        # A forked process must not share a socket.
        self._idle_connections: deque[_IdleConnection] = deque()
        self._attempt_timeout_s = min(timeout_s, ATTEMPT_TIMEOUT_S)

    def close(self) -> None:
        while (idle := self._pop_idle_connection()) is not None:
            idle[1].close()

    def send_request(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        timeout_s: float | None = None,
        headers: dict[str, str] | None = None,
        *,
        can_retry: bool = True,
    ) -> bytes:
        """Without `can_retry`, it waits for `timeout_s` even if the gateway is not ready."""
        timeout_s = timeout_s or self._attempt_timeout_s
        with self._open_response(method, path, body, timeout_s, headers, can_retry) as response:
            return response.read()

    def stream_lines(
        self,
        path: str,
        timeout_s: float | None = None,
        body: bytes | None = None,
        parse: Callable[[bytes], list[dict[str, Any]]] = parse_lines,
    ) -> Iterator[list[dict[str, Any]]]:
        """Yields the lines of a response as they arrive. Raises if its last line is an error."""
        method = "GET" if body is None else "POST"
        with self._open_response(method, path, body, timeout_s or ATTEMPT_TIMEOUT_S) as response:
            partial_line = b""
            while chunk := response.read1(_READ_SIZE_BYTES):
                complete_lines, _, partial_line = (partial_line + chunk).rpartition(b"\n")
                lines = parse(complete_lines)
                if lines and "error" in lines[-1]:
                    yield lines[:-1]
                    raise parse_error(lines[-1])
                yield lines
            if partial_line or response.length:
                raise http.client.IncompleteRead(partial_line)

    def open_stream(self, path: str, timeout_s: float | None) -> Iterator[list[dict[str, Any]]]:
        """Like `stream_lines`, and returns only after the response has begun."""
        stream = self.stream_lines(path, timeout_s)
        return chain([next(stream, [])], stream)

    def _pop_idle_connection(self) -> _IdleConnection | None:
        try:
            return self._idle_connections.pop()
        except IndexError:
            return None

    def _get_connection(self, url_index: int) -> http.client.HTTPConnection:
        while (idle := self._pop_idle_connection()) is not None:
            owner, connection, used_at_s = idle
            is_recent = time.time() - used_at_s < _MAX_IDLE_DURATION_S
            if owner == (os.getpid(), url_index) and is_recent and _is_open(connection):
                return connection
            connection.close()
        url = self._urls[url_index]
        if url.scheme == "https":
            self._reload_ca_file()
            return http.client.HTTPSConnection(url.netloc, context=self._tls_context)
        return http.client.HTTPConnection(url.netloc)

    def _reload_ca_file(self) -> None:
        """Keeps the previous authorities while `ca_file` is missing or invalid, as in a copy."""
        if self._ca_file:
            with suppress(OSError):
                self._tls_context = ssl.create_default_context(cafile=self._ca_file)

    def _connect(
        self,
        connection: http.client.HTTPConnection,
        timeout_s: float,
        check_peer: Callable[[], None] | None,
    ) -> None:
        if connection.sock is None and check_peer and timeout_s > CHECK_INTERVAL_S:
            connection.timeout = CHECK_INTERVAL_S
            try:
                connection.connect()
            except TimeoutError:
                connection.close()
                check_peer()
        if connection.sock is None:
            connection.timeout = timeout_s
            connection.connect()
        if len(self._urls) == 1:
            connection.sock.settimeout(timeout_s)
            return
        if not isinstance(connection.sock, MonitoredSocket):
            # A later failover could leave a long request, such as a dry run, no time for a retry.
            connection.sock = MonitoredSocket(connection.sock, self._attempt_timeout_s)
        connection.sock.set_timeout(timeout_s, check_peer)

    def _probe_gateway(self, url_index: int) -> TailfoldError | None:
        """Returns None if the gateway is ready."""
        try:
            with self._start_request(url_index, "GET", "/readyz", None, CHECK_INTERVAL_S) as probe:
                probe.read()
        except TailfoldError as error:
            return error
        return None

    def _check_gateway(self, url_index: int) -> None:
        """Selects a ready gateway and raises, if the one at `url_index` cannot serve requests."""
        error = self._probe_gateway(url_index)
        # A draining gateway is not ready, and still completes its requests.
        if error is None or not error.is_transient or "is draining" in error.message:
            return
        for distance in range(1, len(self._urls)):
            other_index = (url_index + distance) % len(self._urls)
            if self._probe_gateway(other_index) is None:
                self._url_index = other_index
                raise ConnectionAbortedError(f"the gateway is not ready: {error.message}")

    @contextmanager
    def _open_response(
        self,
        method: str,
        path: str,
        body: bytes | None,
        timeout_s: float,
        headers: dict[str, str] | None = None,
        can_retry: bool = True,
    ) -> Iterator[http.client.HTTPResponse]:
        url_index = self._url_index
        can_fail_over = can_retry and len(self._urls) > 1
        check_peer = partial(self._check_gateway, url_index) if can_fail_over else None
        try:
            with self._start_request(
                url_index, method, path, body, timeout_s, headers, check_peer
            ) as response:
                yield response
        except TailfoldError as error:
            if error.is_transient and self._url_index == url_index:
                self._url_index = (url_index + 1) % len(self._urls)
            raise

    @contextmanager
    def _start_request(
        self,
        url_index: int,
        method: str,
        path: str,
        body: bytes | None,
        timeout_s: float,
        headers: dict[str, str] | None = None,
        check_peer: Callable[[], None] | None = None,
    ) -> Iterator[http.client.HTTPResponse]:
        headers = self._headers | (headers or {})
        url = self._urls[url_index]
        connection = self._get_connection(url_index)
        is_reusable = is_sent = False
        try:
            self._connect(connection, timeout_s, check_peer)
            is_sent = True
            connection.request(method, url.path.rstrip("/") + path, body, headers)
            response = connection.getresponse()
            # http.client takes the end of the connection for the end of the header.
            if response.length is None and not response.chunked and not response.peek(1):
                raise http.client.IncompleteRead(b"")
            if response.status >= 300:
                raise _read_error(response)
            yield response
            is_reusable = response.isclosed()
        except (OSError, http.client.HTTPException) as cause:
            is_untrusted = isinstance(cause, ssl.SSLCertVerificationError)
            raise TailfoldError(
                "untrusted_certificate" if is_untrusted else "connection_failed",
                f"{url.netloc}: {cause!r}",
                None if is_sent or method != "POST" else "not_saved",
            ) from cause
        finally:
            if is_reusable and len(self._idle_connections) < _MAX_IDLE_CONNECTIONS:
                self._idle_connections.append(((os.getpid(), url_index), connection, time.time()))
            else:
                connection.close()


def _read_error(response: http.client.HTTPResponse) -> TailfoldError:
    body = response.read()
    try:
        return parse_error(json.loads(body))
    except (ValueError, KeyError, TypeError):
        # A load balancer answers in its own format.
        code = "unavailable" if response.status in (502, 503, 504) else "http_error"
        return TailfoldError(code, f"status={response.status}, body={body[:200]!r}")

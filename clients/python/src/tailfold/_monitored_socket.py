"""A socket whose wait for its peer can be ended before its timeout."""

import io
import socket
from collections.abc import Callable
from time import monotonic
from typing import Any, TypeVar

CHECK_INTERVAL_S = 2.0

_Data = TypeVar("_Data")


class MonitoredSocket:
    """The part of a socket's interface that `http.client` uses.

    A read or write calls `check_peer` after each `CHECK_INTERVAL_S` without progress, for up to
    `check_duration_s`. It fails if that raises, or after `timeout_s` without progress.
    """

    def __init__(self, inner: socket.socket, check_duration_s: float) -> None:
        self.inner = inner
        self._check_duration_s = check_duration_s
        self._timeout_s = CHECK_INTERVAL_S
        self._check_peer: Callable[[], None] | None = None

    def set_timeout(self, timeout_s: float, check_peer: Callable[[], None] | None) -> None:
        self._timeout_s, self._check_peer = timeout_s, check_peer

    def fileno(self) -> int:
        return self.inner.fileno()

    def sendall(self, data: bytes) -> None:
        remainder = memoryview(data)
        while remainder:
            remainder = remainder[self.transfer_bytes(self.inner.send, remainder) :]

    def makefile(self, _mode: str) -> io.BufferedReader:
        return io.BufferedReader(_Reader(self))

    def close(self) -> None:
        self.inner.close()

    def transfer_bytes(self, operation: Callable[[_Data], int], data: _Data) -> int:
        start_time = monotonic()
        check_deadline = start_time + min(self._timeout_s, self._check_duration_s)
        while self._check_peer and monotonic() + CHECK_INTERVAL_S < check_deadline:
            self.inner.settimeout(CHECK_INTERVAL_S)
            try:
                return operation(data)
            except TimeoutError as error:
                if error.errno is not None:  # The kernel has closed the connection.
                    raise
            self._check_peer()
        # A timeout of 0 would make the socket non-blocking.
        self.inner.settimeout(max(start_time + self._timeout_s - monotonic(), 0.001))
        return operation(data)


class _Reader(io.RawIOBase):
    def __init__(self, source: MonitoredSocket) -> None:
        self._source = source
        # Keeps the descriptor open for a response that outlives its connection.
        self._file = source.inner.makefile("rb", buffering=0)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:  # noqa: ANN401
        return self._source.transfer_bytes(self._source.inner.recv_into, buffer)

    def close(self) -> None:
        self._file.close()
        super().close()

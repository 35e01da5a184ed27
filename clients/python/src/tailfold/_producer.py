"""A producer that batches appends on a background thread."""

import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from typing import NamedTuple, Self

from ._appends import (
    REQUEST_SIZE_BYTES,
    AppendResult,
    build_overtaking_error,
    encode_line,
)
from ._errors import TailfoldError
from ._types import Receipt

_MAX_QUEUED_BATCHES = 4


class _Batch:
    def __init__(self) -> None:
        self.lines: list[str] = []
        self.size_bytes = 0
        self.results: Future[list[AppendResult]] = Future()


class PendingAppend(NamedTuple):
    """The result of `Producer.send`."""

    batch_results: Future[list[AppendResult]]
    batch_index: int

    def wait_for_receipt(self) -> Receipt:
        result = self.batch_results.result()[self.batch_index]
        if isinstance(result, TailfoldError):
            raise result
        return result


class Producer:
    """Appends records in the order of `send`. Use it in a `with` statement.

    A record is sent at once if no request is in flight, and otherwise with the next request.
    After a record fails, including with a key conflict, no further request is sent: `send`,
    `flush` and `close` raise, and each queued record fails without being sent.
    """

    def __init__(self, append_lines: Callable[[list[str]], list[AppendResult]]) -> None:
        self._append_lines = append_lines
        self._lock = threading.Lock()
        self._changed = threading.Condition(self._lock)
        self._queue: deque[_Batch] = deque()
        self._last_batch: _Batch | None = None
        self._error: TailfoldError | None = None
        self._is_closed = False
        # Not a daemon: records that were sent before the main thread ended are still saved.
        self._thread: threading.Thread | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def send(self, key: str, data: bytes, idempotency_key: str | None = None) -> PendingAppend:
        """Queues one record. Blocks while about 8 MiB are queued."""
        line = encode_line(key, data, idempotency_key)
        with self._lock:
            while len(self._queue) > _MAX_QUEUED_BATCHES:
                self._changed.wait()
            if self._error:
                raise build_overtaking_error(self._error, line) from self._error
            if self._is_closed:
                raise ValueError("the producer is closed")
            if not self._queue or self._queue[-1].size_bytes >= REQUEST_SIZE_BYTES:
                self._start_batch()
            batch = self._queue[-1]
            batch.lines.append(line)
            batch.size_bytes += len(line)
            return PendingAppend(batch.results, len(batch.lines) - 1)

    def flush(self) -> None:
        """Waits until every record is saved, or raises the first failure."""
        if batch := self._last_batch:
            batch.results.result()
        if self._error:
            raise self._error

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
        self.flush()

    def _start_batch(self) -> None:
        self._last_batch = _Batch()
        self._queue.append(self._last_batch)
        if self._thread is None:
            self._thread = threading.Thread(target=self._send_batches, name="tailfold-producer")
            self._thread.start()

    def _send_batches(self) -> None:
        """Runs until the queue is empty."""
        while batch := self._take_batch():
            results: list[AppendResult]
            if self._error:
                results = [build_overtaking_error(self._error, line) for line in batch.lines]
            else:
                try:
                    results = self._append_lines(batch.lines)
                except Exception as cause:  # Waiting callers would otherwise block forever.
                    error = TailfoldError("internal", repr(cause), "unknown")
                    results = [error] * len(batch.lines)
                errors = (result for result in results if isinstance(result, TailfoldError))
                self._error = next(errors, None)
            batch.results.set_result(results)

    def _take_batch(self) -> _Batch | None:
        with self._lock:
            self._changed.notify_all()
            if self._queue:
                return self._queue.popleft()
            self._thread = None
            return None

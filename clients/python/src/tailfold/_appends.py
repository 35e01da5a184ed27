"""Appends with retries.

A request names a producer, which holds a sequence for each shard, so a retry at any gateway is
saved once. One request is in flight at a time, and the gateway saves no record of a workload after
an earlier one of the same request has failed. So each workload's records are saved in order.
"""

import os
import secrets
import time
from binascii import b2a_base64
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from datetime import datetime
from functools import lru_cache
from json.encoder import encode_basestring_ascii

from ._errors import Outcome, TailfoldError, parse_error
from ._transport import Backoff, Transport, parse_lines
from ._types import Receipt

MAX_RECORD_BYTES = 1 << 20
MAX_KEY_BYTES = 256
# A request ends with the line that reaches this size.
REQUEST_SIZE_BYTES = 2 << 20
_MAX_REQUEST_LINE_COUNT = 65_536
# Half of the idle time after which a shard forgets a producer.
_PRODUCER_LIFETIME_S = 1800.0
_NEW_PRODUCER = "new"
# Tells a restored cluster that the caller gave no idempotency key, so the input is new.
_GENERATED_KEY_SUFFIX = "~tailfold"
# Every attempt of a request gets these refusals.
_REPEATABLE_CODES = frozenset(
    {
        "idempotency_conflict",
        "invalid_request",
        "permission_denied",
        "too_large",
        "unknown_application",
    }
)

AppendResult = Receipt | TailfoldError

_parse_timestamp = lru_cache(maxsize=1024)(datetime.fromisoformat)


def encode_line(key: str, data: bytes, idempotency_key: str | None) -> str:
    """Raises a "not_saved" error for a record that the gateway would refuse."""
    if len(data) > MAX_RECORD_BYTES:
        message = f"the record has {len(data)} bytes, limit_bytes={MAX_RECORD_BYTES}"
        raise TailfoldError("too_large", message, "not_saved")
    if key in (".", ".."):
        message = f"key={key!r} is reserved, because HTTP clients remove it from a URL's path"
        raise TailfoldError("invalid_request", message, "not_saved")
    line = (
        f'{{"key":{_encode_key("key", key)},"data":"{b2a_base64(data, newline=False).decode()}"}}\n'
    )
    return line if idempotency_key is None else _add_idempotency_key(line, idempotency_key)


def _encode_key(name: str, key: str) -> str:
    if not 0 < len(key.encode()) <= MAX_KEY_BYTES:
        message = f"{name} has {len(key.encode())} bytes, expected 1 to {MAX_KEY_BYTES}"
        raise TailfoldError("invalid_request", message, "not_saved")
    return encode_basestring_ascii(key)


def _add_idempotency_key(line: str, idempotency_key: str) -> str:
    return f'{{"idempotency_key":{_encode_key("idempotency_key", idempotency_key)},{line[1:]}'


def _has_idempotency_key(line: str) -> bool:
    return line.startswith('{"idempotency_key"')


def ensure_idempotency_key(line: str) -> str:
    """A generated key starts with the time, because increasing keys need no lookup."""
    if _has_idempotency_key(line):
        return line
    key = f"{time.time_ns():016x}{secrets.token_urlsafe(12)}{_GENERATED_KEY_SUFFIX}"
    return _add_idempotency_key(line, key)


def build_age_header(first_attempt_at_s: float) -> dict[str, str]:
    """Makes the gateway refuse a retry that can outlast its idempotency key.

    The argument is from `time.time`, because the monotonic clock stops in a suspended machine.
    """
    return {"Retry-Age": f"{max(0.0, time.time() - first_attempt_at_s):.3f}s"}


def build_overtaking_error(cause: TailfoldError, line: str) -> TailfoldError:
    """Returns the result of `line`, which is not sent because of `cause`."""
    outcome: Outcome = "unknown" if _has_idempotency_key(line) else "not_saved"
    return TailfoldError(cause.code, f"an earlier record failed: {cause.message}", outcome)


def include_other_appends(error: TailfoldError, line: str) -> TailfoldError:
    """Another append can save the record if the caller has given `line` an idempotency key."""
    is_refused = error.outcome == "not_saved" and error.code not in _REPEATABLE_CODES
    if is_refused and _has_idempotency_key(line):
        return TailfoldError(error.code, error.message, "unknown")
    return error


def _find_failures(results: Iterable[AppendResult]) -> dict[int, TailfoldError]:
    """Returns the errors by index. A key conflict is a final answer, so it is not included."""
    return {
        index: result
        for index, result in enumerate(results)
        if isinstance(result, TailfoldError) and result.code != "idempotency_conflict"
    }


@dataclass
class _ProducerState:
    text: str = _NEW_PRODUCER
    # The monotonic clock stops while a machine is suspended.
    created_at_s: float = field(default_factory=time.time)
    process_id: int = field(default_factory=os.getpid)


class Appender:
    """Thread-safe. Each concurrent operation, and each forked process, has its own producer."""

    def __init__(self, transport: Transport, timeout_s: float) -> None:
        self._transport = transport
        self._timeout_s = timeout_s
        self._idle_producers: defaultdict[str, list[_ProducerState]] = defaultdict(list)

    def append_line(self, path: str, line: str) -> AppendResult:
        """Uses an idempotency key, which saves the request that opens a producer's session."""
        [result] = self._append_with_retries(path, [ensure_idempotency_key(line)], None)
        return result if isinstance(result, Receipt) else include_other_appends(result, line)

    def append_lines(self, path: str, lines: list[str]) -> list[AppendResult]:
        """Returns one result for each line."""
        results: list[AppendResult] = []
        for request_lines in _split_lines(lines):
            producer = self._take_producer(path)
            request_results = self._append_with_retries(path, request_lines, producer)
            failures = _find_failures(request_results)
            for index, error in failures.items():
                request_results[index] = include_other_appends(error, request_lines[index])
            results += request_results
            if failures:
                cause, unsent_lines = failures[min(failures)], lines[len(results) :]
                results += [build_overtaking_error(cause, line) for line in unsent_lines]
                return results
            self._idle_producers[path].append(producer)
        return results

    def _take_producer(self, path: str) -> _ProducerState:
        while True:
            try:
                producer = self._idle_producers[path].pop()
            except IndexError:
                return _ProducerState()
            age_s = time.time() - producer.created_at_s
            if producer.process_id == os.getpid() and age_s < _PRODUCER_LIFETIME_S:
                return producer

    def _append_with_retries(
        self, path: str, lines: list[str], producer: _ProducerState | None
    ) -> list[AppendResult]:
        backoff, started_at_s = Backoff(self._timeout_s), time.time()
        results = self._append_once(path, lines, producer)
        while failures := _find_failures(results):
            errors = [error for error in failures.values() if error.code != "producer_opened"]
            if producer and _can_replace_producer(errors):
                producer.text = _NEW_PRODUCER
                errors = [error for error in errors if error.code != "producer_expired"]
            is_transient = all(error.is_transient for error in errors)
            if errors and not (is_transient and backoff.wait_for_retry(errors[0])):
                break
            needs_key = not producer and any(error.outcome == "unknown" for error in errors)
            headers = build_age_header(started_at_s) if needs_key else None
            retried_lines = [lines[index] for index in failures]
            retried = self._append_once(path, retried_lines, producer, headers)
            for index, result in zip(failures, retried, strict=True):
                results[index] = result
            # A refused retry says nothing about an earlier transmission.
            for index, error in _find_failures(results).items():
                if failures[index].outcome == "unknown":
                    results[index] = TailfoldError(error.code, error.message, "unknown")
        for index, error in failures.items():
            if error.code == "producer_opened":
                results[index] = TailfoldError(errors[0].code, errors[0].message, "not_saved")
        return results

    def _append_once(
        self,
        path: str,
        lines: list[str],
        producer: _ProducerState | None,
        headers: dict[str, str] | None = None,
    ) -> list[AppendResult]:
        query = f"?producer={producer.text}" if producer else ""
        try:
            content = "".join(lines).encode()
            body = self._transport.send_request("POST", path + query, content, headers=headers)
        except TailfoldError as error:
            error.outcome = error.outcome or "unknown"
            return [error] * len(lines)
        responses = parse_lines(body)
        expected_count = len(lines) + (producer is not None)
        if len(responses) != expected_count:
            message = f"expected {expected_count} lines, received {len(responses)}"
            return [TailfoldError("outcome_unknown", message, "unknown")] * len(lines)
        if producer:
            producer.text = responses.pop()["producer"]
        return [
            parse_error(line)
            if "error" in line
            else Receipt(line["offset"], _parse_timestamp(line["timestamp"]))
            for line in responses
        ]


def _can_replace_producer(errors: list[TailfoldError]) -> bool:
    is_expired = any(error.code == "producer_expired" for error in errors)
    return is_expired and all(error.outcome == "not_saved" for error in errors)


def _split_lines(lines: list[str]) -> Iterator[list[str]]:
    start = size_bytes = 0
    for end, line in enumerate(lines, 1):
        size_bytes += len(line)
        if size_bytes >= REQUEST_SIZE_BYTES or end in (len(lines), start + _MAX_REQUEST_LINE_COUNT):
            yield lines[start:end]
            start, size_bytes = end, 0

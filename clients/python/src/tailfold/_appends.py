"""Appends with retries.

Every record has an idempotency key before its first transmission, so a retry is saved once. One
request is in flight at a time, and the gateway saves no record of a workload after an earlier
one of the same request has failed. So each workload's records are saved in order.
"""

import secrets
from binascii import b2a_base64
from collections.abc import Iterable, Iterator
from datetime import datetime
from functools import lru_cache
from json.encoder import encode_basestring_ascii

from ._errors import TailfoldError, parse_error
from ._transport import Backoff, Transport, parse_lines
from ._types import Receipt, Record

MAX_RECORD_BYTES = 1 << 20
MAX_KEY_BYTES = 256
# A request ends with the line that reaches this size.
REQUEST_SIZE_BYTES = 2 << 20

AppendResult = Receipt | TailfoldError

_parse_timestamp = lru_cache(maxsize=1024)(datetime.fromisoformat)


def encode_line(key: str, data: bytes, idempotency_key: str) -> str:
    """Raises a "not_saved" error for a record that the gateway would refuse."""
    if len(data) > MAX_RECORD_BYTES:
        message = f"the record has {len(data)} bytes, limit_bytes={MAX_RECORD_BYTES}"
        raise TailfoldError("too_large", message, "not_saved")
    if not (
        0 < len(key.encode()) <= MAX_KEY_BYTES
        and 0 < len(idempotency_key.encode()) <= MAX_KEY_BYTES
    ):
        message = (
            f"key has {len(key.encode())} bytes and idempotency_key has "
            f"{len(idempotency_key.encode())}, expected 1 to {MAX_KEY_BYTES} each"
        )
        raise TailfoldError("invalid_request", message, "not_saved")
    return (
        f'{{"key":{encode_basestring_ascii(key)},'
        f'"idempotency_key":{encode_basestring_ascii(idempotency_key)},'
        f'"data":"{b2a_base64(data, newline=False).decode()}"}}\n'
    )


def generate_idempotency_keys() -> Iterator[str]:
    prefix = secrets.token_urlsafe(16)
    return (f"{prefix}{index}" for index in range(1 << 64))


def encode_lines(records: Iterable[Record]) -> list[str]:
    keys = generate_idempotency_keys()
    return [
        encode_line(key, data, next(keys) if idempotency_key is None else idempotency_key)
        for key, data, idempotency_key in records
    ]


def build_overtaking_error(cause: TailfoldError) -> TailfoldError:
    return TailfoldError(cause.code, f"an earlier record failed: {cause.message}", "not_saved")


def _find_failures(results: Iterable[AppendResult]) -> dict[int, TailfoldError]:
    """Returns the errors by index. A key conflict is a final answer, so it is not included."""
    return {
        index: result
        for index, result in enumerate(results)
        if isinstance(result, TailfoldError) and result.code != "idempotency_conflict"
    }


def append_lines(
    transport: Transport, path: str, lines: list[str], timeout_s: float
) -> list[AppendResult]:
    """Returns one result for each line."""
    results: list[AppendResult] = []
    for request_lines in _split_lines(lines):
        request_results = _append_with_retries(transport, path, request_lines, timeout_s)
        results += request_results
        if failures := _find_failures(request_results):
            error = build_overtaking_error(failures[min(failures)])
            return results + [error] * (len(lines) - len(results))
    return results


def _split_lines(lines: list[str]) -> Iterator[list[str]]:
    start = size_bytes = 0
    for end, line in enumerate(lines, 1):
        size_bytes += len(line)
        if size_bytes >= REQUEST_SIZE_BYTES or end == len(lines):
            yield lines[start:end]
            start, size_bytes = end, 0


def _append_with_retries(
    transport: Transport, path: str, lines: list[str], timeout_s: float
) -> list[AppendResult]:
    backoff = Backoff(timeout_s)
    results = _append_once(transport, path, lines)
    while failures := _find_failures(results):
        is_transient = all(error.is_transient for error in failures.values())
        if not is_transient or not backoff.wait_for_retry(failures[min(failures)]):
            break
        retried = _append_once(transport, path, [lines[index] for index in failures])
        for index, result in zip(failures, retried, strict=True):
            results[index] = result
        # A refused retry says nothing about an earlier transmission.
        for index, error in _find_failures(results).items():
            if failures[index].outcome == "unknown":
                results[index] = TailfoldError(error.code, error.message, "unknown")
    return results


def _append_once(transport: Transport, path: str, lines: list[str]) -> list[AppendResult]:
    try:
        body = transport.send_request("POST", path, "".join(lines).encode())
    except TailfoldError as error:
        error.outcome = error.outcome or "unknown"
        return [error] * len(lines)
    results: list[AppendResult] = [
        parse_error(line)
        if "error" in line
        else Receipt(line["offset"], _parse_timestamp(line["timestamp"]))
        for line in parse_lines(body)
    ]
    if len(results) != len(lines):
        message = f"expected {len(lines)} results, received {len(results)}"
        return [TailfoldError("outcome_unknown", message, "unknown")] * len(lines)
    return results

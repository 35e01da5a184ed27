"""Appends that wait for their outputs.

Each attempt repeats one idempotency key until the record has a receipt. Later ones name that
receipt, because the key can expire during the wait.
"""

from datetime import datetime
from time import monotonic, time
from urllib.parse import quote, urlencode

from ._appends import build_age_header, encode_line, ensure_idempotency_key, include_other_appends
from ._errors import Outcome, TailfoldError, parse_error
from ._transport import ATTEMPT_TIMEOUT_S, Backoff, Transport, parse_lines
from ._types import CallResult, Record, parse_output


def call_workload(
    transport: Transport, app_path: str, record: Record, wait_s: float, timeout_s: float
) -> CallResult:
    line = encode_line(*record)
    body = ensure_idempotency_key(line).encode()
    deadline, backoff = monotonic() + wait_s, Backoff(timeout_s)
    result: CallResult | None = None
    outcome: Outcome = "not_saved"
    started_at_s = time()
    while result is None or (result.outputs is None and monotonic() < deadline):
        # An attempt must end before its socket times out.
        attempt_s = max(0.0, min(deadline - monotonic(), timeout_s / 2, ATTEMPT_TIMEOUT_S / 2))
        try:
            wait = f"{attempt_s:.3f}s"
            headers = None if outcome == "not_saved" else build_age_header(started_at_s)
            result = (result and _wait_once(transport, app_path, record.key, result, wait)) or (
                _call_once(transport, f"{app_path}/inputs?wait={wait}", record.key, body, headers)
            )
            outcome, backoff = "saved", Backoff(timeout_s)
        except TailfoldError as error:
            # A refused retry says nothing about an earlier transmission.
            if outcome == "not_saved" or error.outcome == "saved":
                outcome = error.outcome or "unknown"
            if error.code == "history_lost":
                outcome = "unknown"
            if not backoff.wait_for_retry(error):
                failure = TailfoldError(error.code, error.message, outcome)
                raise include_other_appends(failure, line) from error
    return result


def _wait_once(
    transport: Transport, app_path: str, key: str, saved: CallResult, wait: str
) -> CallResult | None:
    """Returns None if the gateway is older than release 0.4, and waits only in an append."""
    query = urlencode({"offset": saved.offset, "timestamp": saved.timestamp.isoformat()})
    path = f"{app_path}/workloads/{quote(key, safe='')}/result?{query}&wait={wait}"
    try:
        return _parse_result(key, transport.send_request("GET", path))
    except TailfoldError as error:
        if error.code == "not_found" and error.message.startswith("no endpoint"):
            return None
        raise


def _call_once(
    transport: Transport, path: str, key: str, body: bytes, headers: dict[str, str] | None
) -> CallResult:
    return _parse_result(key, transport.send_request("POST", path, body, None, headers))


def _parse_result(key: str, response: bytes) -> CallResult:
    if not response.endswith(b"\n"):
        raise TailfoldError("connection_failed", "the response ended before its line")
    [line] = parse_lines(response)
    if "error" in line:
        raise parse_error(line)
    outputs = (
        [parse_output(key, output) for output in line["outputs"]] if "outputs" in line else None
    )
    return CallResult(line["offset"], datetime.fromisoformat(line["timestamp"]), outputs)

"""The values that the client sends and returns."""

import json
from binascii import a2b_base64
from datetime import datetime
from decimal import Decimal
from typing import Any, Literal, NamedTuple, Self

FaultAction = Literal["pause", "reject"]


class Record(NamedTuple):
    """One input for the workload `key`.

    The client's own retries need no `idempotency_key`. Pass one, such as a payment id, to
    make an append safe to repeat after your process restarts.
    """

    key: str
    data: bytes
    idempotency_key: str | None = None


class Receipt(NamedTuple):
    """The position of a saved input."""

    offset: int
    timestamp: datetime


class AccessLogEntry(NamedTuple):
    """The equal requests of one token within one hour. `outcome` is "allowed" or "refused"."""

    first_time: datetime
    last_time: datetime
    token: str | None
    token_id: str | None
    outcome: str
    operation: str
    app: str | None
    key: str | None
    request_count: int


class LegalHold(NamedTuple):
    """A hold on the workload `key`, or on every workload of `app` if `key` is None."""

    app: str
    key: str | None
    reason: str
    added_at: datetime


class _InputFields(NamedTuple):
    offset: int
    timestamp: datetime
    data: bytes


class Input(_InputFields):
    """One input. `cause` describes a timer or a message, and is not an item of the tuple.

    Neither is `imported_at`, the time at which an imported input was saved, nor `token` and
    `redriven_by`, the names of the tokens that appended and redrove it, nor their ids.
    """

    cause: dict[str, Any] | None = None
    imported_at: datetime | None = None
    token: str | None = None
    token_id: str | None = None
    redriven_by: str | None = None
    redriven_by_id: str | None = None


class _OutputFields(NamedTuple):
    key: str
    offset: int
    input_offset: int
    data: bytes | None
    rejection: str | None


class Output(_OutputFields):
    """One output. If the guest rejected the input, `data` is None and `rejection` is the reason.

    `timer_id` is set if the output is that of a timer which preceded the input, and is not an item
    of the tuple. Neither is `is_imported`, which marks an output of an imported history.
    """

    timer_id: int | None = None
    is_imported: bool = False


class _FaultFields(NamedTuple):
    key: str
    input_offset: int
    kind: Literal["limit", "trap", "panic", "skip", "message", "redrive", "timer", "expired"]
    reason: str
    is_open: bool


class Fault(_FaultFields):
    """A rejected input or timer that needs an operator.

    `is_open` is false once it is redriven or dismissed. `timer_id` is as in `Output`.
    """

    timer_id: int | None = None


class Pause(NamedTuple):
    """Why a workload processes no input from `offset` on."""

    offset: int
    cause: Literal[
        "operator",
        "restore",
        "limit",
        "trap",
        "panic",
        "migration",
        "state_change",
        "table",
        "module",
        "message_loop",
        "wrong_state",
    ]
    reason: str


class OutputBatch(NamedTuple):
    """Outputs in order for each workload. `cursor` resumes exactly after them."""

    outputs: list[Output]
    cursor: str


class CallResult(NamedTuple):
    """A saved input and its outputs: none, several or one rejection.

    `outputs` is None if the input was not processed in time.
    """

    offset: int
    timestamp: datetime
    outputs: list[Output] | None


class LiveState(NamedTuple):
    """The JSON that the guest's `query` emits after `offset` inputs, or None without inputs."""

    offset: int
    state: Any


class State(NamedTuple):
    """The JSON that the guest's `query` emits after `offset` inputs.

    A number that a `float` would round is a `Decimal`.
    """

    offset: int
    digest: str
    state: Any


class WorkloadInfo(NamedTuple):
    owner: str | None
    log_leader: str | None
    log_replicas: list[str]
    input_tail: int
    next_input_offset: int
    output_tail: int


class ImportedFile(NamedTuple):
    """A file of which every record is saved. Earlier calls had saved `skipped_count` of them."""

    file_id: str
    record_count: int
    skipped_count: int
    key_count: int


class Rollback(int):
    """The id of a rollback's deployment, with a forecast of the workloads that will pause."""

    pausing_workload_count: int
    #: The workloads that lose or change values, because the rollback allows it.
    changed_workload_count: int
    findings: list[str]
    #: The `allow_change` that accepts the losses of the pausing workloads, if any does.
    required_paths: list[str]
    #: Why the counts are only lower bounds.
    incomplete_reason: str | None

    def __new__(cls, deployment: int, forecast: dict[str, Any] | None = None) -> Self:
        rollback = super().__new__(cls, deployment)
        forecast = forecast or {"incomplete_reason": "the gateway made no forecast"}
        rollback.pausing_workload_count = forecast.get("pausing_workload_count", 0)
        rollback.changed_workload_count = forecast.get("changed_workload_count", 0)
        rollback.findings = forecast.get("findings", [])
        rollback.required_paths = forecast.get("required_paths", [])
        rollback.incomplete_reason = forecast["incomplete_reason"]
        return rollback


def _parse_fraction(text: str) -> float | Decimal:
    exact, rounded = Decimal(text), float(text)
    return rounded if Decimal(repr(rounded)) == exact else exact


def parse_exact_json(body: bytes) -> dict[str, Any]:
    """Parses a JSON object that contains a guest's numbers, and keeps every digit."""
    fields: dict[str, Any] = json.loads(body, parse_float=_parse_fraction)
    return fields


def parse_input(line: dict[str, Any]) -> Input:
    timestamp = datetime.fromisoformat(line["timestamp"])
    record = Input(line["offset"], timestamp, a2b_base64(line["data"]))
    if "cause" in line:
        record.cause = line["cause"]
    if "imported_at" in line:
        record.imported_at = datetime.fromisoformat(line["imported_at"])
    if "token" in line:
        record.token, record.token_id = line["token"], line["token_id"]
    if "redriven_by" in line:
        record.redriven_by, record.redriven_by_id = line["redriven_by"], line["redriven_by_id"]
    return record


def parse_access_log_entry(line: dict[str, Any]) -> AccessLogEntry:
    times = {name: datetime.fromisoformat(line[name]) for name in ("first_time", "last_time")}
    fields: dict[str, Any] = line | times
    return AccessLogEntry(*(fields[name] for name in AccessLogEntry._fields))


def parse_legal_hold(fields: dict[str, Any]) -> LegalHold:
    added_at = datetime.fromisoformat(fields["added_at"])
    return LegalHold(fields["app"], fields["key"], fields["reason"], added_at)


def parse_output(key: str, line: dict[str, Any]) -> Output:
    if "rejected" in line:
        output = Output(key, line["offset"], line["input_offset"], None, line["rejected"]["reason"])
    else:
        output = Output(key, line["offset"], line["input_offset"], a2b_base64(line["data"]), None)
    if "timer_id" in line:
        output.timer_id = line["timer_id"]
    if "imported" in line:
        output.is_imported = True
    return output


def parse_fault(line: dict[str, Any]) -> Fault:
    fault = Fault(*(line[name] for name in Fault._fields))
    fault.timer_id = line.get("timer_id")
    return fault

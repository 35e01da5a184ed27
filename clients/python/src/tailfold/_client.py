"""The client."""

import json
import os
import secrets
import warnings
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from datetime import UTC, datetime
from functools import partial
from itertools import chain
from pathlib import Path
from time import monotonic
from typing import Any, Literal, Self
from urllib.parse import quote, urlencode

from ._appends import Appender, AppendResult, encode_line
from ._calls import call_workload
from ._errors import BatchError, TailfoldError
from ._producer import Producer
from ._transport import ATTEMPT_TIMEOUT_S, Backoff, ReadBackoff, Transport, parse_lines
from ._types import (
    AccessLogEntry,
    CallResult,
    Fault,
    FaultAction,
    ImportedFile,
    Input,
    LegalHold,
    LiveState,
    Output,
    OutputBatch,
    Pause,
    Receipt,
    Record,
    Rollback,
    State,
    WorkloadInfo,
    parse_access_log_entry,
    parse_exact_json,
    parse_fault,
    parse_input,
    parse_legal_hold,
    parse_output,
)

# A gateway ends a stream after it has failed to read its outputs for 30 s.
_MAX_FAILING_STREAM_DURATION_S = 60.0


def _is_read_failure(error: TailfoldError, stream_duration_s: float) -> bool:
    """Returns whether a stream that ended with `error` may have been unreadable from its start."""
    is_interruption = error.code == "connection_failed" or "gateway is stopping" in str(error)
    # A gateway that is cut off ends its streams within seconds.
    is_cut_off = "reconnect to another gateway" in str(error)
    max_duration_s = ATTEMPT_TIMEOUT_S if is_cut_off else _MAX_FAILING_STREAM_DURATION_S
    return not is_interruption and stream_duration_s < max_duration_s


# A deployment's dry run or a redrive can read every workload of the application.
_SCAN_TIMEOUT_S = 600.0
_MAX_IMPORT_BYTES = 64 << 20


def _build_path(app: str, key: str | None = None, resource: str = "", /, **query: object) -> str:
    path = f"/v1/apps/{quote(app, safe='')}"
    if key is not None:
        path += f"/workloads/{quote(key, safe='')}"
    query |= {name: str(value).lower() for name, value in query.items() if isinstance(value, bool)}
    parameters = urlencode(
        {name: value for name, value in query.items() if value is not None}, doseq=True
    )
    return path + resource + (f"?{parameters}" if parameters else "")


def _build_table_path(app: str, table: str, resource: str = "", /, **query: object) -> str:
    return _build_path(app, None, f"/tables/{quote(table, safe='')}{resource}", **query)


def _format_time(name: str, time: datetime | None) -> str | None:
    if time is not None and not isinstance(time, datetime):
        raise TypeError(f"{name}={time!r} is not a datetime: pass a time of day and a time zone")
    if time is not None and time.utcoffset() is None:
        raise ValueError(f"{name}={time} has no time zone")
    return None if time is None else time.astimezone(UTC).isoformat()


def _parse_exact_lines(body: bytes) -> list[dict[str, Any]]:
    return [parse_exact_json(line) for line in body.splitlines()]


def _count_closed_faults(app: str, summary: dict[str, int]) -> int:
    if waiting_count := summary.get("waiting_count"):
        message = f"{waiting_count} timer faults of {app} precede unprocessed inputs: still open"
        warnings.warn(message, RuntimeWarning, stacklevel=3)
    return summary["input_count"]


def _build_allowances(
    allow_change: str | Sequence[str], allow_state_change: bool, allow_new_traps: bool = False
) -> dict[str, object]:
    """Omits the defaults, because an older gateway refuses a parameter that it does not know."""
    return {
        "allow_change": allow_change,
        "allow_state_change": allow_state_change or None,
        "allow_new_traps": allow_new_traps or None,
    }


def _build_key_header(idempotency_key: str | None = None) -> dict[str, str]:
    """Identifies the attempts of one change, so that a late one undoes no later change."""
    key = secrets.token_hex(16) if idempotency_key is None else quote(idempotency_key)
    return {"Idempotency-Key": key}


class Client:
    """A thread-safe client of one or more gateways.

    Each operation is retried after transient failures, on the next gateway, for `timeout_s`.
    `ca_file` verifies an HTTPS gateway: pass the `trusted-cas.pem` of any node or client directory.
    Each new connection reads it again.
    """

    def __init__(
        self,
        url: str | Sequence[str],
        token: str,
        *,
        ca_file: str | os.PathLike[str] | None = None,
        timeout_s: float = 30.0,
    ) -> None:
        urls = [url] if isinstance(url, str) else url
        ca_path = None if ca_file is None else os.fspath(ca_file)
        self._transport = Transport(urls, token, ca_path, timeout_s)
        self._appender = Appender(self._transport, timeout_s)
        self._timeout_s = timeout_s

    @classmethod
    def from_dev_cluster(cls, data_dir: str | os.PathLike[str] = "tailfold-data") -> Self:
        """Connects to the cluster that `tailfold dev --data-dir` runs."""
        cluster = json.loads(Path(data_dir, "cluster.json").read_bytes())
        return cls(cluster["url"], cluster["token"])

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()

    def deploy(
        self,
        app: str,
        module: bytes,
        *,
        allow_change: str | Sequence[str] = (),
        allow_state_change: bool = False,
        allow_new_traps: bool = False,
        on_limit: FaultAction | None = None,
        on_trap: FaultAction | None = None,
        canary_percent: float | None = None,
        canary_key: str | None = None,
        send_to: str | list[str] | None = None,
        starts_import: bool = False,
        **limits: int,
    ) -> int:
        """Deploys a WebAssembly module, in binary or text format. Returns the deployment id.

        The dry run raises an error with the code "state_change" for a lost or changed value or a
        failed migration, unless `allow_state_change` is set, and for a new trap, unless
        `allow_new_traps` is set. It accepts changes at the JSON Pointers in `allow_change`, in
        which `*` is any name or index. `limits` has the HTTP API's names, such as `gas_per_input`.
        `starts_import` creates an application that takes its history from `import_file`.
        """
        query = _build_allowances(allow_change, allow_state_change, allow_new_traps)
        query |= {
            "on_limit": on_limit,
            "on_trap": on_trap,
            "import": starts_import or None,
            **limits,
        }
        if send_to is not None:
            query["send_to"] = (send_to if isinstance(send_to, str) else ",".join(send_to)) or app
        path = _build_path(app, None, "", canary=canary_percent, canary_key=canary_key, **query)
        retry_headers, headers = self._fetch_expected_header(app), _build_key_header()
        response = self._send_request(
            "PUT", path, module, _SCAN_TIMEOUT_S, headers, retry_headers, changed_app=app
        )
        return int(json.loads(response)["deployment"])

    def promote(
        self,
        app: str,
        *,
        allow_change: str | Sequence[str] = (),
        allow_state_change: bool = False,
        allow_new_traps: bool = False,
    ) -> int:
        """Deploys the canary to every workload, after a dry run. Returns the deployment id."""
        query = _build_allowances(allow_change, allow_state_change, allow_new_traps)
        path = _build_path(app, None, "/promote", **query)
        retry_headers = self._fetch_expected_header(app)
        response = self._post_once(app, path, _SCAN_TIMEOUT_S, None, retry_headers)
        return int(json.loads(response)["deployment"])

    def rollback(
        self,
        app: str,
        *,
        allow_change: str | Sequence[str] = (),
        allow_state_change: bool = False,
        idempotency_key: str | None = None,
    ) -> Rollback:
        """Withdraws the canary, or else the latest deployment. Returns the new deployment id.

        A workload that would lose a value outside the paths in `allow_change` pauses, unless
        `allow_state_change` is set. Each call goes one deployment further back, unless it repeats
        the `idempotency_key` of an earlier one, or allows more than the rollback before it.
        """
        query = _build_allowances(allow_change, allow_state_change)
        path = _build_path(app, None, "/rollback", **query)
        report = json.loads(self._post_once(app, path, _SCAN_TIMEOUT_S, idempotency_key))
        return Rollback(report["deployment"], report.get("forecast"))

    def import_file(
        self,
        app: str,
        path: str | os.PathLike[str],
        *,
        key_field: str,
        time_field: str,
        time_unit: Literal["s", "ms", "us", "ns"] | None = None,
        timezone: str | None = None,
    ) -> ImportedFile:
        """Saves each line of a JSON Lines file of up to 64 MiB once, with its original time.

        An invalid line raises an error that names it, and nothing is saved. After any other
        failure, a call with the same file saves the missing records.
        """
        query = {"key_field": key_field, "time_field": time_field, "time_unit": time_unit}
        url = _build_path(app, None, "/import", name=os.fspath(path), timezone=timezone, **query)
        with open(path, "rb") as file:
            if (size_bytes := os.fstat(file.fileno()).st_size) > _MAX_IMPORT_BYTES:
                raise ValueError(
                    f"{path} has {size_bytes} bytes, and a gateway takes {_MAX_IMPORT_BYTES}: "
                    "split it between lines, or use `tailfold import`"
                )
            body = file.read()
        report = json.loads(self._send_request("POST", url, body, _SCAN_TIMEOUT_S))
        return ImportedFile(*(report[name] for name in ImportedFile._fields))

    def abandon_import_file(self, app: str, file_id: str) -> None:
        """Gives up the remaining records of an incomplete file."""
        self._send_request("POST", _build_path(app, None, "/import/abandon", file_id=file_id))

    def finish_import(self, app: str, cutover_time: datetime | None = None) -> datetime:
        """Makes `app` live, and returns the cutover time, which by default is the current time.

        The timers that were due by then count as imported.
        """
        path = _build_path(
            app, None, "/import/finish", cutover_time=_format_time("cutover_time", cutover_time)
        )
        return datetime.fromisoformat(json.loads(self._send_request("POST", path))["cutover_time"])

    def pause(self, app: str, key: str | None = None) -> None:
        """Stops processing the workload `key`, or all of `app`. Inputs are still saved."""
        path = _build_path(app, None, "/pause", key=key)
        self._send_request("POST", path, headers=_build_key_header(), changed_app=app)

    def resume(
        self,
        app: str,
        key: str | None = None,
        *,
        skip_input: bool = False,
        idempotency_key: str | None = None,
    ) -> None:
        """Continues the workload `key`, or all of `app`.

        `skip_input` rejects the input at the pause. A call that repeats the `idempotency_key` of an
        earlier one has no further effect.
        """
        path = _build_path(app, None, "/resume", key=key, skip_input=skip_input)
        if skip_input:
            self._post_once(app, path, None, idempotency_key)
        else:
            headers = _build_key_header(idempotency_key)
            self._send_request("POST", path, headers=headers, changed_app=app)

    def resume_cluster(self) -> None:
        """Ends the pause in which a restored cluster starts. Other pauses remain.

        The pending inputs and their messages are processed before the overdue timers. If some are
        still pending at the timeout, the error names their applications, and the pause ends later.
        """
        self._send_request("POST", "/v1/resume")

    def add_legal_hold(self, app: str, key: str | None = None, *, reason: str) -> None:
        """Keeps the history of the workload `key`, or of all of `app`, past the audit horizon."""
        path = _build_path(app, None, "/legal-holds", key=key, reason=reason)
        self._send_request("POST", path, headers=_build_key_header())

    def remove_legal_hold(self, app: str, key: str | None = None, *, reason: str) -> None:
        """Removes a hold. After several holds on one `key`, `reason` must be that of one."""
        path = _build_path(app, None, "/legal-holds", key=key, reason=reason)
        self._send_request("DELETE", path, headers=_build_key_header())

    def list_legal_holds(self) -> list[LegalHold]:
        """Returns the holds whose workloads the token may audit, oldest first."""
        holds = json.loads(self._send_request("GET", "/v1/legal-holds"))["holds"]
        return [parse_legal_hold(hold) for hold in holds]

    def read_access_log(
        self, *, from_time: datetime | None = None, to_time: datetime | None = None
    ) -> list[AccessLogEntry]:
        """Returns the reads of inputs and past states, and the refused requests, oldest first."""
        bounds = {"from": from_time, "to": to_time}
        query = urlencode({name: time.isoformat() for name, time in bounds.items() if time})
        lines = self._send_request("GET", f"/v1/access-log?{query}").splitlines()
        return [parse_access_log_entry(json.loads(line)) for line in lines]

    def confirm_legal_holds(self) -> None:
        """Lets a restored cluster trim. First add the holds that the restore has lost."""
        self._send_request("POST", "/v1/legal-holds/confirm")

    def delete_workload(self, app: str, key: str) -> None:
        """Ends the workload for good. Its later inputs are saved and rejected."""
        self._send_request("DELETE", _build_path(app, key), headers=_build_key_header())

    def delete_application(self, app: str) -> None:
        """Ends every present and future workload of `app` for good."""
        self._send_request("POST", _build_path(app, None, "/delete"))

    def get_pause(self, app: str, key: str) -> Pause | None:
        pause = json.loads(self._send_request("GET", _build_path(app, key))).get("pause")
        return Pause(*(pause[name] for name in Pause._fields)) if pause else None

    def list_faults(
        self, app: str, key: str | None = None, *, scan_history: bool = False
    ) -> Iterator[Fault]:
        """Yields the open faults or, with `scan_history`, all inside the audit horizon."""
        path = _build_path(app, None, "/rejections", key=key, all=scan_history)
        backoff = ReadBackoff(self._timeout_s)
        # A retry lists from the start, in any order. One timer can fault twice before one input.
        yielded_counts: Counter[object] = Counter()
        while True:
            repeated_counts, has_progress = yielded_counts.copy(), False
            try:
                for lines in backoff.run_attempt(partial(self._transport.open_stream, path)):
                    for fault in map(parse_fault, lines):
                        identity = (fault.key, fault.input_offset, fault.timer_id, fault.kind)
                        if repeated_counts[identity]:
                            repeated_counts[identity] -= 1
                            continue
                        yielded_counts[identity] += 1
                        has_progress = True
                        yield fault
                return
            except TailfoldError as error:
                if has_progress:
                    backoff = ReadBackoff(self._timeout_s)
                if not backoff.wait_for_retry(error):
                    raise

    def redrive(self, app: str, key: str | None = None, *, scan_history: bool = False) -> int:
        """Appends the input of each open fault again, once. Returns their number.

        Issues a `RuntimeWarning` if it also closed faults whose inputs are past the audit horizon,
        or left open those of timers that precede an unprocessed input.
        """
        path = _build_path(app, None, "/redrive", key=key, all=scan_history)
        response = self._send_request("POST", path, None, _SCAN_TIMEOUT_S, _build_key_header())
        summary = json.loads(response)
        if expired_count := summary["expired_count"]:
            message = f"{expired_count} faults of {app} are past the audit horizon: not redriven"
            warnings.warn(message, RuntimeWarning, stacklevel=2)
        return _count_closed_faults(app, summary)

    def dismiss_faults(self, app: str, key: str | None = None) -> int:
        """Closes each open fault without appending its input. Returns their number."""
        path = _build_path(app, None, "/rejections", key=key)
        response = self._send_request("DELETE", path, None, _SCAN_TIMEOUT_S, _build_key_header())
        return _count_closed_faults(app, json.loads(response))

    def append(
        self, app: str, key: str, data: bytes, idempotency_key: str | None = None
    ) -> Receipt:
        """Saves one record exactly once, or raises an error whose `outcome` is set."""
        line = encode_line(key, data, idempotency_key)
        result = self._appender.append_line(_build_path(app, None, "/inputs"), line)
        if isinstance(result, TailfoldError):
            raise result
        return result

    def call(
        self,
        app: str,
        key: str,
        data: bytes,
        idempotency_key: str | None = None,
        *,
        wait_s: float = 10.0,
    ) -> CallResult:
        """Saves one record exactly once, and waits up to `wait_s` for that input's outputs."""
        path, record = _build_path(app), Record(key, data, idempotency_key)
        return call_workload(self._transport, path, record, wait_s, self._timeout_s)

    def query(self, app: str, key: str, argument: str | None = None) -> LiveState:
        """Returns the current state, which includes every acknowledged append."""
        path = _build_path(app, key, "/query", argument=argument)
        body = parse_exact_json(self._send_request("GET", path))
        return LiveState(body["offset"], body["state"])

    def append_many(self, app: str, records: Iterable[Record]) -> list[Receipt]:
        """Saves each record exactly once, in order for each workload, or raises `BatchError`.

        An invalid record raises `TailfoldError` before anything is sent.
        """
        results = self._append_lines(app, [encode_line(*record) for record in records])
        receipts = [result for result in results if isinstance(result, Receipt)]
        if len(receipts) < len(results):
            raise BatchError(results)
        return receipts

    def create_producer(self, app: str) -> Producer:
        return Producer(lambda lines: self._append_lines(app, lines))

    def read_inputs(self, app: str, key: str, from_offset: int = 0) -> Iterator[Input]:
        """Yields the workload's inputs up to its tail."""
        return map(parse_input, self._read_log(app, key, "/inputs", from_offset))

    def read_outputs(self, app: str, key: str, from_offset: int = 0) -> Iterator[Output]:
        """Yields the workload's outputs up to its tail."""
        lines = self._read_log(app, key, "/outputs", from_offset)
        return (parse_output(key, line) for line in lines)

    def subscribe(
        self,
        app: str,
        cursor: str | None = None,
        *,
        start: Literal["earliest", "latest"] = "earliest",
        key_prefix: str | None = None,
        partition: int | None = None,
        partition_count: int | None = None,
        follow: bool = True,
        include_imported: bool = False,
    ) -> Iterator[OutputBatch]:
        """Yields each output of `app` once, from `cursor` or else from `start`.

        It reconnects by itself. The first batch is empty, and so is one every 5 s while there are
        no outputs. With `follow=False` it ends after the outputs that are already committed.
        After a change of `partition_count`, join the cursors of all former partitions with commas.
        The outputs of an imported history are skipped unless `include_imported` is set.
        """
        backoff: Backoff | None = None
        while True:
            query: dict[str, object] = {"cursor": cursor} if cursor else {"start": start}
            query |= {"partition": partition, "partition_count": partition_count}
            query["include_imported"] = include_imported or None
            path = _build_path(
                app, None, "/outputs", follow=str(follow).lower(), key_prefix=key_prefix, **query
            )
            start_time, has_cursor, has_outputs = monotonic(), False, False
            try:
                # Outputs are held until their cursor arrives, since a reconnection repeats them.
                outputs: list[Output] = []
                for lines in self._transport.stream_lines(path):
                    for line in lines:
                        if "cursor" not in line:
                            outputs.append(parse_output(line["key"], line))
                            continue
                        cursor, has_cursor = str(line["cursor"]), True
                        has_outputs |= bool(outputs)
                        yield OutputBatch(outputs, cursor)
                        outputs = []
                if not follow:
                    return
                raise TailfoldError("connection_failed", "the gateway ended the subscription")
            except TailfoldError as error:
                # Cursor lines also arrive while the gateway cannot read the outputs.
                is_read_failure = _is_read_failure(error, monotonic() - start_time)
                if backoff is None or has_outputs or (has_cursor and not is_read_failure):
                    backoff = Backoff(self._timeout_s)
                if not backoff.wait_for_retry(error):
                    raise

    def get_state(
        self, app: str, key: str, *, offset: int | None = None, time: datetime | None = None
    ) -> State:
        """Returns the latest state, the state after `offset` inputs, or the state at `time`.

        A key without inputs raises an error with the code "not_found".
        """
        path = _build_path(app, key, "/state", offset=offset, time=_format_time("time", time))
        body = parse_exact_json(self._send_request("GET", path))
        return State(body["offset"], body["digest"], body.get("state"))

    def backtest(
        self,
        app: str,
        module: bytes,
        *,
        from_time: datetime | None = None,
        to_time: datetime | None = None,
        keys: str | Sequence[str] | None = None,
        key_prefix: str | None = None,
        partition: tuple[int, int] | None = None,
        sample_percent: float | None = None,
        argument: str | None = None,
        send_to: str | Sequence[str] | None = None,
        progress: bool = False,
        **limits: int,
    ) -> Iterator[dict[str, Any]]:
        """Replays a period on `module`, and yields each line of the HTTP API's response.

        A line's "type" is "output", "state", "gap", "progress" or, last, "totals". After a gap, it
        then raises an error with the code "incomplete". `partition` is an index and a count.
        """
        if keys is not None and not keys:
            raise ValueError("keys is empty; pass None to select every workload")
        query: dict[str, object] = {
            "from": _format_time("from_time", from_time),
            "to": _format_time("to_time", to_time),
            "key": keys,
            "key_prefix": key_prefix,
            "partition": partition and f"{partition[0]}/{partition[1]}",
            "sample": None if sample_percent is None else f"{sample_percent}%",
            "argument": argument,
            "send_to": None if send_to is None else send_to or app,
            "progress": progress,
        }
        path = _build_path(app, None, "/backtest", **query, **limits)
        backoff = Backoff(self._timeout_s)
        while True:
            stream = self._transport.stream_lines(path, _SCAN_TIMEOUT_S, module, _parse_exact_lines)
            try:
                # A retry after the first line would repeat it.
                return chain(next(filter(None, stream)), chain.from_iterable(stream))
            except TailfoldError as error:
                if not backoff.wait_for_retry(error):
                    raise

    def publish_table(
        self,
        app: str,
        table: str,
        content: bytes,
        *,
        key_field: str | None = None,
        format: Literal["rows", "raw"] = "rows",
    ) -> int:
        """Creates or replaces a table, and returns its version once every new input reads it.

        `content` is CSV or JSON Lines with the field `key_field`, or any bytes with `format="raw"`.
        """
        path = _build_table_path(app, table, key_field=key_field, format=format)
        return self._change_table("PUT", path, content)

    def update_table(
        self,
        app: str,
        table: str,
        rows: bytes | str | dict[str, Any] | Iterable[dict[str, Any]] = b"",
        *,
        delete: str | Sequence[str] = (),
    ) -> int:
        """Adds or replaces whole `rows` and deletes the keys in `delete`. Returns the new version.

        Bytes or text are the content of a file of CSV or JSON Lines, and a `dict` is one row.
        """
        if not isinstance(rows, bytes | str):
            # `dict` refuses an item that is no row, whose JSON could be read as a line of CSV.
            items = [rows] if isinstance(rows, dict) else map(dict, rows)
            rows = "".join(json.dumps(row, allow_nan=False) + "\n" for row in items)
        body = rows.encode() if isinstance(rows, str) else rows
        return self._change_table("PATCH", _build_table_path(app, table, delete=delete), body)

    def restore_table(self, app: str, table: str, version: int) -> int:
        """Makes the content of `version` current again. Returns the new version."""
        path = _build_table_path(app, table, "/restore", version=version)
        return self._change_table("POST", path, None)

    def list_tables(self, app: str) -> list[dict[str, Any]]:
        """Returns the current version of each table."""
        return list(json.loads(self._send_request("GET", _build_path(app, None, "/tables"))))

    def list_table_versions(self, app: str, table: str, limit: int = 20) -> list[dict[str, Any]]:
        """Returns up to `limit` retained versions, newest first."""
        path = _build_table_path(app, table, "/versions", limit=limit)
        return list(json.loads(self._send_request("GET", path)))

    def get_table_row(
        self, app: str, table: str, key: str, *, time: datetime | None = None
    ) -> dict[str, Any] | None:
        """Returns the row of `key` now or at `time`, or None if the table lacks it."""
        path = _build_table_path(app, table, "/rows", key=key, time=_format_time("time", time))
        row = parse_exact_json(self._send_request("GET", path))["value"]
        return None if row is None else dict(row)

    def _change_table(self, method: str, path: str, body: bytes | None) -> int:
        response = self._send_request(method, path, body, _SCAN_TIMEOUT_S, _build_key_header())
        return int(json.loads(response)["version"])

    def describe_workload(self, app: str, key: str) -> WorkloadInfo:
        body = json.loads(self._send_request("GET", _build_path(app, key)))
        return WorkloadInfo(*(body[name] for name in WorkloadInfo._fields))

    def get_load(self, app: str | None = None) -> dict[str, Any]:
        """Returns the report of `tailfold top --json`, for all applications or for `app`."""
        query = "" if app is None else f"?{urlencode({'app': app})}"
        return dict(json.loads(self._send_request("GET", f"/v1/load{query}")))

    def _append_lines(self, app: str, lines: list[str]) -> list[AppendResult]:
        return self._appender.append_lines(_build_path(app, None, "/inputs"), lines)

    def _read_log(self, app: str, key: str, resource: str, offset: int) -> Iterator[dict[str, Any]]:
        while lines := parse_lines(
            self._send_request("GET", _build_path(app, key, resource, **{"from": offset}))
        ):
            yield from lines
            offset = lines[-1]["offset"] + 1

    def _fetch_expected_header(self, app: str) -> dict[str, str]:
        """Returns the header with which a release's retry fails after a different deployment."""
        path = _build_path(app, None, "/deployments")
        try:
            deployments = json.loads(self._send_request("GET", path))
        except TailfoldError as error:
            if error.code != "unknown_application":
                raise
            deployments = []
        return {"Expected-Deployment": str(deployments[-1]["id"] if deployments else 0)}

    def _fetch_revision_header(self, app: str, backoff: Backoff) -> dict[str, str]:
        """Returns the header with which one attempt of a change has no effect after a later change,
        however long it is delayed. An older gateway reports no revision."""
        while True:
            try:
                reports = json.loads(self._transport.send_request("GET", "/v1/apps"))
                break
            except TailfoldError as error:
                if not backoff.wait_for_retry(error):
                    raise
        revisions = (report.get("revision") for report in reports if report["name"] == app)
        revision = next(revisions, "0.0")
        return {"Expected-Revision": revision} if revision else {}

    def _post_once(
        self,
        app: str,
        path: str,
        timeout_s: float | None,
        idempotency_key: str | None = None,
        retry_headers: dict[str, str] | None = None,
    ) -> bytes:
        """Retries a change that must not act twice. An older gateway, which cannot recognize a
        retry, refuses `idempotent`, and receives the change only if no attempt can have acted."""
        backoff, headers = Backoff(self._timeout_s), _build_key_header(idempotency_key)
        keyed_path = f"{path}{'&' if '?' in path else '?'}idempotent=true"
        unknown_error = None
        while True:
            all_headers = headers | self._fetch_revision_header(app, backoff)
            try:
                return self._transport.send_request(
                    "POST", keyed_path, None, timeout_s, all_headers
                )
            except TailfoldError as error:
                if error.code == "invalid_request" and "field `idempotent`" in error.message:
                    if unknown_error or idempotency_key is not None:
                        raise (unknown_error or error) from None
                    return self._transport.send_request(
                        "POST", path, None, timeout_s, can_retry=False
                    )
                if not backoff.wait_for_retry(error):
                    raise
                if error.outcome != "not_saved":
                    unknown_error = error
                headers |= retry_headers or {}

    def _send_request(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        timeout_s: float | None = None,
        headers: dict[str, str] | None = None,
        retry_headers: dict[str, str] | None = None,
        changed_app: str | None = None,
    ) -> bytes:
        backoff = ReadBackoff(self._timeout_s)
        while True:
            all_headers = headers
            if changed_app is not None:
                all_headers = (headers or {}) | self._fetch_revision_header(changed_app, backoff)
            send = partial(self._transport.send_request, method, path, body, headers=all_headers)
            try:
                return backoff.run_attempt(send) if method == "GET" else send(timeout_s)
            except TailfoldError as error:
                if not backoff.wait_for_retry(error):
                    raise
                headers = (headers or {}) | (retry_headers or {})

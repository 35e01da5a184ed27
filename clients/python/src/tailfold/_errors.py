"""Errors, classified by what the caller can do next."""

from typing import Any, Literal

from ._types import Receipt

Outcome = Literal["not_saved", "unknown", "saved"]

_TRANSIENT_CODES = frozenset({"connection_failed", "outcome_unknown", "overloaded", "unavailable"})
_UNKNOWN_PREFIX = "outcome unknown; retry only with the same idempotency key: "


class TailfoldError(Exception):
    """A failed request.

    `code` is the gateway's error code, or "connection_failed". For an append, `outcome` is
    "not_saved" or "unknown". After "unknown", a retry is safe only with the same idempotency key.
    With an idempotency key of the caller, only an invalid request or a conflict is "not_saved".
    A call whose record is saved and whose outputs are unreadable has "saved".
    After "history_lost", a subscription from `resume_cursor` skips no output of the new history.
    """

    def __init__(
        self,
        code: str,
        message: str,
        outcome: Outcome | None = None,
        resume_cursor: str | None = None,
    ) -> None:
        super().__init__(code, message, outcome)
        self.code = code
        self.message = message
        self.outcome = outcome
        self.resume_cursor = resume_cursor

    def __str__(self) -> str:
        suffix = f" (outcome={self.outcome})" if self.outcome else ""
        return f"{self.code}: {self.message}{suffix}"

    @property
    def is_transient(self) -> bool:
        return self.code in _TRANSIENT_CODES


class BatchError(TailfoldError):
    """At least one record of a batch failed. `results` has a receipt or an error for each record.

    `outcome` is "unknown" if that holds for any failed record.
    """

    def __init__(self, results: list[Receipt | TailfoldError]) -> None:
        errors = [result for result in results if isinstance(result, TailfoldError)]
        is_unknown = any(error.outcome == "unknown" for error in errors)
        message = f"{len(errors)} of {len(results)} records failed; the first: {errors[0].message}"
        super().__init__(errors[0].code, message, "unknown" if is_unknown else "not_saved")
        self.args = (results,)
        self.results = results


def parse_error(body: dict[str, Any]) -> TailfoldError:
    error = body["error"]
    code, outcome = error["code"], error.get("outcome")
    message = error["message"]
    # The outcome is that of this request. The client adds those of other attempts itself.
    if outcome == "unknown" and code != "outcome_unknown":
        outcome, message = "not_saved", message.removeprefix(_UNKNOWN_PREFIX)
    return TailfoldError(code, message, outcome, error.get("resume_cursor"))

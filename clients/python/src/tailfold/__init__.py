"""The Python client of Tailfold's HTTP API."""

from ._client import Client
from ._errors import BatchError, Outcome, TailfoldError
from ._producer import PendingAppend, Producer
from ._types import (
    AccessLogEntry,
    CallResult,
    Fault,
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
)

__all__ = [
    "AccessLogEntry",
    "BatchError",
    "CallResult",
    "Client",
    "Fault",
    "ImportedFile",
    "Input",
    "LegalHold",
    "LiveState",
    "Outcome",
    "Output",
    "OutputBatch",
    "Pause",
    "PendingAppend",
    "Producer",
    "Receipt",
    "Record",
    "Rollback",
    "State",
    "TailfoldError",
    "WorkloadInfo",
]

"""The Python client of Tailfold's HTTP API."""

from ._client import Client
from ._errors import BatchError, Outcome, TailfoldError
from ._producer import PendingAppend, Producer
from ._types import Input, Output, OutputBatch, Receipt, Record, State, WorkloadInfo

__all__ = [
    "BatchError",
    "Client",
    "Input",
    "Outcome",
    "Output",
    "OutputBatch",
    "PendingAppend",
    "Producer",
    "Receipt",
    "Record",
    "State",
    "TailfoldError",
    "WorkloadInfo",
]

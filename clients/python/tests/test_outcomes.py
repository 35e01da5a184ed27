"""The outcome of a refused append covers other appends with the caller's idempotency key."""

import socket
from collections.abc import Iterator
from typing import Any

import pytest

from tailfold import BatchError, Client, Record, TailfoldError


@pytest.fixture(params=["unauthenticated", "connection_failed"])
def refused_client(request: pytest.FixtureRequest, cluster: dict[str, Any]) -> Iterator[Client]:
    with socket.socket() as reserved:
        reserved.bind(("127.0.0.1", 0))
        if request.param == "unauthenticated":
            yield Client(cluster["url"], "wrong")
        else:
            yield Client(f"http://127.0.0.1:{reserved.getsockname()[1]}", "wrong", timeout_s=0.2)


def test_a_refused_retry_of_a_saved_record_is_unknown(
    client: Client, refused_client: Client, app: str
) -> None:
    client.append(app, "m", b"a", idempotency_key="p1")
    for append in [refused_client.append, refused_client.call]:
        for idempotency_key, expected in [("p1", "unknown"), (None, "not_saved")]:
            with pytest.raises(TailfoldError) as failure:
                append(app, "m", b"a", idempotency_key)
            assert failure.value.outcome == expected
    # The large records fill the first request, so the last two are not sent.
    pair = [Record("m", b"a", "p1"), Record("m", b"a")]
    with pytest.raises(BatchError) as failure:
        refused_client.append_many(app, pair + [Record("m", bytes(1 << 20))] * 2 + pair)
    outcomes = [result.outcome for result in failure.value.results]
    assert outcomes[:2] == outcomes[-2:] == ["unknown", "not_saved"]

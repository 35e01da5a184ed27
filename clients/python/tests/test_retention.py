"""Legal holds and deletion."""

import secrets

import pytest
from conftest import COUNTER_MODULE

from tailfold import Client, TailfoldError


def test_adds_lists_and_removes_legal_holds(client: Client) -> None:
    app, reason = f"held-{secrets.token_hex(4)}", "case 1 & 2?"
    client.deploy(app, COUNTER_MODULE.read_bytes())
    client.add_legal_hold(app, "a/b", reason=reason)
    client.add_legal_hold(app, reason="audit")
    client.confirm_legal_holds()
    holds = [(hold.key, hold.reason) for hold in client.list_legal_holds() if hold.app == app]
    assert holds == [("a/b", reason), (None, "audit")]
    client.remove_legal_hold(app, reason="ended")
    assert [hold.key for hold in client.list_legal_holds() if hold.app == app] == ["a/b"]
    with pytest.raises(TailfoldError, match="not_found"):
        client.remove_legal_hold(app, reason="ended")


def test_deletes_a_workload_and_then_its_application(client: Client) -> None:
    app = f"deleted-{secrets.token_hex(4)}"
    client.deploy(app, COUNTER_MODULE.read_bytes())
    for key in ["a/b", "c"]:
        client.call(app, key, b"x")
    client.delete_workload(app, "a/b")
    outputs = client.call(app, "a/b", b"x").outputs or []
    assert [output.rejection for output in outputs] == ["the workload was deleted"]
    assert client.query(app, "c").offset == 1
    client.delete_application(app)
    with pytest.raises(TailfoldError, match="workload_deleted"):
        client.query(app, "c")

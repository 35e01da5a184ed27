"""Pauses, faults and staged releases."""

import secrets

import pytest
from conftest import COUNTER_MODULE, wait_until

from tailfold import Client, Fault, Pause, TailfoldError


def test_pauses_skips_and_redrives_an_input(client: Client) -> None:
    app, module = f"paused-{secrets.token_hex(4)}", COUNTER_MODULE.read_bytes()
    client.deploy(app, module)
    client.deploy(app, module, output_bytes_per_input=1, canary_key="a")
    for _ in range(10):
        client.append(app, "a", b"x")
    wait_until(lambda: client.get_pause(app, "a"))
    pause, reason = client.get_pause(app, "a"), "output size limit exceeded: limit_bytes=1"
    assert pause == Pause(len(list(client.read_outputs(app, "a"))), "limit", reason)
    with pytest.raises(TailfoldError, match="workload_paused"):
        client.query(app, "a")

    client.resume(app, "a", skip_input=True)
    expected = Fault("a", pause.offset, "skip", f"skipped by an operator: {reason}", is_open=True)
    wait_until(lambda: list(client.list_faults(app)) == [expected])
    rollback = client.rollback(app)
    assert (rollback, rollback.pausing_workload_count, rollback.incomplete_reason) == (3, 0, None)
    client.resume_cluster()
    client.pause(app)
    assert (client.redrive(app), client.redrive(app), client.dismiss_faults(app)) == (1, 0, 0)
    client.resume(app)
    assert client.query(app, "a").offset == 11
    assert client.deploy(app, module, on_limit="reject", canary_percent=0.5) == 4
    assert client.promote(app, allow_new_traps=True) == 5
    assert client.rollback(app, allow_state_change=True) == 6


def build_constant_module(state: str) -> bytes:
    text = state.replace('"', '\\"')
    return f"""(module
        (import "tailfold" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") 1) (data (i32.const 0) "{text}")
        (func $show (export "export_state") (call $emit (i32.const 0) (i32.const {len(state)})))
        (func (export "apply") (param i32 i64 i64) (call $show))
        (func (export "import_state") (param i32)))""".encode()


def test_declares_the_paths_that_a_migration_changes(client: Client) -> None:
    app, paths = f"declared-{secrets.token_hex(4)}", ["/a,b", "/c&d"]
    states = ['{"a,b":1,"c&d":1}', '{"a,b":2,"c&d":2}']
    old_module, new_module = map(build_constant_module, states)
    client.deploy(app, old_module)
    client.call(app, "a", b"x")
    with pytest.raises(TailfoldError, match="--allow-change '/c&d'"):
        client.deploy(app, new_module, allow_change=paths[0])
    client.deploy(app, new_module, canary_key="a", allow_change=paths)
    client.promote(app, allow_change=paths)
    assert client.call(app, "a", b"x").outputs[0].data == states[1].encode()
    rollback = client.rollback(app)
    assert (rollback.pausing_workload_count, rollback.required_paths) == (1, paths)
    assert client.rollback(app, allow_change=paths).pausing_workload_count == 0
    assert client.call(app, "a", b"x").outputs[0].data == states[0].encode()

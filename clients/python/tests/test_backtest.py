"""Backtests."""

import secrets
from datetime import datetime
from decimal import Decimal

import pytest

from tailfold import Client, TailfoldError


def build_module(state: str) -> bytes:
    return f"""(module
        (import "tailfold" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") 1) (data (i32.const 0) "{state}")
        (func $show (export "export_state") (call $emit (i32.const 0) (i32.const {len(state)})))
        (func (export "apply") (param i32 i64 i64) (call $show))
        (func (export "import_state") (param i32)))""".encode()


def test_lists_differences_with_exact_states(client: Client) -> None:
    app, rate = f"backtest-{secrets.token_hex(4)}", "0.12345678901234567890"
    client.deploy(app, build_module("1"))
    first, last, _ = (client.append(app, "a", b"x").timestamp for _ in range(3))
    lines = client.backtest(app, build_module(rate), from_time=first, to_time=last, keys="a")
    output, state, totals = lines
    assert (output["offset"], output["candidate"][0]["data"]) == (1, rate)
    assert (state["committed"], state["candidate"]) == (1, Decimal(rate))
    assert (totals["type"], totals["input_count"]) == ("totals", 1)

    (totals,) = client.backtest(app, build_module("1"), partition=(0, 1), sample_percent=100)
    assert totals["input_count"] == 3
    with pytest.raises(TailfoldError, match="incomplete"):
        list(client.backtest(app, build_module(rate), output_bytes_per_input=1))
    with pytest.raises(ValueError, match="has no time zone"):
        client.backtest(app, b"", to_time=datetime.fromisoformat("2026-12-01T10:00"))

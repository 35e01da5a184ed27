"""In the pause after a restore, only a record with the caller's idempotency key is a resent one."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from conftest import wait_until

from tailfold import BatchError, Client, Record, TailfoldError

TIMER_MODULE = b"""(module
    (import "tailfold" "set_timer" (func (param i64 i64)))
    (memory (export "memory") 1)
    (func (export "apply") (param i32 i64 i64))
    (func (export "handle_timer") (param i64 i64 i64)))"""


@contextmanager
def run_cluster(path: Path, port: int, *options: str) -> Iterator[Client]:
    command = [os.environ["TAILFOLD_BINARY"], "dev", "--data-dir", str(path), "--lanes", "1"]
    with subprocess.Popen([*command, "--base-port", str(port), *options]) as process:
        try:
            wait_until(lambda: process.poll() is not None or (path / "cluster.json").exists())
            with Client.from_dev_cluster(path) as client:
                yield client
        finally:
            process.terminate()


def run_command(path: Path, *arguments: str) -> None:
    subprocess.check_call([os.environ["TAILFOLD_BINARY"], *arguments, "--cluster", str(path)])


def test_the_pause_refuses_a_record_whose_key_the_client_generates(tmp_path: Path) -> None:
    source, restored, url = tmp_path / "source", tmp_path / "restored", f"file://{tmp_path}/archive"
    (tmp_path / "archive").mkdir()
    with run_cluster(source, 7600, "--shards", "2", "--archive-url", url) as client:
        client.deploy("timers", TIMER_MODULE)
        run_command(source, "backup", "wait")
    with run_cluster(restored, 7700, "--restore-from", url) as client:
        for append in [client.append, client.call]:
            with pytest.raises(TailfoldError, match="cluster_paused") as failure:
                append("timers", "m", b"new")
            assert failure.value.outcome == "not_saved"
        with pytest.raises(BatchError, match="cluster_paused"):
            client.append_many("timers", [Record("m", b"new")])
        assert client.append("timers", "m", b"resent", idempotency_key="k").offset == 0
        run_command(restored, "resume", "--all")
        assert client.append("timers", "m", b"new").offset == 1

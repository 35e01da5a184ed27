"""Runs `tailfold dev` for the test session. TAILFOLD_BINARY names the executable."""

import json
import os
import secrets
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from tailfold import Client

REPOSITORY = Path(__file__).parents[3]
COUNTER_MODULE = REPOSITORY / "examples/modules/counter.wasm"


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, "the condition is still false after 120 s"
        time.sleep(0.01)


@pytest.fixture(scope="session")
def data_dir(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    path = tmp_path_factory.mktemp("cluster")
    arguments = ["dev", "--data-dir", str(path), "--agents", "2", "--shards", "4", "--lanes", "1"]
    with subprocess.Popen([os.environ["TAILFOLD_BINARY"], *arguments]) as process:
        try:
            wait_until(lambda: process.poll() is not None or (path / "cluster.json").exists())
            assert process.returncode is None
            yield path
        finally:
            process.terminate()


@pytest.fixture
def cluster(data_dir: Path) -> dict:
    return json.loads((data_dir / "cluster.json").read_bytes())


@pytest.fixture
def client(data_dir: Path) -> Iterator[Client]:
    with Client.from_dev_cluster(data_dir) as client:
        yield client


@pytest.fixture
def app(client: Client) -> str:
    """A new application that counts its inputs and rejects an empty one."""
    name = f"counter-{secrets.token_hex(4)}"
    assert client.deploy(name, COUNTER_MODULE.read_bytes()) == 1
    return name

from collections.abc import Iterator
from contextlib import ExitStack

import pytest

pytest.register_assert_rewrite("harness")

from harness import Cluster  # noqa: E402


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with ExitStack() as processes:
        yield Cluster(tmp_path_factory.mktemp("cluster"), processes)

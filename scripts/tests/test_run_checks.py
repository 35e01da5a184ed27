"""Runs scripts/run-checks.py on small tables."""

import subprocess
from pathlib import Path

import pytest

RUNNER = Path(__file__).parents[1] / "run-checks.py"

LIBTEST_OUTPUT = """\
test faults::survives_a_crash ... FAILED <3.120s>

failures:

---- faults::survives_a_crash stdout ----
{noise}
Error: timed out waiting until log-1 leads a shard

Stack backtrace:
{frames}

failures:
    faults::survives_a_crash

test result: FAILED. 1 passed; 1 failed
error: test failed, to rerun pass `-p tailfold --test cluster`
{noise}
error: 1 target failed:
    `-p tailfold --test cluster`
"""
PYTEST_OUTPUT = """\
{noise}
FAILED test_faults.py::survives_a_crash - AssertionError: timed out waiting until log-1 leads
1 failed, 1 passed in 3.12s
"""
NODE_OUTPUT = """\
{noise}
✖ failing tests:

test at cluster.test.js:9:1
✖ survives_a_crash (3120.5ms)
  AssertionError [ERR_ASSERTION]: timed out waiting until log-1 leads a shard
{frames}
"""


def run_table(directory: Path, table: str, *arguments: str) -> tuple[int, list[str]]:
    result = subprocess.run(
        [RUNNER, *arguments], input=table, cwd=directory, capture_output=True, text=True
    )
    return result.returncode, (result.stdout + result.stderr).splitlines()


def list_files(directory: Path) -> set[str]:
    return {path.name for path in directory.iterdir()}


def test_a_failure_prevents_only_the_checks_that_depend_on_it(tmp_path: Path) -> None:
    table = "a 1 - false; touch a\nb 1 a touch b\nc 1 b touch c\nd 1 - \\\n touch d\n"
    exit_status, lines = run_table(tmp_path, table, "--cores=1")
    assert (exit_status, lines[-1]) == (1, "FAILED: a: exit_status=1")
    assert "Not run, because a prerequisite failed: b c" in lines
    assert list_files(tmp_path) == {"d"}


def test_runs_only_the_named_checks_and_their_prerequisites(tmp_path: Path) -> None:
    table = "a 1 - touch a\nb 1 a cp a b\nc 1 b cp b c\nd 1 - touch d\n"
    assert run_table(tmp_path, table, "c")[0] == 0
    assert list_files(tmp_path) == {"a", "b", "c"}
    assert run_table(tmp_path, table, "e") == (1, ["unknown checks: e; known: a b c d"])


def test_runs_checks_concurrently(tmp_path: Path) -> None:
    table = "a 1 - mkfifo pipe\nb 1 a cat pipe\nc 1 a echo text >pipe\n"
    assert run_table(tmp_path, table, "--cores=2", "--timeout-s=60")[0] == 0


def test_a_check_waits_for_its_cores(tmp_path: Path) -> None:
    command = "mkdir lock; sleep 0.3; rmdir lock"
    table = f"a 1 - {command}\nb 2 - {command}\nc 9 - {command}\n"
    exit_status, lines = run_table(tmp_path, table, "--cores=2")
    assert (exit_status, lines[-1]) == (0, "All 3 checks passed.")


def test_reports_a_timeout(tmp_path: Path) -> None:
    exit_status, lines = run_table(tmp_path, "a 1 - sleep 600\n", "--timeout-s=0.1")
    assert exit_status == 1
    assert lines[-1].startswith("FAILED: a: timed out after")


@pytest.mark.parametrize(
    "template", [LIBTEST_OUTPUT, PYTEST_OUTPUT, NODE_OUTPUT], ids=["libtest", "pytest", "node"]
)
def test_the_last_lines_have_the_failed_test_and_its_message(tmp_path: Path, template: str) -> None:
    output = template.format(noise="log line\n" * 99, frames="      at frame\n" * 99)
    (tmp_path / "output").write_text(output)
    exit_status, lines = run_table(tmp_path, "a 1 - cat output; false\nb 1 - seq 99\n", "--cores=1")
    assert exit_status == 1
    assert lines[-1].endswith("survives_a_crash")
    assert any("timed out waiting until log-1 leads" in line for line in lines[-4:])

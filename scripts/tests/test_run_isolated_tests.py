"""Runs scripts/run-isolated-tests.py on a small libtest executable."""

import subprocess
from pathlib import Path

RUNNER = Path(__file__).parents[1] / "run-isolated-tests.py"

PASSING_TESTS = """
fn claim_port_and_file() {
    let _listener = std::net::TcpListener::bind("127.0.0.1:7400").unwrap();
    std::fs::create_dir("/dev/shm/claimed").unwrap();
    std::fs::create_dir(std::env::temp_dir().join("claimed")).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(300));
}
#[test] fn first() { claim_port_and_file() }
#[test] fn first_again() { claim_port_and_file() }
#[test] #[should_panic] fn expected_panic() { panic!() }
#[test] #[ignore] fn ignored() { panic!() }
"""
FAILING_TESTS = """
#[test] fn panics() { panic!("offset=7") }
#[test] fn aborts() { std::process::abort() }
#[test] fn exits_early() { std::process::exit(0) }
"""


def run_tests(directory: Path, source: str, *options: str) -> subprocess.CompletedProcess[str]:
    executable = directory / "tests"
    subprocess.run(["rustc", "--test", "-o", executable, "-"], input=source.encode(), check=True)
    return subprocess.run([RUNNER, executable, *options], capture_output=True, text=True)


def test_tests_share_no_port_or_temporary_file(tmp_path: Path) -> None:
    result = run_tests(tmp_path, PASSING_TESTS, "--jobs=4")
    assert result.returncode == 0, result.stdout
    assert "test result: ok. 3 passed; 0 failed; 1 ignored;" in result.stdout


def test_reports_each_kind_of_failure(tmp_path: Path) -> None:
    result = run_tests(tmp_path, PASSING_TESTS + FAILING_TESTS)
    assert result.returncode == 1
    assert "test result: FAILED. 3 passed; 3 failed; 1 ignored;" in result.stdout
    assert "offset=7" in result.stdout.partition("---- panics stdout ----")[2]
    assert "ended without a result: exit_status=134" in result.stdout


def test_reports_a_timeout(tmp_path: Path) -> None:
    source = "#[test] fn hangs() { loop { std::thread::park() } }"
    result = run_tests(tmp_path, source, "--timeout-s=0.5")
    assert result.returncode == 1
    assert "did not end within timeout_s=0.5" in result.stdout


def test_fails_without_tests(tmp_path: Path) -> None:
    assert run_tests(tmp_path, "").returncode == 1

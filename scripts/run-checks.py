#!/usr/bin/env python3
"""Runs the checks of a table on standard input concurrently. `.ci/run` has the table.

A row has a name, a number of cores, prerequisites (separated by commas, or `-`) and a shell
command. Checks start in the table's order, once their prerequisites have passed and their cores
are free. A check that needs more cores than the machine has runs alone. Nothing is retried.

Each check's output is printed when it ends. The last lines are the times and the failures' causes.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import time
from dataclasses import dataclass
from itertools import islice, takewhile
from pathlib import Path

POLL_INTERVAL_S = 0.1
TIMEOUT_EXIT_STATUSES = (124, -signal.SIGKILL)
MAX_CAUSE_LINE_COUNT = 40
TAIL_LINE_COUNT = 12
MAX_LINE_LENGTH = 300
# The first line of a failure in the output of libtest, rustc, pytest, Node.js and known issues.
FAILURE_START = re.compile(
    r"---- \S+ stdout ----|thread .* panicked at |Error: |note: test did not panic"
    r"|error(\[\w+\])?: (?!test failed|\d+ targets? failed)|(FAILED|ERROR) |\s*✖ (?!failing tests)"
)
FAILURE_END = re.compile(r"stack backtrace:|note: run with|failures:|\s+at |\s+\d+: ", re.I)
FAILED_TEST = re.compile(r"^(?:---- (\S+) stdout|(?:FAILED|ERROR) (\S+)|✖ (.+) \()", re.M)


@dataclass(frozen=True)
class Check:
    name: str
    core_count: int
    prerequisites: list[str]
    command: str


@dataclass(frozen=True)
class HostTimes:
    """CPU times are sums over all cores of the machine."""

    wall_s: float
    busy_s: float
    withheld_s: float

    @staticmethod
    def read() -> "HostTimes":
        ticks = Path("/proc/stat").read_text().split()[1:9]
        user, nice, system, _, _, irq, soft_irq, steal = (
            int(count) / os.sysconf("SC_CLK_TCK") for count in ticks
        )
        return HostTimes(time.monotonic(), user + nice + system + irq + soft_irq, steal)

    def measure_elapsed(self) -> "HostTimes":
        now = HostTimes.read()
        return HostTimes(
            now.wall_s - self.wall_s, now.busy_s - self.busy_s, now.withheld_s - self.withheld_s
        )


@dataclass(frozen=True)
class Result:
    exit_status: int
    output: str
    start_s: float
    cpu_s: float
    host_times: HostTimes


class RunningCheck:
    def __init__(self, check: Check, start_s: float, timeout_s: float) -> None:
        self._start_s, self._start_times = start_s, HostTimes.read()
        # In memory, so that a busy disk does not block a process that prints.
        self._output_descriptor = os.memfd_create(check.name)
        # `timeout` passes signals on to the check's whole process group.
        self._process = subprocess.Popen(
            ["timeout", "--kill-after=30", str(timeout_s), "bash", "-ec", check.command],
            stdin=subprocess.DEVNULL,
            stdout=self._output_descriptor,
            stderr=subprocess.STDOUT,
        )

    def poll_result(self) -> Result | None:
        process_id, wait_status, usage = os.wait4(self._process.pid, os.WNOHANG)
        if process_id == 0:
            return None
        self._process.returncode = os.waitstatus_to_exitcode(wait_status)
        with open(self._output_descriptor, errors="replace") as output_file:
            output_file.seek(0)
            output = output_file.read()
        cpu_s, host_times = usage.ru_utime + usage.ru_stime, self._start_times.measure_elapsed()
        return Result(self._process.returncode, output, self._start_s, cpu_s, host_times)

    def terminate(self) -> None:
        self._process.terminate()


def parse_table(text: str) -> dict[str, Check]:
    checks: dict[str, Check] = {}
    for line in text.replace("\\\n", "").splitlines():
        if line and not line.startswith("#"):
            name, core_count, prerequisite_list, command = line.split(maxsplit=3)
            prerequisites = [] if prerequisite_list == "-" else prerequisite_list.split(",")
            if name in checks or not checks.keys() >= set(prerequisites):
                sys.exit(f"check {name} is repeated, or precedes one of its {prerequisites=}")
            checks[name] = Check(name, int(core_count), prerequisites, " ".join(command.split()))
    return checks


def select_checks(checks: dict[str, Check], names: list[str]) -> list[Check]:
    """Returns the named checks and their prerequisites, or all checks without `names`."""
    if unknown_names := set(names) - checks.keys():
        sys.exit(f"unknown checks: {' '.join(sorted(unknown_names))}; known: {' '.join(checks)}")
    selected_names = set(names or checks)
    for check in reversed(checks.values()):
        if check.name in selected_names:
            selected_names.update(check.prerequisites)
    return [check for check in checks.values() if check.name in selected_names]


def run_checks(checks: list[Check], core_count: int, timeout_s: float) -> dict[str, Result]:
    """Returns no result for a check whose prerequisite did not pass."""
    start_time = time.monotonic()
    running: dict[str, RunningCheck] = {}
    results: dict[str, Result] = {}

    def can_start(check: Check) -> bool:
        used_core_count = sum(other.core_count for other in checks if other.name in running)
        passed_names = {name for name, result in results.items() if result.exit_status == 0}
        return (
            check.name not in running.keys() | results.keys()
            and passed_names.issuperset(check.prerequisites)
            and (not running or used_core_count + check.core_count <= core_count)
        )

    try:
        while True:
            elapsed_s = time.monotonic() - start_time
            for name, running_check in list(running.items()):
                if result := running_check.poll_result():
                    results[name] = result
                    del running[name]
                    print(f"==> [{elapsed_s:.0f} s] {name} ended with status {result.exit_status}")
                    print(result.output.rstrip(), flush=True)
            for check in filter(can_start, checks):
                print(f"==> [{elapsed_s:.0f} s] {check.name} starts: {check.command}", flush=True)
                running[check.name] = RunningCheck(check, elapsed_s, timeout_s)
            if not running:
                return results
            time.sleep(POLL_INTERVAL_S)
    finally:
        for running_check in running.values():
            running_check.terminate()


def extract_cause(output: str) -> list[str]:
    """Returns the names and messages of the first failures, or else the end of `output`."""
    lines = [line[:MAX_LINE_LENGTH] for line in output.splitlines() if line.strip()]
    cause: list[str] = []
    for index, line in enumerate(lines):
        if FAILURE_START.match(line):
            # libtest's header precedes all that the test printed, which is not the cause.
            detail_count = 0 if line.startswith("----") else 4
            details = takewhile(
                lambda detail: not FAILURE_START.match(detail) and not FAILURE_END.match(detail),
                islice(lines, index + 1, index + 1 + detail_count),
            )
            cause += [line, *details]
    return cause[:MAX_CAUSE_LINE_COUNT] or lines[-TAIL_LINE_COUNT:]


def describe_failure(result: Result) -> str:
    if result.exit_status in TIMEOUT_EXIT_STATUSES:
        return f"timed out after {result.host_times.wall_s:.0f} s"
    test_names = dict.fromkeys("".join(groups) for groups in FAILED_TEST.findall(result.output))
    return ", ".join(test_names)[:MAX_LINE_LENGTH] or f"exit_status={result.exit_status}"


def print_summary(checks: list[Check], results: dict[str, Result], total: HostTimes) -> None:
    print(f"\n{'check':24}{'start_s':>9}{'wall_s':>9}{'cpu_s':>9}{'withheld_s':>12}")
    for name, result in results.items():
        print(
            f"{name:24}{result.start_s:9.0f}{result.host_times.wall_s:9.0f}"
            f"{result.cpu_s:9.0f}{result.host_times.withheld_s:12.1f}"
        )
    print(
        f"In {total.wall_s:.0f} s, the machine's {os.cpu_count()} cores were busy for "
        f"{total.busy_s:.0f} s, and the host withheld {total.withheld_s:.1f} s of CPU time."
    )
    if skipped_names := [check.name for check in checks if check.name not in results]:
        print(f"Not run, because a prerequisite failed: {' '.join(skipped_names)}")
    failures = {name: result for name, result in results.items() if result.exit_status != 0}
    for name, result in failures.items():
        print(f"\nCause in {name}:", *extract_cause(result.output), sep="\n")
    for name, result in failures.items():
        print(f"FAILED: {name}: {describe_failure(result)}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="default: every check")
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--timeout-s", type=float, default=4800, help="for each check")
    options = parser.parse_args()
    checks = select_checks(parse_table(sys.stdin.read()), options.names)
    for signal_number in signal.SIGINT, signal.SIGTERM:
        signal.signal(signal_number, lambda number, _: sys.exit(f"ended by signal {number}"))

    start_times = HostTimes.read()
    results = run_checks(checks, options.cores, options.timeout_s)
    print_summary(checks, results, start_times.measure_elapsed())
    if any(result.exit_status != 0 for result in results.values()):
        return 1
    print(f"All {len(checks)} checks passed.")
    return 0


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Plants bugs in the tracking of deltas, and requires the simulator to find a wrong state for each.

One copy of the workspace holds all of them, and the variable PLANTED_BUG selects one at run time.
"""

import os
import re
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
TARGET_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve()
WORKSPACE = TARGET_DIRECTORY / "planted-delta-bugs"
SEED_COUNT = 300


@dataclass(frozen=True)
class Bug:
    """`replacement` replaces the only occurrence of `original` in `file`. In it, IS_PLANTED is
    whether this bug is selected. A seed of the simulator's `variant` must then fail."""

    name: str
    file: str
    original: str
    replacement: str
    variant: str = "plain"


BUGS = [
    Bug(
        "miss-the-stores-to-one-page",
        "runtime/src/delta.rs",
        "undo_log.list_images().chain(",
        "undo_log.list_images().filter(|(page, _)| !(IS_PLANTED && *page == 34)).chain(",
    ),
    Bug(
        "miss-one-store-in-a-hundred",
        "runtime/src/delta.rs",
        "changed[word / 64] |= u64::from(old != new)",
        "changed[word / 64] |= u64::from(old != new && !(IS_PLANTED && new % 100 == 1))",
    ),
    Bug(
        "omit-the-globals",
        "runtime/src/delta.rs",
        "globals: (globals != program.get_initial_globals())",
        "globals: (!IS_PLANTED && globals != program.get_initial_globals())",
    ),
    Bug(
        "miss-a-removed-timer",
        "runtime/src/timers.rs",
        "if let Some(changed_ids) = &mut self.changed_ids {",
        "if let Some(changed_ids) = &mut self.changed_ids && !(IS_PLANTED && timer.is_none()) {",
        "transfers",
    ),
    Bug(
        "omit-the-timer-clock",
        "runtime/src/timers.rs",
        "self.clock = changes.clock.unwrap_or_default();",
        "if !IS_PLANTED { self.clock = changes.clock.unwrap_or_default(); }",
        "transfers",
    ),
    Bug(
        "repeat-a-refused-delta-without-its-words",
        "runtime/src/delta.rs",
        "self.mark_words(first_index / WORDS_PER_PAGE, mask);",
        "if !IS_PLANTED { self.mark_words(first_index / WORDS_PER_PAGE, mask); }",
    ),
    Bug(
        "repeat-a-delta-from-too-early",
        "runtime/src/workload/deltas.rs",
        "tracker.repeat_changes(&mut self.timers, delta.start, delta.changes);",
        "let start = InputOffset(delta.start.0.saturating_sub(u64::from(IS_PLANTED) * 3));"
        "tracker.repeat_changes(&mut self.timers, start, delta.changes);",
    ),
    Bug(
        "track-across-a-migration",
        "runtime/src/workload.rs",
        "self.stop_tracking();",
        "if !IS_PLANTED { self.stop_tracking(); }",
        "releases",
    ),
]


def create_workspace() -> None:
    shutil.rmtree(WORKSPACE, ignore_errors=True)
    for directory in ("crates", "examples"):
        ignored = shutil.ignore_patterns("target")
        shutil.copytree(ROOT / directory, WORKSPACE / directory, ignore=ignored)
    shutil.copy(ROOT / "Cargo.lock", WORKSPACE)
    # Another version keeps the planted crates apart from the real ones in the target directory.
    manifest = (ROOT / "Cargo.toml").read_text()
    (WORKSPACE / "Cargo.toml").write_text(
        re.sub(r'(?m)^(version = "[^"]*)"', r'\1-planted"', manifest)
    )
    for bug in BUGS:
        path = WORKSPACE / "crates" / bug.file
        text = path.read_text()
        if text.count(bug.original) != 1:
            sys.exit(f"{bug.file} has {text.count(bug.original)} occurrences of {bug.original!r}")
        condition = f'std::env::var("PLANTED_BUG").is_ok_and(|name| name == "{bug.name}")'
        path.write_text(
            text.replace(bug.original, bug.replacement.replace("IS_PLANTED", condition))
        )


def run_simulator(bug_name: str, variant: str, seed_count: int) -> list[str]:
    """Returns the line of each failed seed."""
    command = [
        *("cargo", "run", "--offline", "--quiet", "--package", "tailfold-sim", "--"),
        *("--variant", variant, "--count", str(seed_count), "--max-failures", "1"),
    ]
    environment = os.environ | {"CARGO_TARGET_DIR": str(TARGET_DIRECTORY)}
    result = subprocess.run(
        command,
        cwd=WORKSPACE,
        env=environment | {"PLANTED_BUG": bug_name},
        capture_output=True,
        text=True,
        check=False,
    )
    if "seeds passed" not in result.stdout:
        sys.exit(result.stdout + result.stderr)
    return [line for line in result.stdout.splitlines() if " failed: " in line]


def main() -> None:
    create_workspace()
    if failures := run_simulator("", "plain", 16):
        sys.exit(f"a seed fails without a bug: {failures[0]}")
    missed_bugs = []
    for bug in BUGS:
        failures = run_simulator(bug.name, bug.variant, SEED_COUNT)
        caught = [line for line in failures if " failed: States: " in line]
        print(f"{bug.name}: {caught[0][:100] if caught else f'MISSED {failures}'}", flush=True)
        if not caught:
            missed_bugs.append(bug.name)
    if missed_bugs:
        sys.exit(f"no seed found a wrong state for: {', '.join(missed_bugs)}")


if __name__ == "__main__":
    main()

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
# Cargo's lock on the shared directory would block the other checks.
BUILD_DIRECTORY = WORKSPACE / "target"
SEED_COUNT = 300
UNSCANNED_MISS = "miss-a-store-before-a-takeover"


@dataclass(frozen=True)
class Bug:
    """`replacement` replaces the only occurrence of `original` in `file`. In it, IS_PLANTED is
    whether this bug is selected. A seed of the simulator's `variant` must then fail with `message`.
    A bug can have several parts with one name."""

    name: str
    file: str
    original: str
    replacement: str
    variant: str = "plain"
    message: str = "States: "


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
        "self.stop_tracking();\n        self.fault_detail = None;",
        "if !IS_PLANTED { self.stop_tracking(); } self.fault_detail = None;",
        "releases",
    ),
    # No output depends on this word. Without the simulator's own comparisons, only a new owner's
    # refold can fail a seed, because an owner whose scan finds the store repairs the deltas.
    *(
        Bug(UNSCANNED_MISS, file, original, replacement, message="States: a refold has paused")
        for file, original, replacement in [
            (
                "runtime/src/delta.rs",
                "self.record_page(page, (",
                "if IS_PLANTED && page == 1 { return true; } self.record_page(page, (",
            ),
            (
                "sim/src/check/states.rs",
                "monitor.violation.take());",
                "monitor.violation.take()).filter(|_| !IS_PLANTED);",
            ),
            (
                "sim/src/verification/histories.rs",
                "delta.applies_at(offset))",
                "delta.applies_at(offset) && !IS_PLANTED)",
            ),
        ]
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


def build_simulator() -> None:
    """Reuses the dependencies of `cargo test --workspace`, which have the same features."""
    for name in ("deps", "build", ".fingerprint"):
        if (source := TARGET_DIRECTORY / "debug" / name).exists():
            target = BUILD_DIRECTORY / "debug" / name
            ignored = shutil.ignore_patterns("*tailfold*", "*.o")
            if name == "deps":
                shutil.copytree(source, target, ignore=ignored, copy_function=os.link)
            else:
                # Cargo rewrites these files in place.
                shutil.copytree(source, target, ignore=ignored)
    command = "cargo test --offline --quiet --workspace --no-run --test simulation"
    environment = os.environ | {"CARGO_TARGET_DIR": str(BUILD_DIRECTORY)}
    subprocess.run(command.split(), cwd=WORKSPACE, env=environment, check=True)


def run_simulator(bug_name: str, variant: str, seed_count: int) -> list[str]:
    """Returns the line of each failed seed."""
    command = [
        str(BUILD_DIRECTORY / "debug/tailfold-sim"),
        *("--variant", variant, "--count", str(seed_count)),
        *("--max-failures", "1", "--threads", "2"),
    ]
    environment = os.environ | {"PLANTED_BUG": bug_name}
    result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    if "seeds passed" not in result.stdout:
        sys.exit(result.stdout + result.stderr)
    return [line for line in result.stdout.splitlines() if " failed: " in line]


def main() -> None:
    create_workspace()
    build_simulator()
    if failures := run_simulator("", "plain", 16):
        sys.exit(f"a seed fails without a bug: {failures[0]}")
    missed_bugs = []
    for bug in {bug.name: bug for bug in BUGS}.values():
        failures = run_simulator(bug.name, bug.variant, SEED_COUNT)
        caught = [line for line in failures if f" failed: {bug.message}" in line]
        print(f"{bug.name}: {caught[0][:100] if caught else f'MISSED {failures}'}", flush=True)
        if not caught:
            missed_bugs.append(bug.name)
    if missed_bugs:
        sys.exit(f"no seed found a wrong state for: {', '.join(missed_bugs)}")


if __name__ == "__main__":
    main()

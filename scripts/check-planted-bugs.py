#!/usr/bin/env python3
"""Plants bugs in copies of the consensus crate, and requires a named test to fail on each."""

import json
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
TARGET_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve()
WORKSPACE = TARGET_DIRECTORY / "planted-bugs/workspace"
# Cargo locks a build directory, so the main one would block the other checks.
BUILD_DIRECTORY = TARGET_DIRECTORY / "planted-bugs/build"
# A model check already uses all cores, except at its start.
CONCURRENT_TEST_COUNT = 4

CLEAN_STOP_MODEL = "checks::holds_for_a_clean_stop"
RECOVERY_MODEL = "checks::holds_for_a_recovery_and_a_return_to_an_earlier_host"
FIVE_REPLICA_MODEL = "checks::holds_for_five_replicas"
MEMBERSHIP_MODEL = "checks::holds_across_membership_changes"
STALLED_DISK_MODEL = "checks::holds_while_the_leaders_disk_stalls"
SCENARIOS = "scenarios::scenario_files_match_their_expected_output"


@dataclass(frozen=True)
class Bug:
    """`replacement` replaces the only occurrence of `original` in `file`, and `test` must fail."""

    name: str
    file: str
    original: str
    replacement: str
    test: str


BUGS = [
    Bug(
        "count-the-leaders-unsynced-entries",
        "leader.rs",
        "find_quorum_value(self.log.get_durable_index(),",
        "find_quorum_value(self.log.get_last_position().index,",
        STALLED_DISK_MODEL,
    ),
    Bug(
        "mark-an-unsynced-entry",
        "restart.rs",
        "self.log.get_durable_committed_position()",
        "self.log.get_committed_position()",
        STALLED_DISK_MODEL,
    ),
    Bug(
        "trust-every-disk",
        "restart.rs",
        "} else if is_marked {",
        "} else if true {",
        FIVE_REPLICA_MODEL,
    ),
    Bug(
        "vote-for-a-shorter-log",
        "election.rs",
        " && request.last_position >= self.get_required_position()",
        "",
        FIVE_REPLICA_MODEL,
    ),
    Bug(
        "recover-without-every-node",
        "election.rs",
        "electorate.iter().map(find_vote).collect::<Option<Vec<_>>>()?",
        "Some(Vec::from_iter(electorate.iter().filter_map(find_vote)))"
        ".filter(|votes| 2 * votes.len() > electorate.len())?",
        CLEAN_STOP_MODEL,
    ),
    Bug(
        "ignore-a-pending-membership",
        "election.rs",
        "log.find_quorum_value(|replica|",
        "crate::log::find_majority_value(log.get_committed_membership(), |replica|",
        SCENARIOS,
    ),
    Bug(
        "count-a-learner-as-a-voter",
        "log.rs",
        "membership.voters.iter().map(|voter| get_value(*voter))",
        "membership.list_members().map(&get_value)",
        MEMBERSHIP_MODEL,
    ),
    Bug(
        "commit-without-the-surviving-voters",
        "leader.rs",
        "recovery.surviving_voters.iter().copied().map(get_value).fold(majority_value, T::min)",
        "majority_value",
        RECOVERY_MODEL,
    ),
    Bug(
        "forget-the-vote-with-the-id",
        "restart.rs",
        "self.clean_stop = CleanStop::default();",
        "(self.clean_stop, self.voting.vote) = Default::default();",
        SCENARIOS,
    ),
    Bug(
        "redeem-a-token-twice",
        "stop_token.rs",
        "held.claim = Some(claim);",
        "",
        CLEAN_STOP_MODEL,
    ),
    Bug(
        "redeem-with-any-holder",
        "stop_token.rs",
        "2 * count > self.list_holders().count()",
        "is_accepted || self.list_pending_holders().count() == 0",
        SCENARIOS,
    ),
    Bug(
        "count-a-stopped-peer-toward-a-rejoin",
        "stop_token.rs",
        "|voter| has_answered(voter.get_node())",
        "|voter| has_answered(voter.get_node()) || stopped_peers.contains(&voter.get_node())",
        "stops::five_replicas_resume_after_two_clean_stops_beside_a_frozen_node",
    ),
    Bug(
        "promote-before-the-learner-knows-its-addition",
        "leader.rs",
        "matched_index >= leader.post_membership_index",
        "matched_index >= self.get_membership().version.index",
        SCENARIOS,
    ),
    Bug(
        "acknowledge-before-the-sync",
        "output.rs",
        "RaftBody::AppendResponse { .. } | RaftBody::Vote(_) => true",
        "RaftBody::Vote(_) => true",
        SCENARIOS,
    ),
    Bug(
        "read-without-a-quorum",
        "leader.rs",
        "self.find_quorum_value(Some(u64::MAX), |peer| peer.confirmed_barrier_id)?",
        "u64::MAX",
        SCENARIOS,
    ),
    Bug(
        "ignore-generations",
        "generations.rs",
        "generation < recorded && !is_absent",
        "false",
        SCENARIOS,
    ),
    Bug(
        "send-the-previous-generation-under-the-next-id",
        "generations.rs",
        "message.from == own_id",
        "true",
        SCENARIOS,
    ),
    Bug(
        "evict-records-while-unconfirmed",
        "generations.rs",
        "self.find_unconfirmed_reason().is_none()",
        "true",
        "generations::a_recovery_succeeds_although_the_peers_record_more_generations_than_one_"
        "replica_keeps",
    ),
]


def replace_once(path: Path, original: str, replacement: str) -> None:
    text = path.read_text()
    if text.count(original) != 1:
        sys.exit(f"{path.name} has {text.count(original)} occurrences of {original!r}; expected=1")
    path.write_text(text.replace(original, replacement))


def create_workspace(bugs: list[Bug]) -> None:
    """Creates one package for each bug, so that Cargo builds them in parallel."""
    shutil.rmtree(WORKSPACE, ignore_errors=True)
    shutil.copytree(ROOT / "crates/protocol", WORKSPACE / "crates/protocol")
    shutil.copy(ROOT / "Cargo.lock", WORKSPACE)
    manifest = (ROOT / "Cargo.toml").read_text()
    header = '[workspace]\nmembers = ["crates/*"]\nresolver = "3"\n\n'
    (WORKSPACE / "Cargo.toml").write_text(
        header + manifest[manifest.index("[workspace.package]") :]
    )
    for bug in bugs:
        package = shutil.copytree(ROOT / "crates/consensus", WORKSPACE / "crates" / bug.name)
        replace_once(package / "src" / bug.file, bug.original, bug.replacement)
        replace_once(package / "Cargo.toml", '"tailfold-consensus"', f'"{bug.name}"')
        replace_once(
            package / "Cargo.toml", "[lints]", '[lib]\nname = "tailfold_consensus"\n[lints]'
        )


def build_tests() -> dict[str, str]:
    """Returns the test executable of each bug."""
    command = "cargo test --offline --workspace --test protocol --no-run --message-format json"
    environment = os.environ | {"CARGO_TARGET_DIR": str(BUILD_DIRECTORY)}
    result = subprocess.run(
        command.split(), cwd=WORKSPACE, env=environment, capture_output=True, text=True, check=False
    )
    messages = [json.loads(line) for line in result.stdout.splitlines()]
    if result.returncode != 0:
        diagnostics = [message["message"] for message in messages if "message" in message]
        errors = [item["rendered"] for item in diagnostics if item["level"] == "error"]
        sys.exit("".join(errors) + result.stderr)
    artifacts = [message for message in messages if message.get("executable")]
    return {Path(item["manifest_path"]).parent.name: item["executable"] for item in artifacts}


def run_test(bug: Bug, executable: str) -> bool:
    """Returns whether the bug's test fails."""
    command, start_time = [executable, "--exact", bug.test], time.monotonic()
    output = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    is_caught = f"test {bug.test} ... FAILED" in output
    verdict, elapsed_s = "caught" if is_caught else "MISSED", time.monotonic() - start_time
    print(f"{bug.name}: {verdict} by {bug.test} in {elapsed_s:.1f} s\n", end="", flush=True)
    return is_caught


def main() -> None:
    create_workspace(BUGS)
    executables = build_tests()
    with ThreadPoolExecutor(CONCURRENT_TEST_COUNT) as pool:
        verdicts = pool.map(lambda bug: run_test(bug, executables[bug.name]), BUGS)
    missed_bugs = [bug.name for bug, is_caught in zip(BUGS, verdicts, strict=True) if not is_caught]
    if missed_bugs:
        sys.exit(f"no test failed for: {', '.join(missed_bugs)}")


if __name__ == "__main__":
    main()

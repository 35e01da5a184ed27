"""Shared code of the checks for releases, faults, timers and messages."""

import fcntl
import hashlib
import json
import os
import subprocess
from pathlib import Path
from typing import Any

from support.harness import BINARY, Cluster, require


def build_module(source: str) -> Path:
    """Compile `source` with the SDK, and return the module's path. TAILFOLD_GUEST_CACHE caches
    builds between runs."""
    cache_directory = Path(os.environ.get("TAILFOLD_GUEST_CACHE") or os.environ["XDG_CACHE_HOME"])
    cache_directory.mkdir(parents=True, exist_ok=True)
    module_path = cache_directory / f"{hashlib.sha256(source.encode()).hexdigest()[:16]}.wasm"
    if module_path.exists():
        return module_path
    project, prefix = cache_directory / "guest", os.environ.get("WASM_RUST_PREFIX")
    with (cache_directory / "lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not project.exists():
            subprocess.run([BINARY, "new", project], check=True, stdout=subprocess.DEVNULL)
        (project / "src" / "lib.rs").write_text(source)
        environment = os.environ | (
            {"PATH": f"{prefix}/bin:{os.environ['PATH']}"} if prefix else {}
        )
        subprocess.run(
            [
                "cargo",
                "build",
                "--quiet",
                "--release",
                "--target",
                "wasm32-unknown-unknown",
                "--target-dir",
                "target",
            ],
            cwd=project,
            env=environment,
            check=True,
        )
        module_path.write_bytes(
            (project / "target/wasm32-unknown-unknown/release/guest.wasm").read_bytes()
        )
    return module_path


def request_json(
    cluster: Cluster, method: str, path: str, body: bytes | None = None, timeout_s: float = 40
) -> Any:
    """Return the JSON response of a request that must succeed, or None if it has no body."""
    status, response = cluster.request(method, path, body, timeout_s=timeout_s)
    require(status // 100 == 2, f"{method} {path} returned {status}: {response[:300]!r}")
    return json.loads(response) if response else None


def call_workload(cluster: Cluster, app: str, key: str, command: object, wait: str = "10s") -> Any:
    """Append `command` as JSON. The response has `outputs` if the input is processed within
    `wait`."""
    path = f"/v1/apps/{app}/workloads/{key}/inputs?wait={wait}&encoding=text"
    return request_json(cluster, "POST", path, json.dumps(command).encode())


def describe_workload(cluster: Cluster, app: str, key: str) -> Any:
    return request_json(cluster, "GET", f"/v1/apps/{app}/workloads/{key}")


ACCOUNT_SOURCE = """use serde::{Deserialize, Serialize};
use tailfold_guest::*;
#[derive(Default, Serialize, Deserialize)]
struct Account { balance: i64, notes: Vec<String> }
#[derive(Serialize, Deserialize)]
enum Command { Deposit(i64), Refund(i64), Pay(i64), Note(usize), Score(u64) }
impl Workload for Account {
    #[allow(unreachable_code)]
    fn apply(&mut self, input: Input<'_>, outputs: &mut Outputs) -> Result<(), Rejection> {
        match input.parse_json()? {
            Command::Deposit(amount) => self.balance += amount,
            Command::Refund(amount) => { self.balance += amount; %(refund_statement)s }
            Command::Pay(amount) => {
                self.balance -= amount;
                outputs.send_json("ledger", "payee", &Command::Refund(amount))?;
            }
            Command::Note(size_bytes) => self.notes.push("x".repeat(size_bytes)),
            Command::Score(iteration_count) => for index in 0..iteration_count { std::hint::black_box(index); },
        }
        outputs.emit_json(&(%(version)d, self.balance))
    }
}
export_workload!(Account);"""


def build_account(version: int, refund_statement: str = "") -> Path:
    """Return a module whose outputs are `[version, balance]`, and which runs `refund_statement`
    in each refund."""
    return build_module(ACCOUNT_SOURCE % {"version": version, "refund_statement": refund_statement})

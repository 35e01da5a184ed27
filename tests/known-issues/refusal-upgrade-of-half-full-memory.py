"""A state that fits its memory limit can be upgraded with the SDK's default migration. The state
is one table of 1,100,000 counters (8.4 MiB) under --memory-bytes 16 MiB, and the new module
differs only in a constant. Control: the table has 1,000,000 counters."""

import base64

from support.harness import Cluster, Result, run_check
from support.releases import build_module
from support.replay import append_input

GUEST = """
use serde::{Deserialize, Serialize};
use tailfold_guest::{Input, Outputs, Rejection, Workload, export_workload};

#[derive(Serialize, Deserialize)]
struct Sketch { counters: Vec<u64> }

impl Default for Sketch {
    fn default() -> Self { Self { counters: vec![0; COUNTER_COUNT] } }
}

impl Workload for Sketch {
    fn apply(&mut self, input: Input<'_>, outputs: &mut Outputs) -> Result<(), Rejection> {
        let counter = &mut self.counters[input.parse_json::<usize>()?];
        *counter += 1;
        outputs.emit_json(&("version-1", *counter))
    }
}

export_workload!(Sketch);
"""


def check_upgrade(is_control: bool) -> Result:
    with Cluster("--shards 1 --lanes 1") as cluster:
        module_path = build_module(
            GUEST.replace("COUNTER_COUNT", "1_000_000" if is_control else "1_100_000")
        )
        cluster.read_command_output(
            "deploy", "sketch", module_path, "--memory-bytes", str(16 << 20)
        )
        append_input(cluster, "sketch", "merchant", "7")
        upgrade_path = cluster.directory / "upgrade.wasm"
        upgrade_path.write_bytes(module_path.read_bytes().replace(b"version-1", b"version-2"))
        result = cluster.run_command("deploy", "sketch", upgrade_path)
        output = base64.b64decode(
            append_input(cluster, "sketch", "merchant", "7")["outputs"][0]["data"]
        ).decode()
        reasons = [
            line for line in (result.stdout + result.stderr).splitlines() if "import_state" in line
        ]
        return (
            output == '["version-2",2]',
            f"deploy exited {result.returncode} {reasons[:1]}; output={output}",
        )


run_check(check_upgrade)

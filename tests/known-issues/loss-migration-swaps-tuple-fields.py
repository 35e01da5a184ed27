"""A migration that exchanges the two amounts of the tuple `(available, held)` changes values, so
`deploy` refuses it or the workload pauses with its state intact. Control: the amounts are the
named fields of a struct."""

from support.harness import Cluster, Result, run_check
from support.releases import build_module, call_workload

SOURCE = """use serde::{Deserialize, Serialize};
use tailfold_guest::*;
#[derive(Default, Serialize, Deserialize)]
struct Funds%(fields)s
#[derive(Default, Serialize, Deserialize)]
struct Account { funds: Funds }
impl Workload for Account {
    fn apply(&mut self, input: Input<'_>, outputs: &mut Outputs) -> Result<(), Rejection> {
        let (available, held): (i64, i64) = input.parse_json()?;
        self.funds.%(available)s += available;
        self.funds.%(held)s += held;
        outputs.emit_json(&self.funds.%(available)s)
    }
    fn import_state(state: &[u8]) -> Result<Self, Rejection> {
        let mut account: Self = parse_state(state)?;
        if %(swaps)s { std::mem::swap(&mut account.funds.%(available)s, &mut account.funds.%(held)s); }
        Ok(account)
    }
}
export_workload!(Account);"""


def check_migration(is_control: bool) -> Result:
    layout = (
        {"fields": "{ available: i64, held: i64 }", "available": "available", "held": "held"}
        if is_control
        else {"fields": "(i64, i64);", "available": "0", "held": "1"}
    )
    old_module, new_module = (
        build_module(SOURCE % (layout | {"swaps": swaps})) for swaps in ("false", "true")
    )
    with Cluster("--shards 2") as cluster:
        cluster.read_command_output("deploy", "ledger", old_module)
        call_workload(cluster, "ledger", "merchant", [10, 9000])
        deployment = cluster.run_command("deploy", "ledger", new_module)
        outputs = call_workload(cluster, "ledger", "merchant", [0, 0], wait="20s").get("outputs")
        available = int(outputs[0]["text"]) if outputs else 10
        return (
            available == 10,
            f"available={available}, expected 10; deploy exited {deployment.returncode}",
        )


run_check(check_migration)

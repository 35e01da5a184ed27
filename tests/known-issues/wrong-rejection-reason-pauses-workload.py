"""A deliberate rejection writes one rejection record and the workload continues, whatever its
reason. An SDK guest rejects a payment with the reason that its input gives, and that reason is
`tailfold:out-of-memory`. Control: the reason has the text of an exceeded memory limit."""

import json

from support.harness import Cluster, Result, poll_until, run_check
from support.releases import build_module
from support.replay import append_input, fetch_json

GUEST = """
use serde::{Deserialize, Serialize};
use tailfold_guest::{Input, Outputs, Rejection, Workload, export_workload};

#[derive(Deserialize)]
struct Payment { amount: i64, decline_reason: Option<String> }

#[derive(Default, Serialize, Deserialize)]
struct Ledger { balance: i64 }

impl Workload for Ledger {
    fn apply(&mut self, input: Input<'_>, outputs: &mut Outputs) -> Result<(), Rejection> {
        let payment: Payment = input.parse_json()?;
        if let Some(reason) = payment.decline_reason {
            return Err(Rejection::new(reason));
        }
        self.balance += payment.amount;
        outputs.emit_json(&self.balance)
    }
}

export_workload!(Ledger);
"""


def check_rejection(is_control: bool) -> Result:
    with Cluster("--shards 1 --lanes 1") as cluster:
        cluster.deploy_module("ledger", build_module(GUEST).read_bytes())
        reason = "memory limit exceeded: limit_bytes=1" if is_control else "tailfold:out-of-memory"
        for payment in ({"amount": 1, "decline_reason": reason}, {"amount": 2}):
            append_input(cluster, "ledger", "merchant", json.dumps(payment), wait_s=0)
        path = "/v1/apps/ledger/workloads/merchant"
        is_processed = poll_until(
            lambda: fetch_json(cluster, path)["next_input_offset"] == 2, 16, 0.1
        )
        return (
            is_processed,
            f"is_processed={is_processed}, pause={json.dumps(fetch_json(cluster, path)['pause'])}",
        )


run_check(check_rejection)

//! Accounts of a marketplace. An authorization expires after seven days, a capture is split among
//! other accounts, and each account pays out its balance at midnight UTC.
//!
//! Amounts are in cents. The sum of all `balance` and `paid_out` values and of the credits in flight
//! always equals the sum of all captures.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tailfold_guest::{Input, Outputs, Rejection, Timer, TimerHandler, Workload, export_workload};

/// The name under which the module must be deployed.
const APP: &str = "marketplace";
const DAY_US: i64 = 24 * 60 * 60 * 1_000_000;
const AUTHORIZATION_LIFETIME_US: i64 = 7 * DAY_US;
/// Above the id of every authorization, which is also the id of its timer.
const PAYOUT_TIMER: u64 = 1 << 32;

#[derive(Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Request {
    Authorize {
        id: u32,
        amount: u32,
    },
    /// The account keeps what `split` does not assign to other accounts.
    Capture {
        id: u32,
        #[serde(default)]
        split: BTreeMap<String, u32>,
    },
    /// Only another account can send this.
    Credit {
        id: u32,
        amount: u32,
    },
}

#[derive(Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum Event<'a> {
    Authorized { id: u32, amount: u32 },
    Expired { id: u32, amount: u32 },
    Captured { id: u32, kept: u64 },
    Credited { id: u32, amount: u32, from: &'a str },
    PaidOut { account: &'a str, amount: u64 },
}

#[derive(Default, Serialize, Deserialize)]
pub struct Account {
    /// The amount of each open authorization.
    authorizations: BTreeMap<u32, u32>,
    balance: u64,
    paid_out: u64,
}

impl Account {
    fn add_funds(&mut self, amount: u64, now_us: i64, outputs: &mut Outputs) {
        if self.balance == 0 && amount > 0 {
            outputs.set_timer(PAYOUT_TIMER, (now_us / DAY_US + 1) * DAY_US);
        }
        self.balance += amount;
    }

    fn close_authorization(&mut self, id: u32) -> Result<u32, Rejection> {
        self.authorizations
            .remove(&id)
            .ok_or_else(|| Rejection::new("the authorization is unknown, captured or expired"))
    }
}

impl Workload for Account {
    fn apply(&mut self, input: Input<'_>, outputs: &mut Outputs) -> Result<(), Rejection> {
        match input.parse_json()? {
            Request::Authorize { id, amount } => {
                if self.authorizations.insert(id, amount).is_some() {
                    return Err(Rejection::new("the authorization exists"));
                }
                outputs.set_timer(id.into(), input.timestamp_us + AUTHORIZATION_LIFETIME_US);
                outputs.emit_json(&Event::Authorized { id, amount })
            }
            Request::Capture { id, split } => {
                let assigned = split.values().copied().map(u64::from).sum();
                let kept = u64::from(self.close_authorization(id)?).checked_sub(assigned);
                let kept =
                    kept.ok_or_else(|| Rejection::new("the split exceeds the authorization"))?;
                outputs.cancel_timer(id.into());
                for (account, amount) in split {
                    outputs.send_json(APP, &account, &Request::Credit { id, amount })?;
                }
                self.add_funds(kept, input.timestamp_us, outputs);
                outputs.emit_json(&Event::Captured { id, kept })
            }
            Request::Credit { id, amount } => {
                let sender = outputs.read_sender().filter(|sender| sender.app == APP);
                let sender =
                    sender.ok_or_else(|| Rejection::new("only an account can send a credit"))?;
                self.add_funds(amount.into(), input.timestamp_us, outputs);
                outputs.emit_json(&Event::Credited { id, amount, from: &sender.key })
            }
        }
    }
}

impl TimerHandler for Account {
    fn handle_timer(&mut self, timer: Timer, outputs: &mut Outputs) -> Result<(), Rejection> {
        if timer.id == PAYOUT_TIMER {
            let amount = std::mem::take(&mut self.balance);
            self.paid_out += amount;
            return outputs.emit_json(&Event::PaidOut { account: &outputs.read_key(), amount });
        }
        let id = timer.id.try_into()?;
        outputs.emit_json(&Event::Expired { id, amount: self.close_authorization(id)? })
    }
}

export_workload!(Account, timers);

#[cfg(test)]
mod tests {
    use tailfold_guest::Effect;

    use super::*;

    #[test]
    fn a_capture_cancels_the_expiry_and_credits_the_split() {
        let (mut account, mut outputs) = (Account::default(), Outputs::default());
        let mut apply_json = |json: &str| {
            account.apply(Input { data: json.as_bytes(), offset: 0, timestamp_us: 5 }, &mut outputs)
        };
        let credit = r#"{"type":"credit","id":1,"amount":7}"#;
        apply_json(r#"{"type":"authorize","id":1,"amount":10}"#).unwrap();
        apply_json(r#"{"type":"capture","id":1,"split":{"potter":7}}"#).unwrap();
        apply_json(credit).unwrap_err();
        let expected = [
            Effect::SetTimer { id: 1, deadline_us: 5 + 7 * DAY_US },
            Effect::CancelTimer { id: 1 },
            Effect::Send { app: APP.into(), key: "potter".into(), data: credit.into() },
            Effect::SetTimer { id: PAYOUT_TIMER, deadline_us: DAY_US },
        ];
        assert_eq!((account.balance, &outputs.test_host.effects[..]), (3, &expected[..]));
    }
}

use serde::{Deserialize, Serialize};
use tailfold_guest::{Input, Outputs, Rejection, Workload, export_workload};

/// The state of one workload. `tailfold state` shows it as JSON, and an upgrade migrates it.
#[derive(Default, Serialize, Deserialize)]
pub struct Account {
    balance: i64,
}

#[derive(Deserialize)]
struct Transfer {
    amount: i64,
}

impl Workload for Account {
    /// An error or a panic rejects the input and undoes its changes.
    fn apply(&mut self, input: Input<'_>, outputs: &mut Outputs) -> Result<(), Rejection> {
        let transfer: Transfer = input.parse_json()?;
        self.balance = self.balance.checked_add(transfer.amount).expect("the balance overflowed");
        if self.balance < 0 {
            return Err(Rejection::new("insufficient balance"));
        }
        outputs.emit_json(self)
    }
}

export_workload!(Account);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn emits_the_new_balance() {
        let input = Input { data: br#"{"amount": 5}"#, offset: 0, timestamp_us: 0 };
        let mut outputs = Outputs::default();
        Account::default().apply(input, &mut outputs).unwrap();
        assert_eq!(outputs.iter().collect::<Vec<_>>(), [br#"{"balance":5}"#]);
    }
}

//! An SDK guest for tests. `scripts/build-guests.sh` compiles it into `crates/runtime/tests/fixtures`.

use std::{
    collections::{BTreeMap, HashMap},
    hint::black_box,
};

use serde::{Deserialize, Serialize};
use tailfold_guest::{Input, Outputs, Rejection, Workload, export_workload};

#[derive(Default, Serialize, Deserialize)]
pub struct State {
    payments: HashMap<String, u64>,
    totals: BTreeMap<(u32, u8), i64>,
    notes: Vec<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum Command {
    AddPayments(u32),
    AddTotals(u32),
    Keep(String),
    Forget,
    /// Copies the text to the stack, to a growing buffer and to an output.
    Echo(String),
    Allocate(u64),
    Recurse(u32),
    Panic(String),
    Unwrap(String),
    Expect,
    Fail(String),
    Reject(String),
}

fn recurse_with_buffer(depth: u32) {
    let buffer = [0u8; 4096];
    if depth > 0 {
        recurse_with_buffer(depth - 1);
    }
    black_box(&black_box(buffer));
}

impl Workload for State {
    fn apply(&mut self, input: Input<'_>, outputs: &mut Outputs) -> Result<(), Rejection> {
        match input.parse_json()? {
            Command::AddPayments(count) => {
                for _ in 0..count {
                    self.payments.insert(format!("pay_{:020}", self.payments.len()), input.offset);
                }
            }
            Command::AddTotals(count) => {
                for _ in 0..count {
                    let day = (self.totals.len() as u32).wrapping_mul(2_654_435_761);
                    self.totals.insert((day, 1), -1);
                }
            }
            Command::Keep(text) => self.notes.push(text),
            Command::Forget => self.notes.clear(),
            Command::Echo(text) => {
                let mut buffer = [0; 2000];
                buffer[..text.len()].copy_from_slice(text.as_bytes());
                black_box(&buffer);
                outputs.emit_json(&[&text; 20])?;
            }
            Command::Allocate(size_bytes) => {
                drop(black_box(Vec::<u8>::with_capacity(size_bytes as usize)))
            }
            Command::Recurse(depth) => recurse_with_buffer(depth),
            Command::Panic(text) => panic!("the card {text} is blocked"),
            Command::Unwrap(text) => black_box(Err(text)).unwrap(),
            Command::Expect => black_box(None).expect("the balance overflowed"),
            Command::Fail(text) => Err(std::io::Error::other(text))?,
            Command::Reject(text) => return Err(Rejection::new(text)),
        }
        Ok(())
    }
}

export_workload!(State);

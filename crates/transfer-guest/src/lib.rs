//! A guest for tests and benchmarks that moves money with messages and timers.
//!
//! It checks the guarantees in its own state, so the checks also hold after trimming and after a restore:
//! the order of each sender's messages if there are at most 64 accounts, and that a timer with an id
//! below 64 fires once, only while it is pending, and not before its latest deadline. Each output also
//! has its time and the module's version, so it shows the order of timers, inputs and migrations.

pub mod payouts;

/// The name under which the module must be deployed.
pub const APP_NAME: &str = "transfers";

/// The guest tracks the timers whose id is below this.
pub const CHECKED_TIMER_COUNT: i64 = 64;
/// The timer of [`Request::RepeatTimer`]. It sends nothing.
pub const REPEATING_TIMER_ID: i64 = -1;
/// A timer whose handler traps.
pub const FAILING_TIMER_ID: i64 = -2;

/// Returns WebAssembly text. Versions behave alike, and a state migrates between them.
pub fn build_source(version: u32) -> String {
    include_str!("guest.wat").replace("VERSION", &version.to_string())
}

/// `index` is below 2^20.
pub fn format_key(index: usize) -> String {
    (0..5).map(|digit| char::from(b'a' + (index >> (4 * digit) & 15) as u8)).collect()
}

/// An input from a producer.
#[derive(Clone, Copy, Debug)]
pub enum Request {
    Echo(i64),
    /// Adds `amount`, which then travels through `hop_count` accounts. Each keeps 1.
    Deposit {
        amount: i64,
        hop_count: i64,
        account_count: i64,
    },
    /// A timer that fires sends 1 to an account, if its own has ever received money.
    SetTimers {
        first_id: i64,
        count: i64,
        deadline_us: i64,
    },
    /// Echoes 1 if the timer was pending, and otherwise 0.
    CancelTimer {
        id: i64,
    },
    /// Fires a timer `count` times, each `period_us` after the time of the last.
    RepeatTimer {
        count: i64,
        period_us: i64,
    },
}

impl Request {
    pub fn encode(self) -> Vec<u8> {
        let fields = match self {
            Self::Echo(value) => [0, value, 0, 0],
            Self::Deposit { amount, hop_count, account_count } => {
                [1, amount, hop_count, account_count]
            }
            Self::SetTimers { first_id, count, deadline_us } => [2, first_id, count, deadline_us],
            Self::CancelTimer { id } => [3, id, 0, 0],
            Self::RepeatTimer { count, period_us } => [4, count, period_us, 0],
        };
        fields.map(i64::to_le_bytes).concat()
    }

    /// Encodes a deposit or a change to a checked timer, which sometimes traps after its effects.
    /// `draw_below` returns a random number below its argument.
    pub fn encode_random(
        account_count: usize,
        now_us: i64,
        mut draw_below: impl FnMut(i64) -> i64,
    ) -> Vec<u8> {
        let request = match draw_below(5) {
            0 | 1 => Self::Deposit {
                amount: 100 + draw_below(1000),
                hop_count: draw_below(6),
                account_count: account_count as i64,
            },
            2 | 3 => {
                let max_delay_us = 1000 << draw_below(11);
                Self::SetTimers {
                    first_id: draw_below(4),
                    count: 1 + draw_below(3),
                    deadline_us: now_us + draw_below(max_delay_us),
                }
            }
            _ => Self::CancelTimer { id: draw_below(4) },
        };
        let mut encoded = request.encode();
        encoded[4] = u8::from(draw_below(10) == 0);
        encoded
    }
}

fn decode_fields<const COUNT: usize>(bytes: &[u8]) -> [i64; COUNT] {
    std::array::from_fn(|index| i64::from_le_bytes(bytes.as_chunks().0[index]))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Output {
    Echo(i64),
    /// The time from the sender's input to the receiver's.
    Received {
        hop_us: i64,
    },
    TimerFired {
        id: i64,
    },
}

impl Output {
    pub fn decode(bytes: &[u8]) -> Self {
        match decode_fields(bytes) {
            [0, value] => Self::Echo(value),
            [1, hop_us] => Self::Received { hop_us },
            [_, id] => Self::TimerFired { id },
        }
    }
}

/// The sum of the accounts' `query` results.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub balance: i64,
    pub deposited: i64,
    pub violation_count: i64,
    pub pending_timer_count: i64,
    pub sent_count: i64,
    pub received_count: i64,
    pub fired_timer_count: i64,
}

impl Totals {
    pub fn add_account(&mut self, query_result: &[u8]) {
        let sums = [
            &mut self.balance,
            &mut self.deposited,
            &mut self.violation_count,
            &mut self.pending_timer_count,
            &mut self.sent_count,
            &mut self.received_count,
            &mut self.fired_timer_count,
        ];
        sums.into_iter()
            .zip(decode_fields::<7>(query_result))
            .for_each(|(sum, value)| *sum += value);
    }

    /// Returns whether every timer has fired, every message has arrived and all money is accounted for.
    pub fn is_settled(&self) -> bool {
        (self.balance, self.received_count, self.pending_timer_count, self.violation_count)
            == (self.deposited, self.sent_count, 0, 0)
    }
}

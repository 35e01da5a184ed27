//! A guest for the tests of imports. Each input and each timer pays: it emits a [`Payout`], and sends it to
//! [`BANK_KEY`], which emits it too. A payout alone shows whether it belongs to the old system.
//!
//! | `kind` | Input |
//! |---|---|
//! | `p` | Pays, and sets a timer if it has a deadline |
//! | `t` | The same, and with the defect its timer traps |
//! | `f` | The same, and with the defect the input traps |
//!
//! The kinds of live inputs are `P`, `T` and `F`.

pub const BANK_KEY: &str = "bank";

/// Returns WebAssembly text for the application `app_name`.
pub fn build_source(app_name: &str, has_defect: bool) -> String {
    include_str!("payouts.wat")
        .replace("APP_NAME", app_name)
        .replace("NAME_LENGTH", &app_name.len().to_string())
        .replace("HAS_DEFECT", &u8::from(has_defect).to_string())
}

/// Returns an input as a line of JSON. A `deadline_us` of 0 sets no timer.
pub fn format_input(kind: char, deadline_us: i64, key: &str, time_us: i64) -> String {
    format!(r#"{{"kind":"{kind}","due":{deadline_us},"key":"{key}","at":{time_us}}}"#)
}

/// Returns the answer of `query` after inputs of the kinds `p` and `t` at `times_us`, if each imported input
/// has received its original time, also in a redrive, and no live input's time has decreased.
pub fn format_state(times_us: impl IntoIterator<Item = i64>) -> String {
    let add_time = |(count, hash), time_us| (count + 1, (hash * 31 + time_us) % 1_000_000_007);
    let (count, hash): (u64, i64) = times_us.into_iter().fold((0, 0), add_time);
    format!("[{count},{hash},0]")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Payout {
    /// That of the input, or of the input that set the timer.
    pub kind: char,
    pub deadline_us: i64,
    pub is_timer: bool,
    pub is_at_bank: bool,
}

impl Payout {
    pub fn decode(bytes: &[u8]) -> Self {
        let [_, deadline_us] = crate::decode_fields(bytes);
        Self {
            kind: bytes[0].into(),
            deadline_us,
            is_timer: bytes[1] == 1,
            is_at_bank: bytes[2] == 1,
        }
    }

    /// Returns whether the old system has made this payout, if it stopped at `cutover_us`.
    pub fn is_imported(self, cutover_us: i64) -> bool {
        self.kind.is_lowercase() && (!self.is_timer || self.deadline_us <= cutover_us)
    }

    /// Returns the payouts that one input leads to once no fault is open.
    pub fn list_expected(
        kind: char,
        deadline_us: i64,
        cutover_us: i64,
    ) -> impl Iterator<Item = Self> {
        [(false, false), (false, true), (true, false), (true, true)]
            .map(|(is_timer, is_at_bank)| Self { kind, deadline_us, is_timer, is_at_bank })
            .into_iter()
            .filter(move |payout| !(payout.is_timer && deadline_us == 0))
            .filter(move |payout| !(payout.is_at_bank && payout.is_imported(cutover_us)))
    }
}

//! Matches the outputs of one workload's timers and messages with the inputs that caused them.
//!
//! An output can overtake the acknowledgement of its cause, so either side can come first.

use std::collections::{HashMap, hash_map::Entry};

use crate::guests::synthetic::Effect;

#[derive(Default)]
pub struct EffectChecker {
    /// The expected count minus the received count. No value is zero.
    balances: HashMap<Effect, i64>,
    /// By the sender's rank.
    last_message_numbers: HashMap<u32, u64>,
}

impl EffectChecker {
    /// Returns whether the output was already received.
    pub fn record_cause(&mut self, effect: Effect) -> bool {
        self.update_balance(effect, 1) <= 0
    }

    /// Returns whether the cause was already recorded, or an error for a message out of order.
    pub fn record_output(&mut self, effect: Effect) -> Result<bool, String> {
        if let Effect::Message { sender_rank, number } = effect
            && let Some(last_number) = self.last_message_numbers.insert(sender_rank, number)
            && last_number >= number
        {
            return Err(format!("{effect:?} follows that sender's number={last_number}"));
        }
        Ok(self.update_balance(effect, -1) >= 0)
    }

    /// Describes one missing or excess output.
    pub fn find_mismatch(&self) -> Option<String> {
        let (effect, balance) = self.balances.iter().next()?;
        let problem = if *balance > 0 { "no output" } else { "an excess output" };
        Some(format!("{effect:?} has {problem}, mismatch_count={}", self.balances.len()))
    }

    /// Forgets every effect, and returns the number that still awaited an output.
    pub fn clear_effects(&mut self) -> u64 {
        self.balances.drain().map(|(_, balance)| balance.max(0) as u64).sum()
    }

    fn update_balance(&mut self, effect: Effect, change: i64) -> i64 {
        match self.balances.entry(effect) {
            Entry::Vacant(entry) => *entry.insert(change),
            Entry::Occupied(entry) if *entry.get() == -change => entry.remove() + change,
            Entry::Occupied(mut entry) => entry.insert(entry.get() + change) + change,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMER: Effect = Effect::Timer { number: 1 };

    #[test]
    fn matches_cause_and_output_in_either_order() {
        let mut checker = EffectChecker::default();
        assert!(!checker.record_cause(TIMER));
        assert_eq!(checker.record_output(TIMER), Ok(true));
        assert_eq!(checker.record_output(TIMER), Ok(false));
        assert!(checker.record_cause(TIMER));
        assert_eq!(checker.find_mismatch(), None);
    }

    #[test]
    fn detects_missing_and_repeated_timer_outputs() {
        let mut checker = EffectChecker::default();
        checker.record_cause(TIMER);
        assert!(checker.find_mismatch().unwrap().contains("no output"));
        checker.record_output(TIMER).and_then(|_| checker.record_output(TIMER)).unwrap();
        assert!(checker.find_mismatch().unwrap().contains("an excess output"));
    }

    #[test]
    fn detects_repeated_and_reordered_messages() {
        for number in [4, 5] {
            let mut checker = EffectChecker::default();
            checker.record_output(Effect::Message { sender_rank: 1, number: 5 }).unwrap();
            checker.record_output(Effect::Message { sender_rank: 2, number }).unwrap();
            checker.record_output(Effect::Message { sender_rank: 1, number }).unwrap_err();
        }
    }
}

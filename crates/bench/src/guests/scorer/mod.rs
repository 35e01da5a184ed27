//! The scorer guest: an adjustable CPU cost and state size, with a reference fold that needs
//! logarithmic time and constant memory.
//!
//! The state is a table of the last `word_count` stored words, which the first input fills. A word
//! is a function of its position in the sequence of all stores, so the reference needs no table.
//! Each input advances a linear congruential generator, hashes earlier words, stores further words
//! in place of the oldest ones, and outputs the hash.
//!
//! A store that a restored state lacks is detected in two ways. An input hashes the words that were
//! stored 1, 4, 16 and so on positions earlier, so a lost store soon changes an output. And a
//! workload's last input compares the sum of the table with a running sum, which covers every word.
//!
//! An input has a unique id (8 bytes), and then 4 bytes each for the iteration count, `word_count`,
//! `store_count`, `constant_count`, and whether it is the last input.

use std::{fmt::Write, sync::OnceLock};

use tailfold_protocol::records::{InputRecord, OutputBody};

use super::ReferenceFold;

pub const HEADER_BYTES: usize = 28;
pub const MAX_INPUT_BYTES: usize = CONSTANTS_ADDRESS as usize;
const CONSTANTS_ADDRESS: u64 = 4096;
/// Two multiplications and two additions in one dependency chain: 8 cycles at 3 GHz.
const ITERATION_NS: f64 = 2.63;
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// How the guest stores its words. The outputs do not depend on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    Array,
    HashMap,
}

impl Table {
    /// Returns the number of words that a table of `state_bytes` holds.
    pub fn count_words(self, state_bytes: u64) -> u32 {
        let word_bytes = match self {
            Self::Array => 8,
            // Two regions of slots with 16 bytes, half of which are live.
            Self::HashMap => 64,
        };
        (state_bytes / word_bytes).max(1) as u32
    }

    /// Returns a module with `constant_bytes` of incompressible constants. Versions behave alike.
    pub fn build_module(self, constant_bytes: u64, version: u8) -> Vec<u8> {
        wat::parse_str(self.format_module(constant_bytes, version)).expect("the scorer is valid")
    }

    fn format_module(self, constant_bytes: u64, version: u8) -> String {
        let table = match self {
            Self::Array => include_str!("array.wat"),
            Self::HashMap => include_str!("hash_map.wat"),
        };
        let mut constants = String::new();
        for byte in (0..constant_bytes / 8).flat_map(|index| mix_word(!index).to_le_bytes()) {
            write!(constants, "\\{byte:02x}").expect("a String accepts every write");
        }
        let state_address = (CONSTANTS_ADDRESS + constant_bytes).next_multiple_of(64);
        format!(
            r#"(module {} {table}
                (memory (export "memory") {})
                (global $state i32 (i32.const {state_address}))
                (global $version i32 (i32.const {version}))
                (data (i32.const {CONSTANTS_ADDRESS}) "{constants}"))"#,
            include_str!("common.wat"),
            (state_address + 64).div_ceil(1 << 16),
        )
    }
}

/// The inputs of one workload.
#[derive(Clone, Debug)]
pub struct ScorerTraffic {
    /// The CPU time of an input on a 3 GHz core.
    pub work_us: f64,
    pub cost_shift: Option<CostShift>,
    pub word_count: u32,
    /// The words that each input stores. At least 1.
    pub store_count: u32,
    /// The module's constants, in words.
    pub constant_count: u32,
    /// The offset of the input that checks the whole table. It is set before that input is sent.
    pub last_offset: OnceLock<u64>,
}

/// Multiplies a workload's cost by a new [`draw_cost_factor`] at an interval.
#[derive(Clone, Copy, Debug)]
pub struct CostShift {
    pub seed: u64,
    pub interval_inputs: u64,
    pub max_work_us: f64,
}

/// Returns a factor with the mean 1, whose bounds have the ratio 2.
pub fn draw_cost_factor(random: u64) -> f64 {
    (random as f64 / u64::MAX as f64).exp2() * std::f64::consts::LN_2
}

impl ScorerTraffic {
    pub fn compute_work_us(&self, offset: u64) -> f64 {
        self.cost_shift.map_or(self.work_us, |CostShift { seed, interval_inputs, max_work_us }| {
            let interval_index = (offset + seed % interval_inputs) / interval_inputs;
            (self.work_us * draw_cost_factor(mix_word(seed ^ interval_index))).min(max_work_us)
        })
    }

    pub fn encode_input(&self, offset: u64, id: u64, record: &mut Vec<u8>) {
        let iteration_count = (self.compute_work_us(offset) * 1e3 / ITERATION_NS) as u32;
        let is_last = self.last_offset.get() == Some(&offset);
        let fields = [
            iteration_count,
            self.word_count,
            self.store_count,
            self.constant_count,
            is_last.into(),
        ];
        record.extend_from_slice(&id.to_le_bytes());
        record.extend_from_slice(fields.map(u32::to_le_bytes).as_flattened());
    }
}

fn mix_word(word: u64) -> u64 {
    let word = (word ^ (word >> 32)).wrapping_mul(MULTIPLIER);
    (word ^ (word >> 29)).wrapping_mul(MULTIPLIER)
}

/// Applies `value * multiplier + 1` `step_count` times, by repeated squaring.
fn advance_generator(mut value: u64, mut step_count: u64) -> u64 {
    let (mut multiplier, mut increment) = (value | 1, 1u64);
    while step_count > 0 {
        if step_count & 1 == 1 {
            value = value.wrapping_mul(multiplier).wrapping_add(increment);
        }
        increment = increment.wrapping_mul(multiplier.wrapping_add(1));
        multiplier = multiplier.wrapping_mul(multiplier);
        step_count >>= 1;
    }
    value
}

/// The native reference implementation of [`Table::build_module`].
#[derive(Default)]
pub struct ScorerFold {
    hash: u64,
    seed: u64,
    next_position: u64,
    word_count: u64,
}

impl ScorerFold {
    fn update_hash(&mut self, word: u64) {
        self.hash = mix_word(self.hash.wrapping_add(word));
    }

    fn hash_earlier_word(&mut self, distance: u64) {
        self.update_hash(mix_word(self.seed.wrapping_add(self.next_position - distance)));
    }
}

impl ReferenceFold for ScorerFold {
    fn apply(&mut self, input: &InputRecord<'_>, emit: &mut dyn FnMut(OutputBody<'_>)) {
        let (id, fields) = input.data.split_first_chunk().expect("an input has a header");
        let [iteration_count, word_count, store_count, constant_count, is_last] =
            std::array::from_fn(|index| u64::from(u32::from_le_bytes(fields.as_chunks().0[index])));
        self.update_hash(u64::from_le_bytes(*id));
        if self.word_count == 0 {
            (self.seed, self.word_count, self.next_position) = (self.hash, word_count, word_count);
        }
        self.update_hash(advance_generator(self.hash, 2 * iteration_count));
        for exponent in 0..=self.word_count.ilog(4) {
            self.hash_earlier_word(1 << (2 * exponent));
        }
        self.hash_earlier_word(self.hash % self.word_count + 1);
        if constant_count > 0 {
            self.update_hash(mix_word(!(self.hash % constant_count)));
        }
        self.next_position += store_count;
        if is_last != 0 {
            self.update_hash(0);
        }
        let words = [self.hash, self.seed, self.next_position, self.word_count];
        emit(OutputBody::Data(words.map(u64::to_le_bytes).as_flattened()));
    }

    fn query_state(&self) -> serde_json::Value {
        let letters = self.hash.to_le_bytes().map(|byte| char::from(b'a' + byte % 16));
        String::from_iter(letters).into()
    }
}

#[cfg(test)]
mod tests;

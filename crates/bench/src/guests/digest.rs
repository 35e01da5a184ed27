//! The digest guest: a hash over all inputs, their offsets and timestamps, with an optional table
//! of incompressible state. Any lost, repeated or reordered input changes every later output.
//!
//! An input has at least [`HEADER_BYTES`] bytes: the operation (1), the output count (1), padding
//! (6) and a unique id (8).

use tailfold_protocol::records::{InputRecord, OutputBody};

use super::ReferenceFold;

/// The guest in the WebAssembly text format.
pub const MODULE: &[u8] = include_bytes!("digest.wat");
/// The size of the smallest input.
pub const HEADER_BYTES: usize = 16;
/// The size of the module's input buffer.
pub const MAX_INPUT_BYTES: usize = 127 << 10;
/// The state that one [`Operation::ExtendTable`] adds.
pub const EXTENSION_BYTES: usize = 64 << 10;

/// The first byte of an input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Mix = 0,
    ExtendTable = 1,
    /// Changes the state, emits its outputs and then traps.
    Trap = 2,
    /// Changes the state, emits its outputs and then exceeds the gas limit.
    Spin = 3,
}

/// Returns an input that emits `output_count` outputs. `id` makes it unique.
pub fn encode_input(operation: Operation, output_count: u8, id: u64) -> [u8; HEADER_BYTES] {
    let mut input = [0; HEADER_BYTES];
    input[..2].copy_from_slice(&[operation as u8, output_count]);
    input[8..].copy_from_slice(&id.to_le_bytes());
    input
}

/// Returns a module whose hash function depends on `version`. [`MODULE`] is version 0.
pub fn build_module(version: u32) -> String {
    let build_global = |version| format!("(global $version i64 (i64.const {version}))");
    String::from_utf8_lossy(MODULE).replace(&build_global(0), &build_global(version))
}

/// The native reference implementation of [`MODULE`].
#[derive(Default)]
pub struct DigestFold {
    version: u32,
    hash: u64,
    table: Vec<u64>,
}

impl DigestFold {
    pub fn new(version: u32) -> Self {
        Self { version, ..Self::default() }
    }

    /// Moves the state to `version`, unless that version's `import_state` traps. Returns whether
    /// the state moved.
    pub fn migrate_state(&mut self, version: u32) -> bool {
        let mut migrated = Self::new(version);
        let is_accepted = migrated.mix_word(self.hash) >> 62 != 0;
        if is_accepted {
            *self = migrated;
        }
        is_accepted
    }

    fn mix_word(&mut self, word: u64) -> u64 {
        let sum = (self.hash.rotate_left(29) ^ word).wrapping_add(u64::from(self.version) + 1);
        self.hash = sum.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        self.hash
    }
}

impl ReferenceFold for DigestFold {
    fn apply(&mut self, input: &InputRecord<'_>, emit: &mut dyn FnMut(OutputBody<'_>)) {
        let [operation, output_count, ..] = *input.data else { return };
        if operation == Operation::Trap as u8 || operation == Operation::Spin as u8 {
            return emit(OutputBody::Rejected { reason: "poison input" });
        }
        self.mix_word(input.offset.0);
        self.mix_word(input.timestamp.0 as u64);
        for word in input.data.as_chunks().0 {
            self.mix_word(u64::from_le_bytes(*word));
        }
        if operation == Operation::ExtendTable as u8 {
            for _ in 0..EXTENSION_BYTES / 8 {
                let word = self.mix_word(0);
                self.table.push(word);
            }
        }
        if !self.table.is_empty() {
            let slot = (self.hash >> 32) as usize % self.table.len();
            self.table[slot] = self.mix_word(self.table[slot]);
        }
        for index in (1..=output_count).rev() {
            emit(OutputBody::Data(&self.mix_word(index.into()).to_le_bytes()));
        }
    }

    fn query_state(&self) -> serde_json::Value {
        format!("{:016x}", self.hash).into()
    }
}

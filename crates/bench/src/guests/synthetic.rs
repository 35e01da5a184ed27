//! The synthetic guest: each input sets its own work, output size, timer and messages. The output
//! of an input depends on all earlier ones, but not on offsets, timestamps, timers or messages.
//!
//! | Offset | Input | Message, and the output of a message or a timer |
//! |---|---|---|
//! | 0 | 0 | 1 for a message, 2 for a timer |
//! | 1 | 1 to add a page to the state | |
//! | 2, 3 | The message count; the length of the receiving application's name | |
//! | 4 | The workload's rank | The sender's rank |
//! | 8 | The sequence number | The effect's number |
//! | 16, 20 | The iteration count; the output size | The send time or the deadline |
//! | 24, 28 | The timer's delay, or 0; its alignment | |
//! | 32 | That name, and each receiver's key after its length | |
//!
//! An input's output is a prefix of the input, with the hash at offset 24.

use std::{io::Write, ops::Range};

use serde::Serialize;
use tailfold_protocol::records::{InputRecord, OutputBody};

use super::{ReferenceFold, digest::EXTENSION_BYTES};

pub const MODULE: &[u8] = include_bytes!("synthetic.wat");
/// The size of the smallest input and of its smallest output.
pub const HEADER_BYTES: u32 = 32;
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
const MESSAGE_KIND: u8 = 1;
const TIMER_KIND: u8 = 2;
const TIMER_NUMBER_MASK: u64 = (1 << 24) - 1;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct TimerShape {
    /// The probability that an input sets a timer.
    pub probability: f64,
    pub delay_us: u32,
    /// A deadline is the next multiple of this, so a large value makes many timers due at once.
    pub alignment_us: u32,
}

/// The messages of an application.
#[derive(Clone, Debug)]
pub struct MessageRoute {
    /// The probability that an input sends `fan_out` messages.
    pub probability: f64,
    pub fan_out: u8,
    pub app_name: String,
    pub key_prefix: String,
    pub receiver_ranks: Range<u32>,
}

/// What the inputs of one application make the guest do.
#[derive(Clone, Debug, Default)]
pub struct Behavior {
    /// One iteration is a dependent multiplication, which takes about 1 ns.
    pub iteration_count: u32,
    /// From [`HEADER_BYTES`] to the record size.
    pub output_bytes: u32,
    pub timers: Option<TimerShape>,
    pub messages: Option<MessageRoute>,
}

/// Identifies a timer or a message among those of the workload that outputs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Effect {
    Timer {
        number: u64,
    },
    /// `number` increases with each message of the sender.
    Message {
        sender_rank: u32,
        number: u64,
    },
}

impl Effect {
    /// Returns the effect and its send time or deadline, or `None` for the output of an input.
    pub fn decode_output(body: OutputBody<'_>) -> Option<(Self, u64)> {
        let OutputBody::Data(data) = body else { return None };
        let ([header, number, time_us], []) = data.as_chunks() else { return None };
        let [header, number, time_us] = [*header, *number, *time_us].map(u64::from_le_bytes);
        let effect = match u8::try_from(header as u32).ok()? {
            MESSAGE_KIND => Self::Message { sender_rank: (header >> 32) as u32, number },
            TIMER_KIND => Self::Timer { number },
            _ => return None,
        };
        Some((effect, time_us))
    }
}

/// One input of a workload. `draw_random` returns an independent value for each stream.
pub struct InputSpec<F> {
    pub rank: u32,
    pub sequence: u64,
    pub extends_state: bool,
    pub draw_random: F,
}

impl<F: Fn(u64) -> u64> InputSpec<F> {
    /// Initial inputs, which build the state, have no effects.
    fn draw_bool(&self, stream: u64, probability: f64) -> bool {
        !self.extends_state && ((self.draw_random)(stream) as f64) < probability * u64::MAX as f64
    }

    fn select_timer(&self, behavior: &Behavior) -> Option<TimerShape> {
        behavior.timers.filter(|timers| self.draw_bool(6, timers.probability))
    }

    fn select_route<'a>(&self, behavior: &'a Behavior) -> Option<&'a MessageRoute> {
        behavior.messages.as_ref().filter(|route| self.draw_bool(7, route.probability))
    }

    fn list_receivers(&self, route: &MessageRoute) -> impl Iterator<Item = u32> {
        let Range { start, end } = route.receiver_ranks;
        (0..u64::from(route.fan_out))
            .map(move |index| start + (self.draw_random)(8 + index) as u32 % (end - start))
    }

    /// Writes the input without its padding to the empty `record`.
    pub fn encode_input(&self, behavior: &Behavior, record: &mut Vec<u8>) {
        let route = self.select_route(behavior);
        let (fan_out, app_name) = route.map_or((0, ""), |route| (route.fan_out, &route.app_name));
        let timer = self
            .select_timer(behavior)
            .map_or([0, 0], |timer| [timer.delay_us, timer.alignment_us]);
        record.extend([0, self.extends_state.into(), fan_out, app_name.len() as u8]);
        record.extend(self.rank.to_le_bytes());
        record.extend(self.sequence.to_le_bytes());
        let words = [behavior.iteration_count, behavior.output_bytes, timer[0], timer[1]];
        record.extend(words.map(u32::to_le_bytes).as_flattened());
        record.extend(app_name.as_bytes());
        let Some(route) = route else { return };
        for rank in self.list_receivers(route) {
            let length_index = record.len();
            write!(record, "\0{}{rank}", route.key_prefix).expect("a Vec accepts every write");
            record[length_index] = (record.len() - length_index - 1) as u8;
        }
    }

    /// Visits each effect of the input, with the rank of the workload that outputs it.
    pub fn visit_effects(&self, behavior: &Behavior, mut visit: impl FnMut(u32, Effect)) {
        if self.select_timer(behavior).is_some() {
            visit(self.rank, Effect::Timer { number: self.sequence & TIMER_NUMBER_MASK });
        }
        let Some(route) = self.select_route(behavior) else { return };
        for (number, rank) in (self.sequence << 8..).zip(self.list_receivers(route)) {
            visit(rank, Effect::Message { sender_rank: self.rank, number });
        }
    }
}

/// The native reference implementation of [`MODULE`] for a producer's inputs.
#[derive(Default)]
pub struct SyntheticFold {
    hash: u64,
    table: Vec<u64>,
}

impl SyntheticFold {
    fn update_hash(&mut self, word: u64) -> u64 {
        self.hash = self.hash.wrapping_add(word).rotate_left(23).wrapping_mul(MULTIPLIER);
        self.hash
    }
}

impl ReferenceFold for SyntheticFold {
    fn apply(&mut self, input: &InputRecord<'_>, emit: &mut dyn FnMut(OutputBody<'_>)) {
        let read_u32 = |offset: usize| u32::from_le_bytes(input.data.as_chunks().0[offset / 4]);
        for word in input.data.as_chunks().0 {
            self.update_hash(u64::from_le_bytes(*word));
        }
        self.update_hash(MULTIPLIER.wrapping_pow(read_u32(16)));
        if input.data[1] == 1 {
            let page: Vec<_> = (0..EXTENSION_BYTES / 8).map(|_| self.update_hash(1)).collect();
            self.table.extend(page);
        }
        if let Some(offset) = (self.hash >> 32).checked_rem(8 * self.table.len() as u64) {
            let index = offset as usize / 8;
            self.table[index] = self.update_hash(self.table[index]);
        }
        let mut output = input.data[..read_u32(20) as usize].to_vec();
        output[24..32].copy_from_slice(&self.hash.to_le_bytes());
        emit(OutputBody::Data(&output));
    }

    fn query_state(&self) -> serde_json::Value {
        let letters = self.hash.to_le_bytes().map(|byte| char::from(b'a' + byte % 16));
        String::from_iter(letters).into()
    }
}

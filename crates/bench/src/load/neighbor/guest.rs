//! The guest of the neighbor loads, and its inputs.

pub const MODULE: &[u8] = include_bytes!("guest.wat");

#[derive(Clone, Copy)]
pub enum Operation {
    Emit {
        size_bytes: u32,
    },
    /// Runs until the gas limit.
    Loop,
    /// Adds `size_bytes`, a multiple of 64 KiB, to the state.
    Grow {
        size_bytes: u32,
    },
    /// Uses five units of gas for each iteration, and emits one output.
    Compute {
        iteration_count: u32,
    },
}

impl Operation {
    pub fn encode_input(self) -> Vec<u8> {
        let words = match self {
            Self::Emit { size_bytes } => [0, size_bytes],
            Self::Loop => [1, 0],
            Self::Grow { size_bytes } => [2, size_bytes],
            Self::Compute { iteration_count } => [3, iteration_count],
        };
        words.map(u32::to_le_bytes).concat()
    }
}

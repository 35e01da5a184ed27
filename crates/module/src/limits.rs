//! The valid range of each guest limit.

use tailfold_protocol::{
    deployment::GuestLimits, limits::MAX_RECORD_BYTES, version::FormatVersion,
};

use crate::ValidationError;

pub const WASM_PAGE_BYTES: usize = 65536;
/// Keeps the deepest guest stack within the runtime's native stack.
pub const MAX_STACK_SIZE: u32 = 128 << 10;

pub fn check_limits(limits: &GuestLimits) -> Result<(), ValidationError> {
    let (max_gas, max_stack_size) = match limits.sandbox_version {
        FormatVersion::V1 => (10_000_000_000, 32 << 10),
        _ => (1_000_000_000_000, MAX_STACK_SIZE),
    };
    let ranges = [
        ("gas_per_input", limits.gas_per_input, 1, max_gas),
        ("memory_bytes", limits.memory_bytes, WASM_PAGE_BYTES as u64, 2 << 30),
        ("stack_size", limits.stack_size.into(), 1, max_stack_size.into()),
        (
            "output_bytes_per_input",
            limits.output_bytes_per_input.into(),
            1,
            MAX_RECORD_BYTES as u64,
        ),
        ("output_count_per_input", limits.output_count_per_input.into(), 1, 1 << 16),
    ];
    for (name, value, minimum, maximum) in ranges {
        if !(minimum..=maximum).contains(&value) {
            return Err(ValidationError::InvalidLimit { name, value, minimum, maximum });
        }
    }
    Ok(())
}

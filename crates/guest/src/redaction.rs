//! Removes values from the messages that become rejection reasons, which consumer tokens read.

/// The starts of the serde messages that continue with a quoted value or name.
const QUOTING_PREFIXES: [&str; 4] =
    ["invalid type: ", "invalid value: ", "unknown variant", "unknown field"];
/// How serde describes an unexpected value, before it quotes it.
const VALUE_KINDS: [&str; 10] = [
    "",
    "string",
    "integer",
    "floating point",
    "boolean",
    "character",
    "null",
    "sequence",
    "map",
    "byte array",
];
/// The starts of the serde messages that name only a field of the type.
const FIELD_PREFIXES: [&str; 2] = ["missing field `", "duplicate field `"];

/// Returns `message` without values.
pub fn redact_message(message: &str) -> String {
    let location_start = message.rfind(" at line ").filter(|&start| {
        matches!(message[start..].split(' ').collect::<Vec<_>>()[..], [_, _, _, _, "column", _])
    });
    let (text, location) = message.split_at(location_start.unwrap_or(message.len()));
    let serde_message = location_start.and_then(|_| redact_serde_message(text));
    serde_message.unwrap_or_else(|| keep_constant_prefix(text)) + location
}

/// Turns `invalid type: string "4111", expected i64` into `invalid type: string, expected i64`.
pub fn redact_serde_message(text: &str) -> Option<String> {
    if FIELD_PREFIXES.iter().any(|prefix| text.starts_with(prefix)) {
        return Some(text.into());
    }
    let has_expectation = !text.ends_with(" are no fields") && !text.ends_with(" are no variants");
    let expectation_start = text.rfind(", expected ").filter(|_| has_expectation);
    let (cause, expectation) = text.split_at(expectation_start.unwrap_or(text.len()));
    let cause = cause.split(['"', '`']).next()?.trim_end();
    let kind = QUOTING_PREFIXES.iter().find_map(|prefix| cause.strip_prefix(prefix))?;
    VALUE_KINDS.contains(&kind).then(|| [cause, expectation].concat())
}

/// Keeps the leading words of `text` that occur together in the module's constants. A formatted
/// message therefore ends before its first value.
fn keep_constant_prefix(text: &str) -> String {
    // The constants contain tables of digits, which match any short number.
    let first_word = text.split(' ').next().unwrap_or_default();
    let length = match first_word.contains(|character: char| character.is_ascii_digit()) {
        true => 0,
        false => measure_constant_prefix(text.as_bytes()),
    };
    if length == text.len() {
        return text.into();
    }
    let end = text.as_bytes()[..=length].iter().rposition(|byte| b" :".contains(byte));
    [text[..end.unwrap_or(0)].trim_end(), " [redacted]"].concat().trim_start().into()
}

#[cfg(target_arch = "wasm32")]
fn measure_constant_prefix(text: &[u8]) -> usize {
    unsafe extern "C" {
        static __global_base: u8;
    }
    /// The linker puts `.bss`, which holds the workload's state, after the constants and `.data`.
    static mut DATA_MARKER: u8 = 1;
    let (start, end) = (&raw const __global_base as usize, &raw const DATA_MARKER as usize);
    // SAFETY: the range lies in the module's static data, and nothing writes it during the search.
    let constants = unsafe {
        std::slice::from_raw_parts(std::hint::black_box(start as *const u8), end - start)
    };
    let Some(&first_byte) = text.first() else { return 0 };
    let mut max_length = 0;
    for (word_index, word) in constants.as_chunks::<8>().0.iter().enumerate() {
        // Skips eight bytes at once if none of them is `first_byte`.
        const ONES: u64 = u64::MAX / 0xff;
        let difference = u64::from_le_bytes(*word) ^ (ONES * u64::from(first_byte));
        if difference.wrapping_sub(ONES) & !difference & (ONES << 7) == 0 {
            continue;
        }
        for index in 8 * word_index..8 * word_index + 8 {
            let pairs = constants[index..].iter().zip(text);
            max_length = pairs.take_while(|(left, right)| left == right).count().max(max_length);
        }
        if max_length == text.len() {
            break;
        }
    }
    max_length
}

/// A native test has no module, and shows the whole text.
#[cfg(not(target_arch = "wasm32"))]
fn measure_constant_prefix(text: &[u8]) -> usize {
    text.len()
}

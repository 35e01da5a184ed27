//! The JSON encoding of a state, which carries every value of serde's data model.
//!
//! A value that `serde_json` reads back exactly has the same text here, so states move in both
//! directions between this encoding and plain JSON. Other values follow a [`MARKER`], which is
//! whitespace to every other JSON parser:
//!
//! | Value | Text after the marker |
//! |---|---|
//! | A map key that is not a string | Its JSON in a string, such as `"[1,2]"` |
//! | NaN and infinities | `{"$float":"NaN"}`, `{"$float":"inf"}` or `{"$float":"-inf"}` |
//! | `Some` around a null, `n` times | `{"$some":n}` |

mod access;
mod decoder;
mod encoder;
mod scanner;

use serde::{Serialize, de::DeserializeOwned};
use serde_json::Result;

use self::{decoder::Decoder, encoder::Encoder, scanner::Scanner};

/// No JSON writer puts a carriage return directly before a token.
const MARKER: u8 = b'\r';
const FLOAT_PREFIX: &str = "{\"$float\":";
const SOME_PREFIX: &str = "{\"$some\":";
/// The names under which `serde_json` serializes a `RawValue` and a number of arbitrary precision.
const RAW_VALUE_NAME: &str = "$serde_json::private::RawValue";
const NUMBER_NAME: &str = "$serde_json::private::Number";

/// Who reads an encoded state.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Migration,
    /// The text has no markers.
    Query,
}

/// Passes the text of `value` to `write_chunk` in pieces, so it needs little memory.
pub fn encode_state<T: Serialize + ?Sized>(
    value: &T,
    purpose: Purpose,
    write_chunk: &mut dyn FnMut(&[u8]),
) -> Result<()> {
    let mut encoder = Encoder::new(purpose, write_chunk);
    value.serialize(&mut encoder)?;
    encoder.flush_buffer();
    Ok(())
}

/// Parses the text that `read_chunk` appends to its buffer until it returns `false`.
pub fn decode_state<T: DeserializeOwned>(
    read_chunk: &mut dyn FnMut(&mut Vec<u8>) -> bool,
) -> Result<T> {
    let mut decoder = Decoder::new(Scanner::new(read_chunk));
    let value = T::deserialize(&mut decoder)?;
    match decoder.scanner.peek_token() {
        None => Ok(value),
        Some(_) => Err(decoder.scanner.create_error("the end")),
    }
}

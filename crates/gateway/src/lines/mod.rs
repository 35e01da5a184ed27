//! The JSON Lines form of records, which the HTTP API and the command line share.
//!
//! A payload is in the field `data` as base64, or in `text` as a UTF-8 string. A field never
//! changes meaning with an option, so a reader cannot mistake one encoding for the other.

mod decode;
mod encode;
mod fields;
mod import;
mod record_time;

use std::sync::LazyLock;

use base64::engine::{Simd, general_purpose::PAD};
pub use decode::{AppendLine, LineDecoder, Text, parse_json_line};
pub use encode::{Encoding, LineEncoder};
pub use fields::{check_key_whitespace, select_fields};
pub use import::{ImportFields, JsonLinesSource, LineSource};
pub use record_time::TimeUnit;

static BASE64: LazyLock<Simd> = LazyLock::new(|| Simd::standard(PAD));

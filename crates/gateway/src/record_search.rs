//! Matches records by their content.

use memchr::memmem::Finder;

use crate::error::ApiError;

/// Matches a text in any ASCII letter case. A positive integer also matches its 8 little-endian
/// bytes, and `hex:` followed by digits matches those bytes.
pub(crate) struct RecordSearch {
    lowercase_text: Finder<'static>,
    bytes: Option<Finder<'static>>,
    buffer: Vec<u8>,
}

fn decode_hex(text: &str) -> Option<Vec<u8>> {
    let digits = text.chars().filter(|character| !character.is_whitespace());
    let digits: Vec<_> = digits.map(|digit| digit.to_digit(16)).collect::<Option<_>>()?;
    let (pairs @ [_, ..], []) = digits.as_chunks() else { return None };
    Some(pairs.iter().map(|[high, low]| (high << 4 | low) as u8).collect())
}

impl RecordSearch {
    pub(crate) fn parse(text: &str) -> Result<Self, ApiError> {
        let bytes = match text.strip_prefix("hex:") {
            Some(digits) => Some(decode_hex(digits).ok_or_else(|| {
                ApiError::new_invalid(format!(
                    "invalid search {text:?}: expected pairs of hexadecimal digits after hex:"
                ))
            })?),
            None => text
                .parse()
                .ok()
                .map(|number: std::num::NonZeroU64| number.get().to_le_bytes().into()),
        };
        Ok(Self {
            lowercase_text: Finder::new(&text.to_ascii_lowercase()).into_owned(),
            bytes: bytes.map(|bytes| Finder::new(&bytes).into_owned()),
            buffer: Vec::new(),
        })
    }

    pub(crate) fn matches_record(&mut self, data: &[u8]) -> bool {
        self.buffer.clear();
        self.buffer.extend(data.iter().map(u8::to_ascii_lowercase));
        self.lowercase_text.find(&self.buffer).is_some()
            || self.bytes.as_ref().is_some_and(|bytes| bytes.find(data).is_some())
    }
}

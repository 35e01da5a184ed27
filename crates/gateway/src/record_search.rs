//! Matches records by their content.

use bytes::Bytes;
use memchr::memmem::Finder;
use tailfold_protocol::key_search::KeySearch;

use crate::error::ApiError;

/// Matches a text in any letter case, also where a JSON string has it as escapes. A positive
/// integer also matches its 8 little-endian bytes, and `hex:` followed by digits matches those
/// bytes.
pub(crate) struct RecordSearch {
    text: KeySearch,
    bytes: Option<Finder<'static>>,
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
            text: KeySearch::new(text),
            bytes: bytes.map(|bytes| Finder::new(&bytes).into_owned()),
        })
    }

    pub(crate) fn matches_record(&mut self, data: &[u8]) -> bool {
        self.text.matches_key(&String::from_utf8_lossy(data))
            || self.bytes.as_ref().is_some_and(|bytes| bytes.find(data).is_some())
            || unescape_json(data).is_some_and(|text| self.text.matches_key(&text))
    }
}

/// Returns `data` with the escapes of its JSON strings decoded, if it has escapes and only valid
/// strings. A lone surrogate becomes replacement characters.
fn unescape_json(mut data: &[u8]) -> Option<String> {
    memchr::memchr(b'\\', data)?;
    let mut text = Vec::with_capacity(data.len());
    while let Some(start) = memchr::memchr(b'"', data) {
        text.extend(&data[..=start]);
        let mut strings = serde_json::Deserializer::from_slice(&data[start..]).into_iter::<Bytes>();
        text.extend(strings.next()?.ok()?);
        text.push(b'"');
        data = &data[start + strings.byte_offset()..];
    }
    text.extend(data);
    Some(String::from_utf8_lossy(&text).into_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_any_letter_case_and_json_escapes() {
        let mut search = RecordSearch::parse("müller/7").unwrap();
        for record in [r#"{"name":"M\u00fcller\/7"}"#, "MÜLLER/7", r"\ Müller/7"] {
            assert!(search.matches_record(record.as_bytes()), "{record}");
        }
        assert!(search.matches_record(b"\xffm\xc3\xbcller/7"));
        assert!(!search.matches_record(br#"{"name":"M\u00f6ller/7"}"#));
    }

    #[test]
    fn matches_quotes_and_backslashes_also_beside_a_lone_surrogate() {
        let record =
            br#"{"note":"\ud83d","name":"Hotel \"Adler\"","user":"CORP\\alice","x":"\u00fc"}"#;
        for (text, expected) in [
            (r#"hotel "adler""#, true),
            (r"CORP\alice", true),
            (r"CORP\\alice", true),
            (r#""x":"ü"}"#, true),
            (r"CORP\bob", false),
        ] {
            let actual = RecordSearch::parse(text).unwrap().matches_record(record);
            assert_eq!(actual, expected, "text={text}");
        }
    }
}

//! Parses the lines of a bulk append.

use std::{borrow::Cow, marker::PhantomData};

use base64::Engine;
use serde::{Deserialize, Deserializer, de::DeserializeSeed};
use serde_json::value::RawValue;
use tailfold_protocol::{AppId, Error, records::AppendRecord};

/// One record. It has exactly one of `data`, `text` and `json`.
// Unknown fields are refused: a misspelled `idempotency_key` would silently disable deduplication.
#[derive(Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with a key and a payload")]
pub struct AppendLine<'a> {
    /// The workload key.
    #[serde(borrow)]
    #[schema(value_type = String)]
    key: Text<'a>,
    /// The payload in base64.
    #[serde(borrow)]
    #[schema(value_type = Option<String>)]
    data: Option<Text<'a>>,
    /// The payload as UTF-8 text.
    #[serde(borrow)]
    #[schema(value_type = Option<String>)]
    text: Option<Text<'a>>,
    /// The payload as a JSON value, which is stored byte for byte.
    #[serde(borrow, default, deserialize_with = "deserialize_any_value")]
    #[schema(value_type = Option<Object>)]
    json: Option<&'a RawValue>,
    /// A retry with the same workload key, idempotency key and payload is saved once.
    #[serde(borrow)]
    #[schema(value_type = Option<String>)]
    idempotency_key: Option<Text<'a>>,
}

/// A JSON string. Borrows from the line unless it has escapes.
#[derive(Deserialize)]
pub struct Text<'a>(#[serde(borrow)] pub Cow<'a, str>);

/// Unlike `Option`'s own implementation, keeps `null` as a value.
fn deserialize_any_value<'a, D: Deserializer<'a>>(
    deserializer: D,
) -> Result<Option<&'a RawValue>, D::Error> {
    Deserialize::deserialize(deserializer).map(Some)
}

/// Parses one line. An error names the column, and the caller adds the line number.
pub fn parse_json_line<'a, S: DeserializeSeed<'a>>(
    line: &'a [u8],
    seed: S,
) -> Result<S::Value, Error> {
    let line = str::from_utf8(line).map_err(|error| Error::InvalidRequest(error.to_string()))?;
    let mut deserializer = serde_json::Deserializer::from_str(line);
    let result = seed.deserialize(&mut deserializer);
    result.and_then(|value| deserializer.end().map(|()| value)).map_err(|error| {
        let kind = if error.is_data() { "" } else { "invalid JSON: " };
        Error::InvalidRequest(format!("{kind}{error}").replace(" at line 1 column ", " at column "))
    })
}

/// Holds the buffer for base64 payloads, so that decoding a line does not allocate.
#[derive(Default)]
pub struct LineDecoder {
    payload: Vec<u8>,
}

impl LineDecoder {
    /// Passes the record on `line` to `consume`. The record is within the size limits.
    pub fn decode_line<T>(
        &mut self,
        app: AppId,
        line: &[u8],
        consume: impl FnOnce(&AppendRecord<'_>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let fields: AppendLine<'_> = parse_json_line(line, PhantomData)?;
        let data = match (&fields.data, &fields.text, fields.json) {
            (Some(Text(encoded)), None, None) => {
                self.payload.clear();
                super::BASE64.decode_vec(encoded.as_bytes(), &mut self.payload).map_err(
                    |error| {
                        Error::InvalidRequest(format!(
                            "`data` is not base64 ({error}); put plain text in `text`"
                        ))
                    },
                )?;
                &self.payload
            }
            (None, Some(Text(text)), None) => text.as_bytes(),
            (None, None, Some(value)) => value.get().as_bytes(),
            _ => {
                let message =
                    "expected exactly one of the fields `data` (base64), `text` and `json`";
                return Err(Error::InvalidRequest(message.into()));
            }
        };
        let idempotency_key = match &fields.idempotency_key {
            Some(Text(key)) if key.is_empty() => {
                return Err(Error::InvalidRequest("`idempotency_key` is empty".into()));
            }
            Some(Text(key)) => key.as_bytes(),
            None => &[],
        };
        let record = AppendRecord { app, key: &fields.key.0, idempotency_key, data };
        record.check_limits()?;
        consume(&record)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode_payload(line: &str) -> Result<Vec<u8>, Error> {
        LineDecoder::default()
            .decode_line(AppId(0), line.as_bytes(), |record| Ok(record.data.to_vec()))
    }

    #[test]
    fn decodes_each_payload_field() {
        assert_eq!(decode_payload(r#"{"key":"m","data":"\/wA="}"#).unwrap(), [0xff, 0]);
        assert_eq!(decode_payload(r#"{"key":"m","text":"a\nb"}"#).unwrap(), b"a\nb");
        assert_eq!(
            decode_payload(r#"{"key":"m","json": {"b": 1.50}}"#).unwrap(),
            br#"{"b": 1.50}"#
        );
        assert_eq!(decode_payload(r#"{"key":"m","json":null}"#).unwrap(), b"null");
    }

    #[test]
    fn errors_name_the_cause() {
        for (line, expected_cause) in [
            (r#"{"key":"m"}"#, "exactly one"),
            (r#"{"key":"m","text":"a","data":"YQ=="}"#, "exactly one"),
            (r#"{"key":"m","data":"not base64"}"#, "put plain text in `text`"),
            (r#"{"key":"m","text":"a","idempotencyKey":"1"}"#, "unknown field `idempotencyKey`"),
            (r#"{"key":"m","text":"a","idempotency_key":""}"#, "`idempotency_key` is empty"),
            (r#"{"key":"","text":"a"}"#, "workload key is empty"),
            (r#"{"text":"a"}"#, "missing field `key`"),
        ] {
            let message = decode_payload(line).unwrap_err().to_string();
            assert!(message.contains(expected_cause), "{line}: {message}");
        }
    }
}

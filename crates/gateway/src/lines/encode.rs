//! Writes records as JSON Lines, with no allocation per record.

use std::io::Write;

use base64::Engine;
use serde::{Deserialize, Serialize};
use tailfold_audit::CauseReport;
use tailfold_client::{Cursor, Receipt};
use tailfold_protocol::{
    GroupId, Timestamp,
    codec::DecodeError,
    origin::InputOrigin,
    records::{InputRecord, KeyedOutput, OutputBatch, OutputBody, OutputRecord},
};

/// How a line represents its payload.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Encoding {
    /// Every payload is in `data`.
    #[default]
    Base64,
    /// A payload is in `text` if it is UTF-8, and otherwise in `data`.
    Text,
}

/// A buffer of JSON Lines. Each public `write_*` method appends one line.
#[derive(Default)]
pub struct LineEncoder {
    buffer: Vec<u8>,
    encoding: Encoding,
    /// The records of a batch share a timestamp, so the last one is kept formatted.
    timestamp: Option<Timestamp>,
    timestamp_field: Vec<u8>,
}

impl LineEncoder {
    pub fn new(encoding: Encoding) -> Self {
        Self { encoding, ..Self::default() }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Returns the lines written since the last call.
    pub fn take_lines(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.buffer)
    }

    pub fn write_input(&mut self, record: &InputRecord<'_>, origin: Option<&InputOrigin>) {
        self.write_raw("{");
        self.write_input_fields(record, origin);
    }

    /// `key_hash` is `Some(None)` if the hash of the idempotency key is ambiguous.
    pub fn write_keyed_input(
        &mut self,
        shard: GroupId,
        key: &str,
        key_hash: Option<Option<u128>>,
        record: &InputRecord<'_>,
    ) {
        self.write_value(r#"{"key":"#, key);
        self.write_integer(r#","shard":"#, shard.0.into());
        if let Some(hash) = key_hash {
            self.write_value(
                r#","idempotency_key_hash":"#,
                &hash.map(|hash| format!("{hash:032x}")),
            );
        }
        self.write_raw(",");
        self.write_input_fields(record, None);
    }

    fn write_input_fields(&mut self, record: &InputRecord<'_>, origin: Option<&InputOrigin>) {
        self.write_integer(r#""offset":"#, record.offset.0);
        self.write_timestamp(record.timestamp);
        self.write_payload(record.data);
        let marks = record.cause.get_marks();
        for (fields, mark) in [
            ([r#","token":"#, r#","token_id":"#], marks.author),
            ([r#","redriven_by":"#, r#","redriven_by_id":"#], marks.redriven_by),
        ] {
            if let Some(mark) = mark {
                self.write_value(fields[0], &mark.get_name());
                self.write_value(fields[1], &format_args!("{}", mark.id));
            }
        }
        if let Some(time) = marks.imported_at {
            self.write_value(r#","imported":true,"imported_at":"#, &format_args!("{time}"));
        }
        if let Some(cause) = CauseReport::from_input(record) {
            self.write_value(r#","cause":"#, &cause);
        }
        if let Some(origin) = origin {
            self.write_value(r#","origin":"#, origin);
        }
        self.write_raw("}\n");
    }

    pub fn write_output(&mut self, record: &OutputRecord<'_>) {
        self.write_raw("{");
        self.write_output_fields(record);
    }

    pub fn write_keyed_output(&mut self, record: &KeyedOutput<'_>) {
        self.write_value(r#"{"key":"#, record.key);
        self.write_raw(",");
        let KeyedOutput { offset, input_offset, timer_id, body, is_imported, .. } = *record;
        self.write_output_fields(&OutputRecord {
            offset,
            input_offset,
            timer_id,
            chain_check: None,
            body,
            is_imported,
        });
    }

    /// Writes the result of a successful append.
    pub fn write_receipt(&mut self, receipt: &Receipt) {
        self.write_integer(r#"{"offset":"#, receipt.offset.0);
        self.write_timestamp(receipt.timestamp);
        self.write_raw(if receipt.is_duplicate { ",\"duplicate\":true}\n" } else { "}\n" });
    }

    /// Writes a saved input's position, with its outputs if they are known.
    pub fn write_call_result(
        &mut self,
        key: Option<&str>,
        receipt: &Receipt,
        outputs: Option<&OutputBatch>,
    ) -> Result<(), DecodeError> {
        self.buffer.reserve(128 + 2 * outputs.map_or(0, OutputBatch::get_size_bytes));
        self.write_integer(r#"{"offset":"#, receipt.offset.0);
        self.write_timestamp(receipt.timestamp);
        if receipt.is_duplicate {
            self.write_raw(r#","duplicate":true"#);
        }
        if let Some(key) = key {
            self.write_value(r#","key":"#, key);
        }
        if let Some(outputs) = outputs {
            self.write_raw(r#","outputs":["#);
            for (index, output) in outputs.iter().enumerate() {
                self.write_raw(if index == 0 { "" } else { "," });
                self.write_output(&output?);
                self.buffer.pop();
            }
            self.write_raw("]");
        }
        self.write_raw("}\n");
        Ok(())
    }

    pub fn write_cursor(&mut self, cursor: &Cursor) {
        self.write_value(r#"{"cursor":"#, &cursor.to_string());
        self.write_raw("}\n");
    }

    pub fn write_object(&mut self, object: &impl Serialize) {
        self.write_value("", object);
        self.write_raw("\n");
    }

    fn write_output_fields(&mut self, record: &OutputRecord<'_>) {
        let OutputRecord { offset, input_offset, timer_id, body, is_imported, .. } = *record;
        self.write_integer(r#""offset":"#, offset.0);
        self.write_integer(r#","input_offset":"#, input_offset.0);
        if let Some(timer_id) = timer_id {
            self.write_integer(r#","timer_id":"#, timer_id.0);
        }
        if is_imported {
            self.write_raw(r#","imported":true"#);
        }
        match body {
            OutputBody::Data(data) => self.write_payload(data),
            OutputBody::Rejected { reason } => {
                self.write_value(r#","rejected":{"reason":"#, reason);
                self.write_raw("}");
            }
        }
        self.write_raw("}\n");
    }

    fn write_payload(&mut self, data: &[u8]) {
        if self.encoding == Encoding::Text
            && let Ok(text) = str::from_utf8(data)
        {
            return self.write_value(r#","text":"#, text);
        }
        self.write_raw(r#","data":""#);
        let start = self.buffer.len();
        self.buffer.resize(start + data.len().div_ceil(3) * 4, 0);
        super::BASE64
            .encode_slice(data, &mut self.buffer[start..])
            .expect("the buffer has the encoded size");
        self.write_raw("\"");
    }

    fn write_timestamp(&mut self, timestamp: Timestamp) {
        if self.timestamp.replace(timestamp) != Some(timestamp) {
            self.timestamp_field.clear();
            write!(self.timestamp_field, r#","timestamp":"{timestamp}""#)
                .expect("a Vec accepts every write");
        }
        self.buffer.extend_from_slice(&self.timestamp_field);
    }

    fn write_integer(&mut self, prefix: &str, value: u64) {
        self.write_raw(prefix);
        self.write_raw(itoa::Buffer::new().format(value));
    }

    fn write_value(&mut self, prefix: &str, value: &(impl Serialize + ?Sized)) {
        self.write_raw(prefix);
        serde_json::to_writer(&mut self.buffer, value).expect("lines have string keys only");
    }

    fn write_raw(&mut self, json: &str) {
        self.buffer.extend_from_slice(json.as_bytes());
    }
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::InputOffset;

    use super::*;

    #[test]
    fn text_encoding_falls_back_to_base64() {
        let mut encoder = LineEncoder::new(Encoding::Text);
        for (offset, data) in [(0, &b"a\"\n"[..]), (1, &[0xff, 0])] {
            let timestamp = Timestamp(offset as i64);
            encoder.write_input(
                &InputRecord {
                    offset: InputOffset(offset),
                    timestamp,
                    data,
                    cause: Default::default(),
                },
                None,
            );
        }
        assert_eq!(
            String::from_utf8(encoder.take_lines()).unwrap(),
            r#"{"offset":0,"timestamp":"1970-01-01T00:00:00.000000Z","text":"a\"\n"}
{"offset":1,"timestamp":"1970-01-01T00:00:00.000001Z","data":"/wA="}
"#
        );
    }
}

//! Turns the input of `tailfold append` into batches of keyed records.

use std::{borrow::Cow, collections::BTreeMap, io::Write};

use anyhow::{Context, bail, ensure};
use serde_json::value::RawValue;
use tailfold_client::{Client, RecordBatch};
use tailfold_gateway::lines::{LineDecoder, parse_json_line};
use tailfold_protocol::{AppId, Error, records::AppendRecord};
use tokio::sync::mpsc;

use super::Arguments;
use crate::{
    progress::create_byte_bar,
    record_reader::{RecordFormat, RecordReader},
};

const FULL_BATCH_BYTES: usize = 1 << 20;

pub(super) struct Batch<Records = RecordBatch> {
    pub records: Records,
    pub line_numbers: Vec<u64>,
    pub end_position_bytes: u64,
}

pub(super) struct RecordSource {
    reader: RecordReader,
    parser: RecordParser,
}

impl RecordSource {
    /// Checks a regular file completely, so that an invalid line leaves nothing saved.
    pub(super) fn open(arguments: Arguments, app: AppId) -> anyhow::Result<Self> {
        ensure!(
            arguments.idempotency_key.is_none()
                || arguments.data.is_some()
                || arguments.format == RecordFormat::Raw,
            "--idempotency-key covers one record (--data or --format raw); for lines, pass --idempotency-prefix or \
             --idempotency-field"
        );
        ensure!(
            arguments.format == RecordFormat::Lines
                || arguments.key.is_some()
                || arguments.key_field.is_some(),
            "--format base64 and --format raw need a workload KEY"
        );
        let parser = RecordParser {
            arguments,
            app,
            decoder: LineDecoder::default(),
            generated_key: Vec::new(),
        };
        let mut source = Self { reader: parser.open_reader()?, parser };
        if let Some(size_bytes) = source.get_size_bytes() {
            let progress = create_byte_bar("Checking", Some(size_bytes));
            let mut read_record = || {
                source
                    .read_record(|record| record.check_limits())
                    .map(|has_record| has_record.then(|| source.reader.get_position_bytes()))
            };
            while let Some(position_bytes) = read_record().context("nothing is saved")? {
                if position_bytes - progress.position() >= FULL_BATCH_BYTES as u64 {
                    progress.set_position(position_bytes);
                }
            }
            source.reader = source.parser.open_reader()?;
        }
        Ok(source)
    }

    pub(super) fn get_size_bytes(&self) -> Option<u64> {
        self.reader.get_size_bytes()
    }

    /// Sends every record before the first invalid one. A batch ends early if the next read may
    /// block, so a slow pipe delays no record.
    pub(super) fn send_batches(
        mut self,
        client: &Client,
        sender: &mpsc::Sender<Batch>,
    ) -> anyhow::Result<()> {
        loop {
            let (mut records, mut line_numbers) = (client.create_batch(), Vec::new());
            let result = loop {
                let result = self.read_record(|record| records.push(record));
                if !matches!(result, Ok(true)) {
                    break result;
                }
                line_numbers.push(self.reader.get_line_number());
                if records.get_size_bytes() >= FULL_BATCH_BYTES || self.reader.is_buffer_empty() {
                    break result;
                }
            };
            let batch = Batch {
                records,
                line_numbers,
                end_position_bytes: self.reader.get_position_bytes(),
            };
            if sender.blocking_send(batch).is_err() || !result? {
                return Ok(());
            }
        }
    }

    /// Passes the next record to `consume`. Returns `false` at the end of the input.
    fn read_record(
        &mut self,
        consume: impl FnOnce(&AppendRecord<'_>) -> Result<(), Error>,
    ) -> anyhow::Result<bool> {
        let Some((line_number, line)) = self.reader.read_numbered_record()? else {
            return Ok(false);
        };
        let result = self.parser.parse_record(line, line_number, consume);
        result.with_context(|| self.reader.format_location())?;
        Ok(true)
    }
}

struct RecordParser {
    arguments: Arguments,
    app: AppId,
    decoder: LineDecoder,
    /// The idempotency key from `--idempotency-prefix` for the current line.
    generated_key: Vec<u8>,
}

impl RecordParser {
    fn open_reader(&self) -> anyhow::Result<RecordReader> {
        match &self.arguments.data {
            Some(data) => Ok(RecordReader::from_argument("--data", data)),
            None => RecordReader::open(self.arguments.file.as_deref(), self.arguments.format),
        }
    }

    fn parse_record(
        &mut self,
        line: &[u8],
        line_number: u64,
        consume: impl FnOnce(&AppendRecord<'_>) -> Result<(), Error>,
    ) -> anyhow::Result<()> {
        let Arguments {
            key,
            key_field,
            idempotency_key,
            idempotency_field,
            idempotency_prefix,
            ..
        } = &self.arguments;
        if let Some(prefix) = idempotency_prefix {
            self.generated_key.clear();
            write!(self.generated_key, "{prefix}:{line_number}")?;
        }
        let consume = |record: &AppendRecord<'_>| match record.idempotency_key {
            [] => consume(&AppendRecord { idempotency_key: &self.generated_key, ..*record }),
            _ => consume(record),
        };
        if key.is_none() && key_field.is_none() {
            let result = self.decoder.decode_line(self.app, line, consume);
            return result.context("without KEY or --key-field, a line is an object such as {\"key\":\"4711\",\"text\":\"…\"}");
        }
        let fields = if key_field.is_some() || idempotency_field.is_some() {
            parse_json_line(line).context("the record must be a JSON object")?
        } else {
            BTreeMap::new()
        };
        let key = select_text(&fields, key_field, key)?;
        let idempotency_key = select_text(&fields, idempotency_field, idempotency_key)?;
        Ok(consume(&AppendRecord {
            app: self.app,
            key: &key,
            idempotency_key: idempotency_key.as_bytes(),
            data: line,
        })?)
    }
}

/// Returns the string or the integer in `field` if a field is named, and otherwise `fallback`.
fn select_text<'a>(
    fields: &BTreeMap<String, &'a RawValue>,
    field: &Option<String>,
    fallback: &'a Option<String>,
) -> anyhow::Result<Cow<'a, str>> {
    let Some(field) = field else { return Ok(fallback.as_deref().unwrap_or_default().into()) };
    let json =
        fields.get(field).with_context(|| format!("the record has no field {field:?}"))?.get();
    // 4711.0 and 4.711e3 would name other workloads than 4711, so only digits are accepted.
    if json.trim_start_matches('-').bytes().all(|byte| byte.is_ascii_digit()) {
        return Ok(json.into());
    }
    match serde_json::from_str::<String>(json) {
        Ok(text) if !text.is_empty() => Ok(text.into()),
        _ => bail!("field {field:?} is {json:.40}; expected a non-empty string or an integer"),
    }
}

//! Turns the input of `tailfold append` into batches of keyed records.

use std::{collections::HashMap, io::Write};

use anyhow::{Context, ensure};
use tailfold_client::{Client, RecordBatch};
use tailfold_gateway::lines::LineDecoder;
use tailfold_protocol::{AppId, Error, records::AppendRecord};
use tokio::sync::mpsc;

use super::{Arguments, fields::select_fields};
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
            key_generator: KeyGenerator::default(),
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
        let Some(line) = self.reader.read_record()? else {
            return Ok(false);
        };
        let result = self.parser.parse_record(line, consume);
        result.with_context(|| self.reader.format_location())?;
        Ok(true)
    }
}

struct RecordParser {
    arguments: Arguments,
    app: AppId,
    decoder: LineDecoder,
    key_generator: KeyGenerator,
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
        let consume = |record: &AppendRecord<'_>| {
            if key.is_none() {
                check_key_whitespace(record.key)?;
            }
            let idempotency_key = match (record.idempotency_key, idempotency_prefix) {
                ([], Some(prefix)) => self.key_generator.generate_key(prefix, record.key),
                (idempotency_key, _) => idempotency_key,
            };
            Ok(consume(&AppendRecord { idempotency_key, ..*record })?)
        };
        if key.is_none() && key_field.is_none() {
            let result = self.decoder.decode_line(self.app, line, |record| Ok(consume(record)));
            return result.context(
                r#"without KEY or --key-field, a line is an object such as {"key":"4711","text":"…"}"#,
            )?;
        }
        let [field_key, field_idempotency_key] =
            select_fields(line, [key_field.as_deref(), idempotency_field.as_deref()])?;
        let idempotency_key = field_idempotency_key.as_deref().or(idempotency_key.as_deref());
        consume(&AppendRecord {
            app: self.app,
            key: field_key.as_deref().or(key.as_deref()).unwrap_or_default(),
            idempotency_key: idempotency_key.unwrap_or_default().as_bytes(),
            data: line,
        })
    }
}

/// Keys are compared byte for byte, so a padded field would silently create a second workload.
fn check_key_whitespace(key: &str) -> anyhow::Result<()> {
    ensure!(
        key.trim() == key,
        "the workload key {key:?} starts or ends with whitespace; remove it, or pass this key as KEY"
    );
    Ok(())
}

/// Generates the idempotency keys of `--idempotency-prefix`.
///
/// Records are numbered within their workload. If a line was inserted or deleted since an earlier
/// run, the later records of that workload reuse keys with other payloads, which is an error.
/// Numbered by line, they would get unused keys and be saved twice without one.
#[derive(Default)]
struct KeyGenerator {
    record_counts: HashMap<Box<str>, u64>,
    idempotency_key: Vec<u8>,
}

impl KeyGenerator {
    fn generate_key(&mut self, prefix: &str, workload_key: &str) -> &[u8] {
        let record_count = match self.record_counts.get_mut(workload_key) {
            Some(record_count) => record_count,
            None => self.record_counts.entry(workload_key.into()).or_default(),
        };
        *record_count += 1;
        self.idempotency_key.clear();
        write!(self.idempotency_key, "{prefix}:{record_count}").expect("a Vec accepts every write");
        &self.idempotency_key
    }
}

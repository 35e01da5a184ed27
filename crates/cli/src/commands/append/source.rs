//! Turns the input of `tailfold append` into batches of keyed records.

use anyhow::{Context, anyhow, ensure};
use tailfold_client::{Client, Receipt, RecordBatch};
use tailfold_gateway::lines::LineDecoder;
use tailfold_gateway::lines::{check_key_whitespace, select_fields};
use tailfold_protocol::{AppId, Error, records::AppendRecord};
use tokio::sync::mpsc;

use super::{
    Arguments,
    held_batches::HeldBatches,
    key_range::KeyRange,
    prefix::{PrefixKeys, SkippedRecords},
    prefix_usage::PrefixName,
    wait::check_permission,
};
use crate::{
    output::print_note,
    progress::create_byte_bar,
    record_reader::{RecordFormat, RecordReader},
};

const FULL_BATCH_BYTES: usize = 1 << 20;

pub(super) struct Batch<Records = RecordBatch> {
    pub records: Records,
    /// The records that earlier runs saved and that `records` lacks, by index in `line_numbers`.
    pub earlier_receipts: Vec<(usize, Receipt)>,
    pub line_numbers: Vec<u64>,
    /// With `--wait`, the workload key of each record.
    pub keys: Vec<String>,
    pub skipped: SkippedRecords,
    pub end_position_bytes: u64,
}

impl Batch {
    /// Moves the records with the line numbers of `found_records` to `earlier_receipts`.
    fn remove_saved_records(
        &mut self,
        client: &Client,
        found_records: Vec<(u64, Receipt)>,
    ) -> Result<(), Error> {
        if found_records.is_empty() {
            return Ok(());
        }
        let all_records = std::mem::replace(&mut self.records, client.create_batch());
        let mut found_records = found_records.into_iter().peekable();
        for (index, record) in all_records.list_records().iter().enumerate() {
            match found_records.next_if(|(line, _)| *line == self.line_numbers[index]) {
                Some((_, receipt)) => self.earlier_receipts.push((index, receipt)),
                None => self.records.push(record)?,
            }
        }
        Ok(())
    }
}

pub(super) struct RecordSource {
    reader: RecordReader,
    parser: RecordParser,
}

impl RecordSource {
    /// Checks a regular file completely, so that an invalid or changed line leaves nothing saved.
    pub(super) fn open(arguments: Arguments, client: &Client, app: AppId) -> anyhow::Result<Self> {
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
        let reader = match &arguments.data {
            Some(data) => RecordReader::from_argument("--data", data),
            None => RecordReader::open(arguments.file.as_deref(), arguments.format)?,
        };
        let prefix_keys = arguments.idempotency_prefix.clone().map(|prefix| {
            let name = PrefixName { app, prefix, has_workload: arguments.key.is_some() };
            let is_pipe = reader.get_size_bytes().is_none();
            PrefixKeys::new(client.clone(), name, is_pipe, arguments.wait.is_none())
        });
        let parser = RecordParser { arguments, app, decoder: LineDecoder::default(), prefix_keys };
        let mut source = Self { reader, parser };
        if source.get_size_bytes().is_some() {
            source.check_file(client).context("nothing is saved")?;
        }
        Ok(source)
    }

    /// Reads the whole file and rewinds it.
    fn check_file(&mut self, client: &Client) -> anyhow::Result<()> {
        let progress = create_byte_bar("Checking", self.get_size_bytes());
        let (mut key_range, mut key) = (KeyRange::default(), String::new());
        while self.read_record(|record| {
            record.key.clone_into(&mut key);
            record.check_limits()
        })? {
            key_range.add_key(&key, self.reader.get_line_number());
            let position_bytes = self.reader.get_position_bytes();
            if position_bytes - progress.position() >= FULL_BATCH_BYTES as u64 {
                progress.set_position(position_bytes);
            }
            if let Some(keys) = self.parser.prefix_keys.as_mut().filter(|keys| keys.is_queue_full())
            {
                keys.check_queued_records()?;
            }
        }
        key_range.check_permission(client, self.parser.app)?;
        self.reader.rewind_file()?;
        self.parser.prefix_keys.as_mut().map_or(Ok(()), PrefixKeys::finish_file_check)
    }

    pub(super) fn get_size_bytes(&self) -> Option<u64> {
        self.reader.get_size_bytes()
    }

    /// Sends every record before the first invalid one. A batch ends early if the next read may
    /// block, so a slow pipe delays no record, unless it has yet to repeat those of an earlier run.
    pub(super) fn send_batches(
        mut self,
        client: &Client,
        sender: &mpsc::Sender<Batch>,
    ) -> anyhow::Result<()> {
        let is_waiting = self.parser.arguments.wait.is_some();
        let mut needs_permission_check = is_waiting;
        let (mut held_batches, mut first_unsent_line) = (HeldBatches::default(), None);
        loop {
            let (mut records, mut line_numbers) = (client.create_batch(), Vec::new());
            let mut keys = Vec::new();
            let result = loop {
                let result = self.read_record(|record| {
                    if std::mem::take(&mut needs_permission_check) {
                        tailfold_client::block_on(check_permission(
                            client, record.app, record.key,
                        ))?;
                    }
                    records.push(record)?;
                    keys.extend(is_waiting.then(|| record.key.to_owned()));
                    Ok(())
                });
                if !matches!(result, Ok(true)) {
                    break result;
                }
                // A skipped record is not in `records`.
                line_numbers.resize(records.len(), self.reader.get_line_number());
                if records.get_size_bytes() >= FULL_BATCH_BYTES || self.reader.is_buffer_empty() {
                    break result;
                }
            };
            first_unsent_line = first_unsent_line.or(line_numbers.first().copied());
            let mut batch = Batch {
                records,
                earlier_receipts: Vec::new(),
                line_numbers,
                keys,
                skipped: self
                    .parser
                    .prefix_keys
                    .as_mut()
                    .map(PrefixKeys::take_skipped_records)
                    .unwrap_or_default(),
                end_position_bytes: self.reader.get_position_bytes(),
            };
            if let Some(line) = first_unsent_line {
                let describe_outcome = || format!("nothing from line {line} on is saved");
                let unrepeated_message =
                    self.check_prefix_keys(client, &mut batch).with_context(describe_outcome)?;
                if let Some(message) = unrepeated_message {
                    if !result.with_context(describe_outcome)? {
                        return Err(anyhow!("{message}").context(describe_outcome()));
                    }
                    if held_batches.is_empty() {
                        print_note(&format!(
                            "The records from line {line} on wait until the input has repeated all that earlier runs \
                             with this --idempotency-prefix have read."
                        ));
                    }
                    held_batches.push_batch(batch).with_context(describe_outcome)?;
                    continue;
                }
            }
            first_unsent_line = None;
            for batch in std::mem::take(&mut held_batches).into_batches(client).chain([Ok(batch)]) {
                if sender.blocking_send(batch?).is_err() {
                    return Ok(());
                }
            }
            let describe_error =
                |error| anyhow!("{error:#}; this line and all later ones are not saved");
            if !result.map_err(describe_error)? {
                return Ok(());
            }
        }
    }

    /// Checks `batch`, and removes its saved records. Returns an error message while a pipe has yet to
    /// repeat the records of an earlier run.
    fn check_prefix_keys(
        &mut self,
        client: &Client,
        batch: &mut Batch,
    ) -> anyhow::Result<Option<String>> {
        let Some(keys) = &mut self.parser.prefix_keys else { return Ok(None) };
        let message = keys.store_new_records()?;
        batch.remove_saved_records(client, keys.take_found_records())?;
        Ok(message)
    }

    /// Passes the next record to `consume`. Returns `false` at the end of the input.
    fn read_record(
        &mut self,
        consume: impl FnOnce(&AppendRecord<'_>) -> Result<(), Error>,
    ) -> anyhow::Result<bool> {
        let Some((line, line_number)) = self.reader.read_record()? else {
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
    prefix_keys: Option<PrefixKeys>,
}

impl RecordParser {
    fn parse_record(
        &mut self,
        line: &[u8],
        line_number: u64,
        consume: impl FnOnce(&AppendRecord<'_>) -> Result<(), Error>,
    ) -> anyhow::Result<()> {
        let Arguments { key, key_field, idempotency_key, idempotency_field, .. } = &self.arguments;
        let consume = |record: &AppendRecord<'_>| {
            if key.is_none() {
                check_key_whitespace(record.key)?;
            }
            Ok(match &mut self.prefix_keys {
                Some(keys) => keys.assign_key(record, line_number, consume),
                None => consume(record),
            }?)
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

//! The first pass over a file, which identifies it and checks every record before one is saved.
//!
//! Its memory is proportional to the number of keys.

use std::collections::HashMap;

use futures_util::future::try_join_all;
use tailfold_protocol::{
    AppId, Error, GroupId, Timestamp,
    import::{
        FileId, FirstRecord, FirstRecordBatch, ImportAction, ImportFile, ImportRecord,
        ImportRequest, MAX_FILE_NAME_BYTES,
    },
    records::{AppendRecord, hash_payload},
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{ImportSource, build_line_error, shard_sender::BATCH_BYTES};
use crate::Client;

/// The number of a key's records at its first time that are compared with earlier files before any is saved. The
/// shard compares the others as it saves them.
const MAX_FIRST_RECORD_COUNT: u8 = 16;

pub(super) struct FileSummary {
    app: AppId,
    name: String,
    pub id: FileId,
    fields_hash: u64,
    pub record_count: u64,
    pub key_count: u64,
    /// By shard id.
    shards: Vec<ShardSummary>,
}

#[derive(Default)]
struct ShardSummary {
    record_count: u64,
    /// The first records of each key, with the line numbers, in the order of the file.
    first_records: Vec<(FirstRecordBatch, Vec<u64>)>,
}

/// A key's latest record.
struct KeyPosition {
    original_time: Timestamp,
    line_number: u64,
    shard: GroupId,
    /// How many further records at `original_time` count as first ones.
    remaining_first_count: u8,
}

impl ShardSummary {
    fn add_first_record(&mut self, record: &ImportRecord<'_>, line_number: u64) {
        if self.first_records.last().is_none_or(|(batch, _)| batch.get_size_bytes() >= BATCH_BYTES)
        {
            self.first_records.push(Default::default());
        }
        let (batch, line_numbers) = self.first_records.last_mut().expect("a batch was added");
        let ImportRecord { key, original_time, data } = *record;
        batch.push(&FirstRecord { key, original_time, payload_hash: hash_payload(data) });
        line_numbers.push(line_number);
    }
}

fn check_record(
    app: AppId,
    record: &ImportRecord<'_>,
    previous: Option<&KeyPosition>,
    now: Timestamp,
) -> Result<(), Error> {
    let ImportRecord { key, original_time, data } = *record;
    AppendRecord { app, key, idempotency_key: &[], data }.check_limits()?;
    let message = match previous {
        _ if original_time > now => {
            format!("time {original_time} is in the future; the cluster's time is {now}")
        }
        _ if original_time < Timestamp(0) => format!("time {original_time} precedes 1970"),
        Some(previous) if original_time < previous.original_time => format!(
            "time {original_time} precedes {}, which line {} has for key {key:?}; sort each key's records by their times",
            previous.original_time, previous.line_number
        ),
        _ => return Ok(()),
    };
    Err(Error::InvalidRequest(message))
}

impl FileSummary {
    /// Refuses the first record that is invalid, follows `now` or precedes an earlier one of its key.
    pub fn read_source<S: ImportSource>(
        client: &Client,
        (app, name): (AppId, &str),
        source: &mut S,
        now: Timestamp,
    ) -> Result<Self, Error> {
        let mut shards =
            Vec::from_iter(client.shared.layout.list_shards().map(|_| ShardSummary::default()));
        let (mut positions, mut data_hash, mut fields_hash) =
            (HashMap::<Box<str>, KeyPosition>::new(), 0, 0u64);
        while let Some((record, line_number)) = source.read_record()? {
            let (ImportRecord { key, original_time, data }, previous) =
                (record, positions.get_mut(record.key));
            check_record(app, &record, previous.as_deref(), now)
                .map_err(|error| build_line_error(line_number, error))?;
            let shard = previous
                .as_ref()
                .map_or_else(|| client.locate_shard(app, key), |previous| previous.shard);
            let first_count = previous.as_ref().map_or(MAX_FIRST_RECORD_COUNT, |previous| {
                previous.remaining_first_count * u8::from(previous.original_time == original_time)
            });
            let remaining_first_count = first_count.saturating_sub(1);
            let position = KeyPosition { original_time, line_number, shard, remaining_first_count };
            let summary = &mut shards[shard.0 as usize];
            if let Some(previous) = previous {
                *previous = position;
            } else {
                positions.insert(key.into(), position);
            }
            if first_count > 0 {
                summary.add_first_record(&record, line_number);
            }
            summary.record_count += 1;
            data_hash = xxh3_64_with_seed(data, data_hash);
            fields_hash =
                xxh3_64_with_seed(key.as_bytes(), fields_hash.wrapping_add_signed(original_time.0));
        }
        Ok(Self {
            app,
            name: name[name.ceil_char_boundary(name.len().saturating_sub(MAX_FILE_NAME_BYTES))..]
                .into(),
            id: FileId(if S::HAS_FIELDS_IN_DATA { data_hash } else { data_hash ^ fields_hash }),
            fields_hash,
            record_count: shards.iter().map(|shard| shard.record_count).sum(),
            key_count: positions.len() as u64,
            shards,
        })
    }

    pub fn describe_file(&self, shard: GroupId) -> ImportFile {
        let record_count = self.shards[shard.0 as usize].record_count;
        ImportFile {
            id: self.id,
            fields_hash: self.fields_hash,
            record_count,
            name: self.name.clone(),
        }
    }

    /// Refuses the first line that cannot follow the stored records. Returns the saved records of the file, by shard id.
    pub async fn check_shards(&self, client: &Client) -> Result<Vec<u64>, Error> {
        let results = try_join_all(
            client.shared.layout.list_shards().map(|shard| self.check_shard(client, shard)),
        )
        .await?;
        match results.iter().filter_map(|result| result.as_ref().err()).min() {
            Some((line_number, reason)) => Err(build_line_error(*line_number, reason)),
            None => Ok(results.into_iter().flatten().collect()),
        }
    }

    /// Returns the number of saved records, or else the first refused line and the reason.
    async fn check_shard(
        &self,
        client: &Client,
        shard: GroupId,
    ) -> Result<Result<u64, (u64, String)>, Error> {
        let (first_records, empty) =
            (&self.shards[shard.0 as usize].first_records, Default::default());
        let mut saved_count = 0;
        // A shard without keys can know the file from a run with another key field.
        for (batch, line_numbers) in
            first_records.iter().chain(first_records.is_empty().then_some(&empty))
        {
            let request = ImportRequest {
                author: None,
                app: self.app,
                file: self.describe_file(shard),
                action: ImportAction::Check(batch.clone()),
            };
            let receipt = client.send_import_request(shard, request).await?;
            if let Some((index, reason)) = receipt.refusal {
                return Ok(Err((line_numbers[index as usize], reason)));
            }
            saved_count = receipt.saved_count.unwrap_or(0);
        }
        Ok(Ok(saved_count))
    }
}

//! Converts the records of a Kafka batch to inputs, or refuses the batch.

use std::borrow::Cow;

use anyhow::Context;
use kafka_protocol::ResponseError;
use tailfold_fair_limit::{FairPermit, UNCHARGED_BYTES};
use tailfold_protocol::{
    AppId, Error, Timestamp,
    access::{Grant, has_prefix},
    limits::MAX_RECORD_BYTES,
    quoted_string::remove_quotes,
    records::AppendRecord,
};

use crate::{
    access::Caller,
    error::{ConnectionError, Refusal},
    frames::MEMORY_TIMEOUT,
    records::{Batch, FieldReader, IDEMPOTENCY_KEY_HEADER, Record},
};

/// The limit on the sum of a request's topics and partitions.
const MAX_ARRAY_ITEM_COUNT: u32 = 8192;

/// Checks the array lengths of a `Produce` body, from which its decoder allocates.
pub(super) fn check_partition_count(body: &[u8]) -> Result<(), ConnectionError> {
    let mut remaining_count = MAX_ARRAY_ITEM_COUNT;
    let mut read_count = |fields: &mut FieldReader<'_>| {
        let count = u32::try_from(fields.read_i32()?).ok()?;
        remaining_count = remaining_count.checked_sub(count)?;
        Some(count)
    };
    let mut skip_body = |fields: &mut FieldReader<'_>| {
        fields.read_string()?;
        let (_acks, _timeout_ms) = (fields.read_i16()?, fields.read_i32()?);
        for _ in 0..read_count(fields)? {
            fields.read_string()?;
            for _ in 0..read_count(fields)? {
                let (_index, length) = (fields.read_i32()?, fields.read_i32()?);
                fields.read_bytes(length.max(0))?;
            }
        }
        Some(())
    };
    Ok(skip_body(&mut FieldReader(body)).with_context(|| {
        format!("the request is truncated or exceeds {MAX_ARRAY_ITEM_COUNT} topics and partitions")
    })?)
}

/// The only batch of one partition in a request.
pub(super) struct InputBatch<'a> {
    pub app: AppId,
    caller: &'a Caller,
    batch: Batch<'a>,
}

impl<'a> InputBatch<'a> {
    /// Also returns the decompressed size. `charge` grows to `held_bytes` plus that size; if it
    /// must wait, the decompression starts again, so that a waiting request holds no more.
    pub async fn decode_with_charge(
        caller: &'a Caller,
        (app, encoded): (AppId, &'a [u8]),
        (charge, held_bytes): (&mut FairPermit, usize),
    ) -> (Result<Self, Refusal>, usize) {
        loop {
            let (mut size_bytes, mut is_charged) = (0, true);
            let result = Self::decode(caller, app, encoded, &mut |reached_bytes| {
                size_bytes = reached_bytes;
                let total_bytes = held_bytes + size_bytes;
                is_charged = total_bytes <= UNCHARGED_BYTES || charge.try_grow_to(total_bytes);
                is_charged
            });
            let next_bytes = held_bytes + 2 * size_bytes;
            if is_charged || charge.grow_to(next_bytes, Some(MEMORY_TIMEOUT)).await.is_err() {
                return (result, size_bytes);
            }
        }
    }

    fn decode(
        caller: &'a Caller,
        app: AppId,
        mut encoded: &'a [u8],
        charge: &mut dyn FnMut(usize) -> bool,
    ) -> Result<Self, Refusal> {
        let batch = Batch::decode(&mut encoded, charge)?;
        let defect = if batch.is_transactional() {
            return Err(Refusal::for_transaction());
        } else if !encoded.is_empty() {
            "a partition must have exactly one record batch"
        } else if batch.record_count.checked_sub(1).map(i64::from)
            != Some(batch.last_offset_delta.into())
        {
            "the batch is empty, or its last offset does not match its record count"
        } else if batch
            .sequence
            .is_some_and(|sequence| sequence.epoch < 0 || sequence.first_sequence < 0)
        {
            "the batch has a producer id with a negative epoch or sequence"
        } else {
            return Ok(Self { app, caller, batch });
        };
        Err(Refusal::new(ResponseError::InvalidRecord, defect))
    }

    pub fn get_max_timestamp(&self) -> Timestamp {
        Timestamp(self.batch.max_timestamp_ms.max(0).saturating_mul(1000))
    }

    pub fn get_size_bytes(&self) -> usize {
        self.batch.get_size_bytes()
    }

    /// `visit` checks the limits of each input.
    #[inline]
    pub fn visit_inputs(
        &self,
        mut visit: impl FnMut(&AppendRecord<'_>) -> Result<(), Error>,
    ) -> Result<(), Refusal> {
        self.visit_timestamped_inputs(|input, _| visit(input))
    }

    /// Like [`Self::visit_inputs`], with each record's timestamp in milliseconds if it has one.
    #[inline]
    pub fn visit_timestamped_inputs(
        &self,
        mut visit: impl FnMut(&AppendRecord<'_>, Option<u64>) -> Result<(), Error>,
    ) -> Result<(), Refusal> {
        self.batch.visit_records(|index, record| {
            let result = self.find_idempotency_key(record).and_then(|idempotency_key| {
                let input = AppendRecord {
                    idempotency_key: &idempotency_key,
                    ..self.convert_record(record)?
                };
                let timestamp_ms =
                    self.batch.first_timestamp_ms.wrapping_add(record.timestamp_delta);
                visit(&input, timestamp_ms.try_into().ok())
            });
            result.map_err(|error| {
                let code = match error {
                    Error::TooLarge { .. }
                        if record.value.is_some_and(|value| value.len() > MAX_RECORD_BYTES) =>
                    {
                        ResponseError::MessageTooLarge
                    }
                    Error::PermissionDenied(_) => ResponseError::TopicAuthorizationFailed,
                    _ => ResponseError::InvalidRecord,
                };
                Refusal::new(code, format!("record {index} of the batch: {error}"))
                    .with_record_index(index)
            })
        })
    }

    /// Returns an empty key for a record without the header.
    #[inline]
    fn find_idempotency_key<'b>(&self, record: Record<'b>) -> Result<Cow<'b, [u8]>, Error> {
        let mut headers = (record.list_headers())
            .filter(|(name, _)| name.eq_ignore_ascii_case(IDEMPOTENCY_KEY_HEADER.as_bytes()));
        let Some((_, value)) = headers.next() else {
            return Ok(Cow::default());
        };
        let value = value.unwrap_or_default();
        let key = remove_quotes(value).map_or(Cow::Borrowed(value), Cow::Owned);
        if key.is_empty() || headers.next().is_some() {
            let message = format!("the {IDEMPOTENCY_KEY_HEADER} header is empty or repeated");
            return Err(Error::InvalidRequest(message));
        }
        Ok(key)
    }

    #[inline]
    fn convert_record<'b>(&self, record: Record<'b>) -> Result<AppendRecord<'b>, Error> {
        let key = record.key.ok_or_else(|| {
            Error::InvalidRequest("the key is missing; it names the workload".into())
        })?;
        let key = str::from_utf8(key)
            .map_err(|_| Error::InvalidRequest("the key is not valid UTF-8".into()))?;
        let Grant { name, key_prefix, .. } = &self.caller.grant;
        if !has_prefix(key, key_prefix) {
            self.caller.record_refusal(
                "append",
                self.caller
                    .get_map()
                    .applications
                    .get(self.app.0 as usize)
                    .map(|app| app.name.as_str()),
                Some(key),
            );
            return Err(Error::PermissionDenied(format!(
                "token {name:?} covers only keys that start with {key_prefix:?}"
            )));
        }
        Ok(AppendRecord {
            app: self.app,
            key,
            idempotency_key: b"",
            data: record.value.unwrap_or_default(),
        })
    }
}

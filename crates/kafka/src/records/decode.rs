//! Reads a record batch without copying its records.

use std::borrow::Cow;

use integer_encoding::VarInt;
use kafka_protocol::ResponseError;

use super::{
    MAGIC, ProducerSequence,
    compression::{ChargeFunction, check_batch_size, decompress_records},
};
use crate::error::Refusal;

const MAGIC_INDEX: usize = 16;
const CHECKSUM_END: usize = 21;
const CODEC_MASK: i16 = 0b111;
/// The attributes of a transactional batch and of a control batch.
pub(super) const TRANSACTION_MASK: i16 = 0b11_0000;

/// Consumes the fields of a slice. Each method returns `None` if its field is truncated or invalid.
pub(crate) struct FieldReader<'a>(pub &'a [u8]);

impl<'a> FieldReader<'a> {
    #[inline]
    pub fn read_bytes(&mut self, length: impl TryInto<usize>) -> Option<&'a [u8]> {
        self.0.split_off(..length.try_into().ok()?)
    }

    fn read_array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.read_bytes(N)?.try_into().ok()
    }

    pub fn read_i16(&mut self) -> Option<i16> {
        self.read_array().map(i16::from_be_bytes)
    }

    pub fn read_i32(&mut self) -> Option<i32> {
        self.read_array().map(i32::from_be_bytes)
    }

    pub fn read_i64(&mut self) -> Option<i64> {
        self.read_array().map(i64::from_be_bytes)
    }

    /// Returns a null string as an empty one.
    pub fn read_string(&mut self) -> Option<&'a str> {
        let length = self.read_i16()?;
        str::from_utf8(self.read_bytes(length.max(0))?).ok()
    }

    #[inline]
    fn read_varint(&mut self) -> Option<i64> {
        let (value, length) = i64::decode_var(self.0)?;
        self.read_bytes(length).map(|_| value)
    }

    #[inline]
    fn read_nullable(&mut self) -> Option<Option<&'a [u8]>> {
        match self.read_varint()? {
            -1 => Some(None),
            length => self.read_bytes(length).map(Some),
        }
    }

    #[inline]
    fn read_header(&mut self) -> Option<(&'a [u8], Option<&'a [u8]>)> {
        Some((self.read_nullable()??, self.read_nullable()?))
    }

    #[inline]
    fn read_record(&mut self) -> Option<Record<'a>> {
        let mut fields = Self(self.read_nullable()??);
        let (_attributes, timestamp_delta) = (fields.read_bytes(1)?, fields.read_varint()?);
        let offset_delta = fields.read_varint()?;
        let (key, value) = (fields.read_nullable()?, fields.read_nullable()?);
        let (header_count, headers) = (u32::try_from(fields.read_varint()?).ok()?, fields.0);
        (0..header_count).try_for_each(|_| fields.read_header().map(drop))?;
        fields.0.is_empty().then_some(Record { offset_delta, timestamp_delta, key, value, headers })
    }
}

/// One record of a [`Batch`].
#[derive(Clone, Copy, Debug)]
pub struct Record<'a> {
    pub offset_delta: i64,
    pub timestamp_delta: i64,
    pub key: Option<&'a [u8]>,
    pub value: Option<&'a [u8]>,
    headers: &'a [u8],
}

impl<'a> Record<'a> {
    /// Returns the name and the value of each header.
    #[inline]
    pub fn list_headers(&self) -> impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> + use<'a> {
        let mut fields = FieldReader(self.headers);
        std::iter::from_fn(move || if fields.0.is_empty() { None } else { fields.read_header() })
    }

    pub fn find_header(&self, name: &str) -> Option<&'a [u8]> {
        self.list_headers().find(|header| header.0 == name.as_bytes())?.1
    }
}

/// The fields of a batch between its checksum and its records.
#[derive(Clone, Copy, Debug)]
pub struct BatchHeader {
    attributes: i16,
    last_offset_delta: i32,
    first_timestamp_ms: i64,
    max_timestamp_ms: i64,
    /// `None` unless the producer is idempotent.
    pub sequence: Option<ProducerSequence>,
    pub record_count: u32,
}

impl BatchHeader {
    /// Reads the header of the first batch of `input`, which can be invalid otherwise.
    pub fn peek(input: &[u8]) -> Option<Self> {
        let fields = input.get(CHECKSUM_END..).filter(|_| input[MAGIC_INDEX] == MAGIC)?;
        Self::read_fields(&mut FieldReader(fields))
    }

    fn read_fields(fields: &mut FieldReader<'_>) -> Option<Self> {
        let (attributes, last_offset_delta) = (fields.read_i16()?, fields.read_i32()?);
        let (first_timestamp_ms, max_timestamp_ms) = (fields.read_i64()?, fields.read_i64()?);
        let sequence = ProducerSequence {
            producer_id: fields.read_i64()?,
            epoch: fields.read_i16()?,
            first_sequence: fields.read_i32()?,
        };
        let sequence = (sequence.producer_id >= 0).then_some(sequence);
        let record_count = fields.read_i32()?.try_into().ok()?;
        Some(Self {
            attributes,
            last_offset_delta,
            first_timestamp_ms,
            max_timestamp_ms,
            sequence,
            record_count,
        })
    }
}

/// A batch whose checksum is verified and whose records are decompressed.
#[derive(Debug)]
pub struct Batch<'a> {
    pub base_offset: i64,
    pub last_offset_delta: i32,
    pub first_timestamp_ms: i64,
    pub max_timestamp_ms: i64,
    pub record_count: u32,
    /// `None` unless the producer is idempotent.
    pub sequence: Option<ProducerSequence>,
    attributes: i16,
    records: Cow<'a, [u8]>,
}

impl<'a> Batch<'a> {
    /// Consumes the first batch of `input`.
    pub fn decode(input: &mut &'a [u8], charge: ChargeFunction<'_>) -> Result<Self, Refusal> {
        let mut fields = FieldReader(input);
        let mut batch = Self::read_header(&mut fields).ok_or_else(|| {
            Refusal::new(ResponseError::CorruptMessage, "the record batch is truncated")
        })??;
        *input = fields.0;
        match batch.attributes & CODEC_MASK {
            0 => check_batch_size(batch.records.len())?,
            codec => batch.records = decompress_records(codec, &batch.records, charge)?.into(),
        }
        Ok(batch)
    }

    fn read_header(input: &mut FieldReader<'a>) -> Option<Result<Self, Refusal>> {
        let (base_offset, length) = (input.read_i64()?, input.read_i32()?);
        let mut fields = FieldReader(input.read_bytes(length)?);
        let (_leader_epoch, [magic]) = (fields.read_i32()?, fields.read_array()?);
        if magic != MAGIC {
            let message = format!("the record batch has format {magic}, expected {MAGIC}");
            return Some(Err(Refusal::new(ResponseError::InvalidRecord, message)));
        } else if fields.read_i32()? as u32 != crc_fast::crc32_iscsi(fields.0) {
            let message = "the record batch does not match its checksum";
            return Some(Err(Refusal::new(ResponseError::CorruptMessage, message)));
        }
        let BatchHeader {
            attributes,
            last_offset_delta,
            first_timestamp_ms,
            max_timestamp_ms,
            sequence,
            record_count,
        } = BatchHeader::read_fields(&mut fields)?;
        Some(Ok(Self {
            base_offset,
            last_offset_delta,
            first_timestamp_ms,
            max_timestamp_ms,
            record_count,
            sequence,
            attributes,
            records: fields.0.into(),
        }))
    }

    /// Returns whether the batch holds the records or the marker of a transaction.
    pub fn is_transactional(&self) -> bool {
        self.attributes & TRANSACTION_MASK != 0
    }

    pub fn get_size_bytes(&self) -> usize {
        self.records.len()
    }

    /// Stops at the first error of `visit` or of the encoding.
    #[inline]
    pub fn visit_records<'b, E: From<Refusal>>(
        &'b self,
        mut visit: impl FnMut(u32, Record<'b>) -> Result<(), E>,
    ) -> Result<(), E> {
        let describe_mismatch = || {
            let message = format!("the batch does not hold {} valid records", self.record_count);
            Refusal::new(ResponseError::InvalidRecord, message)
        };
        let mut fields = FieldReader(&self.records);
        for index in 0..self.record_count {
            visit(index, fields.read_record().ok_or_else(describe_mismatch)?)?;
        }
        if fields.0.is_empty() { Ok(()) } else { Err(describe_mismatch().into()) }
    }
}

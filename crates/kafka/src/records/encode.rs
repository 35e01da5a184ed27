//! Writes an uncompressed record batch.

use std::ops::Range;

use bytes::BufMut;
use integer_encoding::VarInt;

use super::{MAGIC, ProducerSequence, decode::TRANSACTION_MASK};

const HEADER_BYTES: usize = 61;
const LENGTH_END: usize = 12;
const CHECKSUM_RANGE: Range<usize> = 17..21;
const ABSENT: i8 = -1;
/// Version 0 and the type `COMMIT`.
const MARKER_KEY: [u8; 4] = [0, 0, 0, 1];
/// Version 0 and coordinator epoch 0.
const MARKER_VALUE: [u8; 6] = [0; 6];

/// A batch under construction.
pub struct BatchWriter {
    bytes: Vec<u8>,
    base_offset: i64,
    last_offset_delta: i32,
    record_count: i32,
    attributes: i16,
    /// Of the first record, the next record and the latest record. -1 means none.
    first_time_ms: i64,
    time_ms: i64,
    max_time_ms: i64,
}

impl BatchWriter {
    pub fn new(base_offset: i64, capacity_bytes: usize) -> Self {
        let mut bytes = Vec::with_capacity(HEADER_BYTES + capacity_bytes);
        bytes.resize(HEADER_BYTES, 0);
        let (last_offset_delta, record_count, attributes) = Default::default();
        let [first_time_ms, time_ms, max_time_ms] = [ABSENT.into(); 3];
        Self {
            bytes,
            base_offset,
            last_offset_delta,
            record_count,
            attributes,
            first_time_ms,
            time_ms,
            max_time_ms,
        }
    }

    /// Sets the timestamp of the following records.
    #[inline]
    pub fn set_timestamp(&mut self, time_ms: i64) {
        if self.record_count == 0 {
            self.first_time_ms = time_ms;
        }
        (self.time_ms, self.max_time_ms) = (time_ms, self.max_time_ms.max(time_ms));
    }

    /// Returns a control batch, which moves a consumer past `offsets` without returning a record.
    /// Its control record has the first offset.
    pub(crate) fn encode_marker(offsets: Range<i64>) -> Vec<u8> {
        let offset = offsets.start;
        let mut writer = Self { attributes: TRANSACTION_MASK, ..Self::new(offset, 0) };
        writer.push_record(offset, &MARKER_KEY, Some(&MARKER_VALUE), &[]);
        writer.last_offset_delta = (offsets.end - 1 - offset) as i32;
        writer.finish_batch(Some(ProducerSequence {
            producer_id: 0,
            epoch: 0,
            first_sequence: ABSENT.into(),
        }))
    }

    pub fn get_size_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn get_record_count(&self) -> i32 {
        self.record_count
    }

    /// Returns the offset after the last record.
    pub(crate) fn get_end_offset(&self) -> i64 {
        self.base_offset + i64::from(self.last_offset_delta) + 1
    }

    /// A batch stores each offset as a 32-bit distance from its first.
    pub(crate) fn can_hold_offset(&self, offset: i64) -> bool {
        offset - self.base_offset < i32::MAX.into()
    }

    #[inline]
    pub fn push_record(
        &mut self,
        offset: i64,
        key: &[u8],
        value: Option<&[u8]>,
        headers: &[(&str, &[u8])],
    ) {
        assert!(self.can_hold_offset(offset), "offset={offset}, base_offset={}", self.base_offset);
        let offset_delta = offset - self.base_offset;
        let header_count = headers.len() as i64;
        let header_bytes: usize = (headers.iter())
            .map(|(name, value)| measure_field(Some(name.as_bytes())) + measure_field(Some(value)))
            .sum();
        let (attributes, time_delta_ms) = ([0], self.time_ms - self.first_time_ms);
        let size_bytes = attributes.len()
            + time_delta_ms.required_space()
            + offset_delta.required_space()
            + measure_field(Some(key))
            + measure_field(value)
            + header_count.required_space()
            + header_bytes;
        self.put_varint(size_bytes as i64);
        self.bytes.extend_from_slice(&attributes);
        self.put_varint(time_delta_ms);
        self.put_varint(offset_delta);
        self.put_field(Some(key));
        self.put_field(value);
        self.put_varint(header_count);
        for (name, value) in headers {
            self.put_field(Some(name.as_bytes()));
            self.put_field(Some(value));
        }
        self.last_offset_delta = offset_delta as i32;
        self.record_count += 1;
    }

    pub fn finish_batch(mut self, sequence: Option<ProducerSequence>) -> Vec<u8> {
        let length = self.bytes.len() - LENGTH_END;
        let mut header = &mut self.bytes[..HEADER_BYTES];
        header.put_i64(self.base_offset);
        header.put_i32(length as i32);
        header.put_i32(ABSENT.into()); // The leader epoch.
        header.put_u8(MAGIC);
        header.put_bytes(0, CHECKSUM_RANGE.len());
        header.put_i16(self.attributes);
        header.put_i32(self.last_offset_delta);
        header.put_i64(self.first_time_ms);
        header.put_i64(self.max_time_ms);
        header.put_i64(sequence.map_or(ABSENT.into(), |sequence| sequence.producer_id));
        header.put_i16(sequence.map_or(ABSENT.into(), |sequence| sequence.epoch));
        header.put_i32(sequence.map_or(ABSENT.into(), |sequence| sequence.first_sequence));
        header.put_i32(self.record_count);
        let checksum = crc_fast::crc32_iscsi(&self.bytes[CHECKSUM_RANGE.end..]);
        self.bytes[CHECKSUM_RANGE].copy_from_slice(&checksum.to_be_bytes());
        self.bytes
    }

    #[inline]
    fn put_varint(&mut self, value: i64) {
        let mut encoded = [0; 10];
        match value.encode_var(&mut encoded) {
            1 => self.bytes.push(encoded[0]),
            length => self.bytes.extend_from_slice(&encoded[..length]),
        }
    }

    #[inline]
    fn put_field(&mut self, field: Option<&[u8]>) {
        self.put_varint(field.map_or(ABSENT.into(), |bytes| bytes.len() as i64));
        self.bytes.extend_from_slice(field.unwrap_or_default());
    }
}

#[inline]
fn measure_field(field: Option<&[u8]>) -> usize {
    field.map_or(1, |bytes| (bytes.len() as i64).required_space() + bytes.len())
}

//! Blobs: large immutable values that travel outside the Raft logs, and that their BLAKE3 digest names.
//!
//! From format version 5, a module is a blob. A field that holds a module can then hold a *reference*
//! instead, which is a marker and the digest. No WebAssembly module starts with that marker.

use std::time::Duration;

/// Computes a blob's digest from its pieces.
pub use blake3::Hasher as BlobHasher;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Digest, Error, limits::MAX_MODULE_BYTES};

const REFERENCE_MARKER: &[u8] = b"\0blob";
/// The size of a transfer's first range, and of its smallest.
pub const MIN_RANGE_BYTES: u32 = 8 << 10;
/// The size of a transfer's largest range.
pub const MAX_RANGE_BYTES: u32 = 1 << 20;
/// The time for which one range may occupy a link, and thus delay other traffic.
const MAX_RANGE_DURATION: Duration = Duration::from_millis(15);
/// Jitter excuses no delay of a larger range, because the other transfers of a slow link cause jitter too.
const MAX_NOISY_RANGE_BYTES: u32 = 64 << 10;
/// On a path with long round trips, a range doubles in about this time.
const DOUBLING_DURATION: Duration = Duration::from_millis(100);

pub fn encode_reference(digest: Digest) -> Bytes {
    [REFERENCE_MARKER, &digest.0].concat().into()
}

/// Returns `None` if `field` holds the value itself.
pub fn decode_reference(field: &[u8]) -> Option<Digest> {
    field.strip_prefix(REFERENCE_MARKER)?.try_into().ok().map(Digest)
}

/// Returns the digest of the value that `field` holds or references.
pub fn resolve_digest(field: &[u8]) -> Digest {
    decode_reference(field).unwrap_or_else(|| Digest::from_content(field))
}

/// A part of a blob.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlobRange {
    pub digest: Digest,
    /// Of the whole blob.
    pub size_bytes: u64,
    pub offset: u64,
    pub data: Bytes,
}

impl BlobRange {
    /// Returns the existing part of the `length` bytes of `content` at `offset`.
    pub fn new(digest: Digest, content: &Bytes, offset: u64, length: u32) -> Self {
        let size_bytes = content.len() as u64;
        let offset = offset.min(size_bytes);
        let end = size_bytes.min(offset + u64::from(length.min(MAX_RANGE_BYTES)));
        Self { digest, size_bytes, offset, data: content.slice(offset as usize..end as usize) }
    }
}

/// Chooses the size of the one range that a transfer has in flight. The size grows until a range takes
/// [`MAX_RANGE_DURATION`] longer than the path's round-trip time and its jitter explain.
#[derive(Clone, Copy, Debug)]
pub struct RangeSizer {
    length: u32,
    /// The duration of the fastest range, unless the smallest ones have since taken longer.
    round_trip: Duration,
    /// Twice the mean decrease between consecutive durations. A larger range explains only increases.
    jitter: Duration,
    /// `None` after a decrease, whose effect is no jitter.
    last_duration: Option<Duration>,
}

impl Default for RangeSizer {
    fn default() -> Self {
        let (round_trip, jitter) = (Duration::MAX, Duration::ZERO);
        Self { length: MIN_RANGE_BYTES, round_trip, jitter, last_duration: None }
    }
}

impl RangeSizer {
    pub fn get_length(&self) -> u32 {
        self.length
    }

    /// Records the time from the last request to its response.
    pub fn record_duration(&mut self, duration: Duration) {
        self.round_trip = self.round_trip.min(duration);
        let added_delay = duration - self.round_trip;
        let allowance = 3 * self.jitter * u32::from(self.length < MAX_NOISY_RANGE_BYTES);
        let is_fast = added_delay < MAX_RANGE_DURATION + allowance;
        if let Some(last_duration) = self.last_duration.replace(duration) {
            self.jitter = (self.jitter * 7 + 2 * last_duration.saturating_sub(duration)) / 8;
        }
        if is_fast {
            // A traffic shaper passes a burst at full speed. The range that exceeds it is an eighth of its size.
            let growth = duration.div_duration_f64(DOUBLING_DURATION).clamp(0.125, 1.0);
            self.length = MAX_RANGE_BYTES.min((f64::from(self.length) * (1.0 + growth)) as u32);
        } else if self.length > MIN_RANGE_BYTES {
            (self.length, self.last_duration) = (MIN_RANGE_BYTES.max(self.length / 2), None);
        } else if added_delay > DOUBLING_DURATION {
            self.round_trip = duration;
        }
    }
}

/// Receives a blob range by range.
#[derive(Debug, Default)]
pub struct BlobDownload {
    /// The size of the pieces that were taken, which precede `content`.
    taken_bytes: u64,
    content: Vec<u8>,
    /// Zero until the first range arrives.
    size_bytes: u64,
    sizer: RangeSizer,
}

impl BlobDownload {
    /// Returns the offset and the length to request.
    pub fn get_next_range(&self) -> (u64, u32) {
        (self.count_received_bytes(), self.sizer.get_length())
    }

    fn count_received_bytes(&self) -> u64 {
        self.taken_bytes + self.content.len() as u64
    }

    pub fn count_remaining_bytes(&self) -> u64 {
        self.size_bytes - self.count_received_bytes()
    }

    /// Adds a `range` whose request took `duration`. Once the blob is complete, returns what
    /// [`Self::take_piece`] has left of it, without verifying its digest.
    pub fn add_range(
        &mut self,
        range: &BlobRange,
        duration: Duration,
    ) -> Result<Option<Bytes>, Error> {
        let &BlobRange { digest, size_bytes, offset, ref data } = range;
        let max_bytes = size_bytes.min(MAX_MODULE_BYTES as u64).saturating_sub(offset);
        if offset != self.count_received_bytes() || !(1..=max_bytes).contains(&(data.len() as u64))
        {
            return Err(Error::Unavailable(format!(
                "unexpected range of blob {digest}: offset={offset}, length={}, size_bytes={size_bytes}",
                data.len()
            )));
        }
        self.sizer.record_duration(duration);
        self.content.extend_from_slice(data);
        self.size_bytes = size_bytes;
        let is_complete = self.count_remaining_bytes() == 0;
        Ok(is_complete.then(|| std::mem::replace(self, self.create_successor()).content.into()))
    }

    /// Returns a download of another blob over the same path, which continues with this size of ranges.
    pub fn create_successor(&self) -> Self {
        Self { sizer: self.sizer, ..Self::default() }
    }

    /// Removes the received content, if it has at least [`MAX_RANGE_BYTES`].
    pub fn take_piece(&mut self) -> Option<Bytes> {
        (self.content.len() >= MAX_RANGE_BYTES as usize).then(|| {
            self.taken_bytes = self.count_received_bytes();
            std::mem::take(&mut self.content).into()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_occupies_a_slow_link_briefly_and_fills_a_long_fast_one() {
        let measure_lengths = |round_trip_ms: u64, bytes_per_ms: u64| {
            let mut sizer = RangeSizer::default();
            Vec::from_iter((0..80).map(|_| {
                let length = sizer.get_length();
                let transfer_us = u64::from(length) * 1000 / bytes_per_ms;
                sizer.record_duration(Duration::from_micros(round_trip_ms * 1000 + transfer_us));
                length
            }))
        };
        // 12 Mbit/s carry 48 KiB in 33 ms.
        assert!(measure_lengths(1, 1500).iter().all(|length| *length < 48 << 10));
        assert!(measure_lengths(50, 125_000)[45..].iter().all(|length| *length == MAX_RANGE_BYTES));
    }

    #[test]
    fn a_delay_that_the_ranges_do_not_cause_leaves_a_transfer_short() {
        let jitter: fn(u64) -> u64 =
            |index| 5 + index.wrapping_mul(0x9e37_79b9_7f4a_7c15) % 1021 % 120;
        let standing_queue: fn(u64) -> u64 = |index| if index == 0 { 2 } else { 150 };
        for (get_delay_ms, limit_ms) in [(jitter, 5000), (standing_queue, 3500)] {
            let (mut sizer, mut received_bytes, mut total_ms) = (RangeSizer::default(), 0, 0);
            for index in 0.. {
                if received_bytes >= 2 << 20 {
                    break;
                }
                let duration_ms = get_delay_ms(index) + u64::from(sizer.get_length()) / 125_000;
                (received_bytes, total_ms) =
                    (received_bytes + sizer.get_length(), total_ms + duration_ms);
                sizer.record_duration(Duration::from_millis(duration_ms));
            }
            assert!(total_ms < limit_ms, "total_ms={total_ms}");
        }
    }

    #[test]
    fn a_shapers_burst_leaves_the_range_small() {
        let (mut sizer, mut sent_bytes) = (RangeSizer::default(), 0);
        while sent_bytes < 512 << 10 {
            sent_bytes += sizer.get_length();
            sizer.record_duration(Duration::from_millis(1));
        }
        assert!(sizer.get_length() < 80 << 10, "length={}", sizer.get_length());
    }

    #[test]
    fn a_reference_and_its_value_have_one_digest() {
        let module = b"\0asm\x01\0\0\0";
        let digest = resolve_digest(module);
        assert_eq!(decode_reference(module), None);
        assert_eq!(decode_reference(&encode_reference(digest)), Some(digest));
    }
}

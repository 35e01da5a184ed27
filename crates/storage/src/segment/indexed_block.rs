//! A decompressed data block in which a scan can start near any workload.

use tailfold_protocol::codec::DecodeError;

use crate::record::RecordCodec;

/// A scan decodes at most this many records of earlier workloads.
const RESTART_INTERVAL: usize = 16;

/// Records are encoded as differences, so decoding can start only where the codec's state is known.
pub(super) struct IndexedBlock {
    bytes: Vec<u8>,
    /// The state after every [`RESTART_INTERVAL`] records, and the position of the next record.
    restart_points: Vec<(RecordCodec, usize)>,
}

impl IndexedBlock {
    /// Returns a block whose scans start at its first record.
    pub fn new(bytes: Vec<u8>) -> Self {
        Self { bytes, restart_points: Vec::new() }
    }

    pub fn build_index(mut self) -> Result<Self, DecodeError> {
        let (mut remainder, mut codec) = (self.bytes.as_slice(), RecordCodec::default());
        let mut record_count = 0;
        while !remainder.is_empty() {
            codec.decode_record(&mut remainder)?;
            record_count += 1;
            if record_count % RESTART_INTERVAL == 0 {
                self.restart_points.push((codec, self.bytes.len() - remainder.len()));
            }
        }
        self.restart_points.shrink_to_fit();
        Ok(self)
    }

    pub fn get_size_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&*self.restart_points)
    }

    /// Returns a suffix that has all records of `workload`, and the codec that decodes it.
    pub fn seek_workload(&self, workload: u32) -> (&[u8], RecordCodec) {
        let points = &self.restart_points;
        let count = points.partition_point(|(codec, _)| codec.previous.workload < workload);
        let (codec, position) = points[..count].last().copied().unwrap_or_default();
        (&self.bytes[position..], codec)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{Record, RecordId};

    #[test]
    fn a_seek_skips_no_record_of_its_workload_and_few_others_precede_them() {
        let ids: Vec<_> = (0..200u32)
            .flat_map(|workload| {
                (0..u64::from(workload * 7 % 40)).map(move |key| RecordId {
                    workload,
                    key,
                    order: key,
                })
            })
            .collect();
        let (mut codec, mut bytes) = (RecordCodec::default(), Vec::new());
        for &id in &ids {
            codec.encode_record(&Record { id, sequence: 0, payload: b"data" }, &mut bytes);
        }
        let block = IndexedBlock::new(bytes).build_index().unwrap();
        for workload in 0..=200 {
            let (mut remainder, mut codec) = block.seek_workload(workload);
            let decoded: Vec<_> =
                std::iter::from_fn(|| Some(codec.decode_record(&mut remainder).ok()?.id)).collect();
            let needed_count = ids.iter().filter(|id| id.workload >= workload).count();
            assert!(ids.ends_with(&decoded));
            assert!((needed_count..needed_count + RESTART_INTERVAL).contains(&decoded.len()));
        }
    }
}

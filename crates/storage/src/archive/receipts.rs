//! Reads an archived segment back, and tells the shard's other replicas that its upload is complete.
//!
//! A receipt is the hash of an object's name and entity tag. It states that a replica has read that
//! version of the object and found it intact. The object `shard-N/receipts` holds the latest ones.
//!
//! Damage at rest does not change the tag, so a receipt replaces no read-back. A lost or damaged
//! receipt matches nothing, and only delays the followers.

use std::io;

use bytes::Bytes;
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use super::{Archive, OBJECT_PIECE_BYTES, skip_missing};
use crate::{job_pacing::JobPacing, segment::Segment};

type Receipt = [u8; 16];

const MAX_RECEIPTS_BYTES: usize = 256 * size_of::<Receipt>();

/// Checks the object of a segment that is still local. Every method except `new` blocks.
pub(crate) struct ObjectVerifier<'a> {
    archive: &'a dyn Archive,
    segment: &'a Segment,
    name: String,
    receipts_name: String,
}

impl<'a> ObjectVerifier<'a> {
    pub fn new(archive: &'a dyn Archive, segment: &'a Segment) -> Self {
        let receipts_name = format!("shard-{}/receipts", segment.file.get_directory().group);
        Self { archive, segment, name: segment.get_object_name(), receipts_name }
    }

    /// Returns whether a replica has verified the object's current version.
    pub fn has_receipt(&self) -> io::Result<bool> {
        self.compute_receipt()?.map_or(Ok(false), |receipt| self.is_receipt_stored(&receipt))
    }

    /// Returns whether the object equals the segment's file, and then ensures that it has a receipt.
    pub fn verify_object(&self) -> io::Result<bool> {
        let Some(receipt) = self.compute_receipt()? else { return Ok(false) };
        if !self.compare_content()? {
            return Ok(false);
        }
        if self.compute_receipt()? != Some(receipt) {
            return Err(io::Error::other("the object was replaced during its read-back"));
        }
        if !self.is_receipt_stored(&receipt)? {
            self.store_receipt(&receipt)?;
        }
        Ok(true)
    }

    /// Returns `None` if the object is missing.
    fn compute_receipt(&self) -> io::Result<Option<Receipt>> {
        let tag = skip_missing(self.archive.read_entity_tag(&self.name))?;
        Ok(tag.map(|tag| xxh3_128(format!("{} {tag}", self.name).as_bytes()).to_le_bytes()))
    }

    /// Newest first.
    fn read_receipts(&self) -> io::Result<Bytes> {
        let result = self.archive.read_range(&self.receipts_name, 0..MAX_RECEIPTS_BYTES as u64);
        skip_missing(result).map(Option::unwrap_or_default)
    }

    fn is_receipt_stored(&self, receipt: &Receipt) -> io::Result<bool> {
        Ok(self.read_receipts()?.as_chunks().0.contains(receipt))
    }

    fn store_receipt(&self, receipt: &Receipt) -> io::Result<()> {
        let mut receipts = [receipt, &self.read_receipts()?[..]].concat();
        receipts.truncate(MAX_RECEIPTS_BYTES);
        self.archive.put_object(&self.receipts_name, &mut [Ok(receipts.into())].into_iter())
    }

    fn compare_content(&self) -> io::Result<bool> {
        let (file, mut hasher) = (&self.segment.file, Xxh3::new());
        let mut pacing = JobPacing::new(&file.get_directory().storage);
        for start in (0..file.size_bytes).step_by(OBJECT_PIECE_BYTES as usize) {
            let end = file.size_bytes.min(start + OBJECT_PIECE_BYTES);
            pacing.wait_for_network(end - start);
            match skip_missing(self.archive.read_range(&self.name, start..end))? {
                Some(bytes) if bytes.len() as u64 == end - start => hasher.update(&bytes),
                _ => return Ok(false),
            }
        }
        Ok(hasher.digest128() == file.hash)
    }
}

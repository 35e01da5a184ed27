//! Reads the object of a segment back, which each replica does before it deletes its own copy.

use std::io;

use xxhash_rust::xxh3::Xxh3;

use super::{Archive, OBJECT_PIECE_BYTES, skip_missing};
use crate::{job_pacing::JobPacing, segment::Segment};

/// Checks the object of a segment that is still local. Every method except `new` blocks.
pub(crate) struct ObjectVerifier<'a> {
    archive: &'a dyn Archive,
    segment: &'a Segment,
    name: String,
}

impl<'a> ObjectVerifier<'a> {
    pub fn new(archive: &'a dyn Archive, segment: &'a Segment) -> Self {
        Self { archive, segment, name: segment.get_object_name() }
    }

    /// Uploads are atomic, so one of them is complete if the object exists.
    pub fn is_uploaded(&self) -> io::Result<bool> {
        Ok(self.read_entity_tag()?.is_some())
    }

    /// Returns whether the object equals the segment's file.
    pub fn verify_object(&self) -> io::Result<bool> {
        let Some(tag) = self.read_entity_tag()? else { return Ok(false) };
        if !self.compare_content()? {
            return Ok(false);
        }
        if self.read_entity_tag()? != Some(tag) {
            return Err(io::Error::other("the object was replaced during its read-back"));
        }
        Ok(true)
    }

    /// Returns `None` if the object is missing.
    fn read_entity_tag(&self) -> io::Result<Option<String>> {
        skip_missing(self.archive.read_entity_tag(&self.name))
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

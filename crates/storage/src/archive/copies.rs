//! Copies of inherited objects that a store makes itself, and the evidence that a copy is intact.

use std::io;

use super::{Archive, skip_missing};
use crate::{Storage, StorageError};

/// Where a store finds the objects of an archive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchiveLocation {
    /// Equal for two archives if one store holds both.
    pub store: String,
    /// The bucket and the prefix, or the directory.
    pub path: String,
}

/// What a store has computed from the parts of an object, as it assembled them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartChecksums {
    /// The SHA-256 of the parts' SHA-256 values. Each upload of a log node has one.
    pub sha256: Option<String>,
    /// The MD5 of the parts' MD5 values, unless the object is encrypted with a KMS key.
    pub entity_tag: String,
}

impl PartChecksums {
    /// A source without a SHA-256 can be another program's replacement, so it proves nothing.
    fn proves_copy_of(&self, source: &Self) -> bool {
        source.sha256.is_some()
            && match self.sha256 {
                Some(_) => self.sha256 == source.sha256,
                None => self.entity_tag == source.entity_tag,
            }
    }
}

impl Storage {
    /// Makes the store of `archive` copy the object `name` from the first source that it holds too.
    /// Returns false if it cannot. The copy is unverified. Blocks.
    pub fn copy_within_store(
        &self,
        archive: &dyn Archive,
        (name, size_bytes): (&str, u64),
        request_count: usize,
    ) -> Result<bool, StorageError> {
        let store = archive.get_location().map(|location| location.store);
        for source in self.list_source_archives().filter_map(Archive::get_location) {
            if Some(&source.store) == store.as_ref()
                && (archive.copy_object(&source, name, size_bytes, request_count))
                    .map_err(|error| StorageError::new_unavailable(name, error))?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether the stores' checksums show that the object `name` of `archive` has the content
    /// that a log node uploaded to a source. False does not mean that it is damaged. Blocks.
    pub fn has_matching_checksums(
        &self,
        archive: &dyn Archive,
        (name, size_bytes): (&str, u64),
    ) -> Result<bool, StorageError> {
        let read_checksums = |archive: &dyn Archive| -> io::Result<_> {
            Ok(skip_missing(archive.read_part_checksums(name, size_bytes))?.flatten())
        };
        let copy = read_checksums(archive);
        let copy = copy.map_err(|error| StorageError::new_unavailable(name, error))?;
        // A reread of the copy needs no source, so an outage of one is no error.
        let mut sources =
            self.list_source_archives().filter_map(|source| read_checksums(source).ok()?);
        Ok(copy.is_some_and(|copy| sources.any(|source| copy.proves_copy_of(&source))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_equal_checksum_of_a_log_nodes_upload_proves_a_copy() {
        let build = |(sha256, entity_tag): (Option<&str>, &str)| PartChecksums {
            sha256: sha256.map(Into::into),
            entity_tag: entity_tag.into(),
        };
        for (copy, source, expected) in [
            ((Some("a"), "1"), (Some("a"), "2"), true),
            ((None, "1"), (Some("a"), "1"), true),
            ((None, "1"), (Some("a"), "2"), false),
            ((Some("b"), "1"), (Some("a"), "1"), false),
            ((None, "1"), (None, "1"), false),
        ] {
            assert_eq!(build(copy).proves_copy_of(&build(source)), expected, "{copy:?} {source:?}");
        }
    }
}

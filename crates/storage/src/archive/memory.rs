//! An in-memory archive with fault injection, for tests and the simulator.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    io,
    ops::Range,
    sync::atomic::{AtomicBool, Ordering},
};

use bytes::Bytes;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use super::{Archive, ObjectUpdate};

/// Fails every request while `is_down`, and flips a bit of each upload while `is_corrupting`.
#[derive(Default)]
pub struct MemoryArchive {
    pub objects: Mutex<BTreeMap<String, Bytes>>,
    /// The objects whose content was read.
    pub read_names: Mutex<BTreeSet<String>>,
    /// The number of successful calls of `read_range`.
    pub read_count: Mutex<usize>,
    pub is_down: AtomicBool,
    pub is_corrupting: AtomicBool,
    /// If set, deletions fail after this many have succeeded.
    pub remaining_deletion_count: Mutex<Option<usize>>,
    /// This many of the next calls of `put_object` fail.
    pub failing_upload_count: Mutex<usize>,
    /// If set, these objects seem missing, like those that S3 refuses without `s3:ListBucket`.
    pub refused_names: Mutex<Option<BTreeSet<String>>>,
}

impl MemoryArchive {
    fn get_content(&self, name: &str) -> io::Result<Bytes> {
        self.check_availability()?;
        if self.refused_names.lock().as_ref().is_some_and(|names| names.contains(name)) {
            return Err(io::ErrorKind::NotFound.into());
        }
        Ok(self.objects.lock().get(name).cloned().ok_or(io::ErrorKind::NotFound)?)
    }

    fn check_availability(&self) -> io::Result<()> {
        if self.is_down.load(Ordering::Relaxed) {
            Err(io::ErrorKind::ConnectionRefused.into())
        } else {
            Ok(())
        }
    }
}

impl Archive for MemoryArchive {
    fn put_object(
        &self,
        name: &str,
        pieces: &mut dyn Iterator<Item = io::Result<Bytes>>,
    ) -> io::Result<()> {
        if let count @ 1.. = &mut *self.failing_upload_count.lock() {
            *count -= 1;
            return Err(io::ErrorKind::TimedOut.into());
        }
        self.check_availability()?;
        let mut content = pieces.collect::<io::Result<Vec<_>>>()?.concat();
        if self.is_corrupting.load(Ordering::Relaxed) {
            content[20] ^= 1;
        }
        self.objects.lock().insert(name.to_owned(), content.into());
        Ok(())
    }

    fn create_object(&self, name: &str, content: Bytes) -> io::Result<()> {
        self.check_availability()?;
        match self.objects.lock().entry(name.to_owned()) {
            Entry::Occupied(_) => Err(io::ErrorKind::AlreadyExists.into()),
            Entry::Vacant(entry) => {
                entry.insert(content);
                Ok(())
            }
        }
    }

    fn update_object(&self, name: &str, update: &mut ObjectUpdate<'_>) -> io::Result<()> {
        self.check_availability()?;
        let stored = super::skip_missing(self.get_content(name))?;
        let content = update(stored.clone())?;
        let mut objects = self.objects.lock();
        if objects.get(name) != stored.as_ref() {
            return Err(io::Error::other("another writer has changed the object"));
        }
        objects.insert(name.to_owned(), content);
        Ok(())
    }

    fn read_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let content = self.get_content(name)?;
        self.read_names.lock().insert(name.to_owned());
        *self.read_count.lock() += 1;
        let [start, end] =
            [range.start, range.end].map(|offset| content.len().min(offset as usize));
        Ok(content.slice(start..end))
    }

    fn read_entity_tag(&self, name: &str) -> io::Result<String> {
        Ok(xxh3_128(&self.get_content(name)?).to_string())
    }

    fn delete_object(&self, name: &str) -> io::Result<()> {
        self.check_availability()?;
        if let Some(count) = self.remaining_deletion_count.lock().as_mut() {
            *count = count.checked_sub(1).ok_or(io::ErrorKind::TimedOut)?;
        }
        self.objects.lock().remove(name);
        Ok(())
    }

    fn has_reported_refusal_as_missing(&self) -> bool {
        self.refused_names.lock().is_some()
    }

    fn has_request_latency(&self) -> bool {
        false
    }
}

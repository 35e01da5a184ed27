//! An archive that records every change, and fails requests before or after their effect.

use std::{
    io,
    ops::Range,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tailfold_storage::{Archive, MemoryArchive, ObjectUpdate};

/// An object's name, and its new content unless it was deleted.
pub type ObjectChange = (String, Option<Bytes>);

pub struct RecordingArchive {
    archive: Arc<MemoryArchive>,
    changes: Mutex<Vec<ObjectChange>>,
    failure_probability: f64,
    random: Mutex<Xoshiro256PlusPlus>,
}

impl RecordingArchive {
    pub fn new(archive: Arc<MemoryArchive>, failure_probability: f64, seed: u64) -> Self {
        let random = Xoshiro256PlusPlus::seed_from_u64(seed).into();
        Self { archive, changes: Mutex::default(), failure_probability, random }
    }

    pub fn take_changes(&self) -> Vec<ObjectChange> {
        std::mem::take(&mut self.changes.lock().expect("no holder panics"))
    }

    fn inject_failure(&self) -> io::Result<()> {
        match self.random.lock().expect("no holder panics").random_bool(self.failure_probability) {
            true => Err(io::ErrorKind::TimedOut.into()),
            false => Ok(()),
        }
    }

    fn change_object(&self, name: &str, change: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        self.inject_failure()?;
        change()?;
        let content = self.archive.objects.lock().get(name).cloned();
        self.changes.lock().expect("no holder panics").push((name.to_owned(), content));
        self.inject_failure()
    }
}

impl Archive for RecordingArchive {
    fn put_object(
        &self,
        name: &str,
        pieces: &mut dyn Iterator<Item = io::Result<Bytes>>,
    ) -> io::Result<()> {
        self.change_object(name, || self.archive.put_object(name, pieces))
    }

    fn create_object(&self, name: &str, content: Bytes) -> io::Result<()> {
        self.change_object(name, || self.archive.create_object(name, content))
    }

    fn update_object(&self, name: &str, update: &mut ObjectUpdate<'_>) -> io::Result<()> {
        self.change_object(name, || self.archive.update_object(name, update))
    }

    fn read_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.archive.read_range(name, range)
    }

    fn delete_object(&self, name: &str) -> io::Result<()> {
        self.change_object(name, || self.archive.delete_object(name))
    }
}

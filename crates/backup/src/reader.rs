//! The reads with which one job checks objects: concurrent, within the node's budget for bulk traffic,
//! and limited in number and size.

use std::{ops::Range, sync::Mutex};

use tailfold_protocol::bulk::BULK_CHUNK_BYTES;
use tailfold_storage::{JobPacing, Storage, StorageError, visit_concurrently};
use xxhash_rust::xxh3::Xxh3;

use crate::{
    batch::{BatchHeader, split_batch},
    chain::Chain,
    checkpoint::FileObject,
    object::WHOLE_OBJECT,
};

/// A job holds one piece in memory for each request in flight.
const PIECE_BYTES: u64 = 4 << 20;

/// Lets the threads of one job share its turns in the budget for bulk traffic.
pub(crate) struct SharedPacing<'a>(Mutex<JobPacing<'a>>);

impl<'a> SharedPacing<'a> {
    pub fn new(storage: &'a Storage) -> Self {
        Self(JobPacing::new(storage).into())
    }

    /// An object below one chunk does not wait. Blocks.
    pub fn wait_for_network(&self, size_bytes: u64) {
        if size_bytes >= BULK_CHUNK_BYTES {
            self.0.lock().expect("no holder panics").wait_for_network(size_bytes);
        }
    }
}

/// A number of requests and their size.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReadAmount {
    pub request_count: usize,
    pub size_bytes: u64,
}

impl ReadAmount {
    pub const UNLIMITED: Self = Self { request_count: usize::MAX, size_bytes: u64::MAX };

    pub fn add_request(&mut self, size_bytes: u64) {
        (self.request_count, self.size_bytes) =
            (self.request_count + 1, self.size_bytes + size_bytes);
    }

    fn has_reached(self, limit: Self) -> bool {
        self.request_count >= limit.request_count || self.size_bytes >= limit.size_bytes
    }
}

/// The progress within one object, which can span jobs.
#[derive(Default)]
pub(crate) struct PartialHash {
    /// Of the object. The other fields do not apply to one with another name.
    name: String,
    offset: u64,
    hasher: Box<Xxh3>,
}

/// Every method that returns a `Result` blocks.
pub(crate) struct ObjectReader<'a> {
    pub chain: Chain<'a>,
    /// `None` for a job that is delayed afterward instead.
    pub pacing: Option<&'a SharedPacing<'a>>,
    /// The number of requests in flight.
    pub concurrency: usize,
    /// No read starts once `total` has reached this.
    pub limit: ReadAmount,
    pub total: ReadAmount,
}

impl ObjectReader<'_> {
    pub fn is_exhausted(&self) -> bool {
        self.total.has_reached(self.limit)
    }

    /// Reads `objects` in order until the limit, and passes each one that is complete or damaged to
    /// `finish`. After any other error, `partial` has the progress.
    pub fn check_objects<'a>(
        &mut self,
        objects: impl Iterator<Item = &'a FileObject>,
        partial: &mut PartialHash,
        mut finish: impl FnMut(&FileObject, Result<(), StorageError>) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let (pieces, archive, pacing) =
            (self.list_pieces(objects, partial), self.chain.archive, self.pacing);
        let read_piece = |(object, range): &(&FileObject, Range<u64>)| {
            pacing.inspect(|pacing| pacing.wait_for_network(range.end - range.start));
            archive.fetch_range(&object.name, range.clone())
        };
        let thread_count = archive.limit_concurrency(self.concurrency);
        visit_concurrently(thread_count, &pieces, read_piece, |(object, range), result| {
            if range.start == 0 {
                *partial = PartialHash { name: object.name.clone(), ..PartialHash::default() };
            } else if partial.name != object.name {
                // An earlier piece has shown the damage.
                return Ok(());
            }
            let report_damage = |reason| Err(StorageError::new_damaged(&object.name, reason));
            let result = match result {
                Ok(piece) if piece.len() as u64 == range.end - range.start => {
                    partial.hasher.update(&piece);
                    partial.offset = range.end;
                    match partial.hasher.digest128() == object.hash {
                        _ if range.end < object.size_bytes => None,
                        true => Some(Ok(())),
                        false => Some(report_damage("its checksum differs")),
                    }
                }
                Ok(_) => Some(report_damage("it is truncated")),
                Err(error @ StorageError::DamagedObject { .. }) => Some(Err(error)),
                Err(error) => return Err(error),
            };
            self.total.add_request(range.end - range.start);
            let Some(result) = result else { return Ok(()) };
            partial.name.clear();
            finish(object, result)
        })
    }

    fn list_pieces<'a>(
        &self,
        objects: impl Iterator<Item = &'a FileObject>,
        partial: &PartialHash,
    ) -> Vec<(&'a FileObject, Range<u64>)> {
        let (mut pieces, mut total) = (Vec::new(), self.total);
        for object in objects {
            let is_started = pieces.is_empty() && partial.name == object.name;
            let offset = if is_started { partial.offset } else { 0 };
            for start in (offset..object.size_bytes.max(1)).step_by(PIECE_BYTES as usize) {
                if total.has_reached(self.limit) {
                    return pieces;
                }
                let end = object.size_bytes.min(start + PIECE_BYTES);
                total.add_request(end - start);
                pieces.push((object, start..end));
            }
        }
        pieces
    }

    /// Reads one round of `numbers` at once, and passes the number, the size and the header of each
    /// batch to `visit` in order.
    pub fn check_batches(
        &mut self,
        numbers: impl Iterator<Item = u64>,
        mut visit: impl FnMut(u64, u64, Result<BatchHeader, StorageError>) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let (chain, pacing) = (self.chain, self.pacing);
        let read_batch = |number: &u64| {
            let name = chain.get_batch_name(*number);
            let object = chain.archive.fetch_range(&name, WHOLE_OBJECT);
            let size_bytes = object.as_ref().map_or(0, |object| object.len() as u64);
            pacing.inspect(|pacing| pacing.wait_for_network(size_bytes));
            (size_bytes, object.and_then(|object| Ok(split_batch(&name, object)?.0)))
        };
        let numbers: Vec<_> = numbers.take(self.concurrency).collect();
        let thread_count = chain.archive.limit_concurrency(self.concurrency);
        visit_concurrently(thread_count, &numbers, read_batch, |number, (size_bytes, result)| {
            self.total.add_request(size_bytes);
            visit(*number, size_bytes, result)
        })
    }
}

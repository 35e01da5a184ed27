//! A table of values with stable indexes, of which a checkpoint stores only those that changed.
//!
//! An insertion takes the lowest free index, so a replica that was restored from a checkpoint assigns
//! the same indexes as one that applied every entry.

use std::{cmp::Reverse, collections::BinaryHeap, ops::Index};

use serde::{Serialize, de::DeserializeOwned};
use tailfold_protocol::codec::{DecodeError, decode_value, encode_into};
use tailfold_storage::GroupStore;

pub const MAX_ROW_COUNT: u32 = (1 << 30) - 1;
const ROWS_PER_PAGE: u32 = 1024;

#[derive(Debug)]
pub struct RowTable<T> {
    /// In pages, so that the table grows without copying.
    pages: Vec<Vec<Option<T>>>,
    row_count: u32,
    free_indexes: BinaryHeap<Reverse<u32>>,
    changed_indexes: hashbrown::HashSet<u32>,
}

impl<T> Default for RowTable<T> {
    fn default() -> Self {
        let (pages, row_count, free_indexes, changed_indexes) = Default::default();
        Self { pages, row_count, free_indexes, changed_indexes }
    }
}

impl<T: Serialize + DeserializeOwned> RowTable<T> {
    pub fn insert(&mut self, value: T) -> u32 {
        let index = self.free_indexes.pop().map_or_else(|| self.push_row(None), |index| index.0);
        *self.edit_row(index) = Some(value);
        index
    }

    pub fn get_mut(&mut self, index: u32) -> &mut T {
        self.edit_row(index).as_mut().expect("the row is in use")
    }

    pub fn remove(&mut self, index: u32) -> T {
        self.free_indexes.push(Reverse(index));
        self.edit_row(index).take().expect("the row is in use")
    }

    pub fn count_changes(&self) -> usize {
        self.changed_indexes.len()
    }

    /// Puts each changed row into `store`, at its index plus `first_row`.
    pub fn store_changes(&mut self, store: &mut GroupStore, first_row: u32) {
        if store.is_rewriting_workloads() {
            self.changed_indexes.extend(0..self.row_count);
        }
        let mut indexes = Vec::from_iter(std::mem::take(&mut self.changed_indexes));
        indexes.sort_unstable();
        for index in indexes {
            store.put_auxiliary_row(first_row + index, |buffer| {
                encode_into(self.get_row(index), buffer)
            });
        }
    }

    /// Adds the next row of a checkpoint, and returns its value unless the row is free.
    pub fn load_row(&mut self, index: u32, state: &[u8]) -> Result<Option<&T>, DecodeError> {
        assert_eq!(self.push_row(decode_value(state)?), index, "a checkpoint has every row");
        if self.get_row(index).is_none() {
            self.free_indexes.push(Reverse(index));
        }
        Ok(self.get_row(index).as_ref())
    }

    fn push_row(&mut self, row: Option<T>) -> u32 {
        let index = self.row_count;
        assert!(index < MAX_ROW_COUNT, "the table has {index} rows");
        if index.is_multiple_of(ROWS_PER_PAGE) {
            self.pages.push(Vec::new());
        }
        self.pages[(index / ROWS_PER_PAGE) as usize].push(row);
        self.row_count += 1;
        index
    }

    fn get_row(&self, index: u32) -> &Option<T> {
        &self.pages[(index / ROWS_PER_PAGE) as usize][(index % ROWS_PER_PAGE) as usize]
    }

    fn edit_row(&mut self, index: u32) -> &mut Option<T> {
        self.changed_indexes.insert(index);
        &mut self.pages[(index / ROWS_PER_PAGE) as usize][(index % ROWS_PER_PAGE) as usize]
    }
}

impl<T: Serialize + DeserializeOwned> Index<u32> for RowTable<T> {
    type Output = T;

    fn index(&self, index: u32) -> &T {
        self.get_row(index).as_ref().expect("the row is in use")
    }
}

//! The content of one in-memory file, with an undo log of its unsynced sectors.

use std::{collections::BTreeMap, sync::Arc};

use rand::{RngExt, rngs::Xoshiro256PlusPlus};

/// The unit that a power loss keeps or drops whole.
const SECTOR_SIZE_BYTES: usize = 512;

#[derive(Clone)]
struct UnsyncedSector {
    durable_content: Vec<u8>,
    /// Set by a failed sync. As on Linux, a later sync succeeds without writing the sector.
    is_abandoned: bool,
}

#[derive(Clone, Default)]
pub(super) struct Inode {
    /// What reads return. Shared with disk images until the next write.
    pub content: Arc<Vec<u8>>,
    durable_size_bytes: usize,
    unsynced_sectors: BTreeMap<usize, UnsyncedSector>,
}

impl Inode {
    pub fn write_at(&mut self, buffer: &[u8], offset: usize, is_durable: bool) {
        let end = offset + buffer.len();
        let content = Arc::make_mut(&mut self.content);
        for sector in offset / SECTOR_SIZE_BYTES..end.div_ceil(SECTOR_SIZE_BYTES) {
            if is_durable {
                self.unsynced_sectors.remove(&sector);
                continue;
            }
            let entry = self.unsynced_sectors.entry(sector).or_insert_with(|| {
                let durable_content = content[get_sector_range(sector, content.len())].to_vec();
                UnsyncedSector { durable_content, is_abandoned: false }
            });
            entry.is_abandoned = false;
        }
        if content.len() < end {
            content.resize(end, 0);
        }
        content[offset..end].copy_from_slice(buffer);
        if is_durable {
            self.durable_size_bytes = self.durable_size_bytes.max(end);
        }
    }

    /// Durably drops the last `size_bytes`, unless nothing would remain. Returns whether it did.
    pub fn shrink_content(&mut self, size_bytes: usize) -> bool {
        let remaining_bytes = self.content.len().saturating_sub(size_bytes);
        if remaining_bytes > 0 {
            Arc::make_mut(&mut self.content).truncate(remaining_bytes);
            self.unsynced_sectors.clear();
            self.durable_size_bytes = remaining_bytes;
        }
        remaining_bytes > 0
    }

    pub fn complete_sync(&mut self) {
        self.unsynced_sectors.retain(|_, sector| sector.is_abandoned);
        self.durable_size_bytes = self.content.len();
    }

    pub fn fail_sync(&mut self) {
        self.unsynced_sectors.values_mut().for_each(|sector| sector.is_abandoned = true);
    }

    /// Keeps none, all or a random subset of the unsynced sectors, and of the unsynced growth.
    pub fn lose_power(&mut self, random: &mut Xoshiro256PlusPlus) {
        if self.unsynced_sectors.is_empty() {
            return;
        }
        let keep_probability = [0.0, 0.5, 0.9, 1.0][random.random_range(0..4)];
        let content = Arc::make_mut(&mut self.content);
        for (index, sector) in std::mem::take(&mut self.unsynced_sectors) {
            if sector.is_abandoned || !random.random_bool(keep_probability) {
                let range = get_sector_range(index, content.len());
                let (old, new) = content[range].split_at_mut(sector.durable_content.len());
                old.copy_from_slice(&sector.durable_content);
                new.fill(0);
            }
        }
        if !random.random_bool(keep_probability) {
            let size_bytes = random.random_range(self.durable_size_bytes..=content.len());
            content.truncate(
                (size_bytes - size_bytes % SECTOR_SIZE_BYTES).max(self.durable_size_bytes),
            );
        }
        self.durable_size_bytes = content.len();
    }
}

fn get_sector_range(sector: usize, size_bytes: usize) -> std::ops::Range<usize> {
    (sector * SECTOR_SIZE_BYTES).min(size_bytes)..((sector + 1) * SECTOR_SIZE_BYTES).min(size_bytes)
}

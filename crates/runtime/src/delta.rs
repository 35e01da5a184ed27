//! Tracks what committed calls change, and encodes and applies that as deltas.
//!
//! The undo log names the changed words. A checksum of each page follows the same changes, and a scan
//! compares it with the real memory, which finds a store that the log has missed. A delta carries the
//! sum of these checksums, so that its reader notices a wrong result, and names the inputs that no scan
//! has covered yet.
//!
//! # Invariants
//!
//! - `changed_words` has every word that a transaction from the offset `start` on has changed.
//! - Each of `page_checksums` is that of its page, unless a store was missed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    InputOffset,
    codec::{decode_sequence, decode_stored, encode_into, encode_stored},
    delta::MAX_DELTA_BYTES,
};

use crate::{
    PAGE_BYTES, PendingTimers, RuntimeError, WASM_PAGE_BYTES, instance::Instance,
    migration::compute_max_memory_bytes, region::ZERO_PAGE, timers::TimerChanges, undo::UndoLog,
    unverified::OffsetRanges,
};

const WORD_BYTES: usize = 8;
const WORDS_PER_PAGE: usize = PAGE_BYTES / WORD_BYTES;
/// The largest distance and length that precede a run of words.
const RUN_HEADER_BYTES: usize = 7;
/// The largest encoding of a changed timer.
const TIMER_BYTES: usize = 48;
/// A page with its initial content is mostly shared, and therefore in the processor's caches.
const UNCHANGED_PAGE_COST_BYTES: usize = PAGE_BYTES / 4;

/// One bit for each word of a page.
type WordMask = [u64; WORDS_PER_PAGE / 64];

/// The `changes` of a delta. This is a stored format.
#[derive(Serialize, Deserialize)]
struct Changes<'a> {
    wasm_page_count: u32,
    /// Present once the writer has scanned every page.
    evidence: Option<Evidence>,
    /// `None` stands for the initial values.
    globals: Option<Vec<u128>>,
    timers: TimerChanges,
    /// Concatenated [`Run`] encodings.
    #[serde(with = "serde_bytes")]
    runs: &'a [u8],
}

/// What the writer of a delta knows about the memory at its end.
#[derive(Serialize, Deserialize)]
struct Evidence {
    /// The low bytes of the sum of all page checksums.
    checksum: [u8; 4],
    /// The inputs whose stores that sum can lack, as [`OffsetRanges::to_distances`] returns them.
    unverified: Vec<[u64; 2]>,
}

/// Consecutive words of one page.
#[derive(Serialize, Deserialize)]
struct Run<'a> {
    /// The number of words between the previous run and this one.
    distance: u32,
    #[serde(with = "serde_bytes")]
    content: &'a [u8],
}

impl<'a> Changes<'a> {
    fn decode(encoded: &'a [u8]) -> Result<Self, RuntimeError> {
        decode_stored(encoded).map_err(|error| RuntimeError::InvalidDelta(error.to_string()))
    }

    /// Returns each run's first word index and its content.
    fn list_runs(&self) -> impl Iterator<Item = Result<(usize, &'a [u8]), RuntimeError>> {
        let (mut end, memory_bytes) = (0, self.wasm_page_count as usize * WASM_PAGE_BYTES);
        decode_sequence(self.runs).map(move |run| {
            let Run { distance, content } =
                run.map_err(|error| RuntimeError::InvalidDelta(error.to_string()))?;
            let (start, size_bytes) = (end + distance as usize, content.len());
            end = start + size_bytes / WORD_BYTES;
            let is_valid = size_bytes.is_multiple_of(WORD_BYTES)
                && start < end
                && start / WORDS_PER_PAGE == (end - 1) / WORDS_PER_PAGE
                && end * WORD_BYTES <= memory_bytes;
            is_valid.then_some((start, content)).ok_or_else(|| {
                RuntimeError::InvalidDelta(format!("word_index={start}, size_bytes={size_bytes}"))
            })
        })
    }
}

fn list_words(bytes: &[u8]) -> impl Iterator<Item = u64> {
    bytes.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word))
}

/// Sums a hash of each word's index and of its XOR with the initial memory, from `first_index` on. A
/// word with its initial value adds 0.
fn sum_differences(first_index: usize, differences: impl Iterator<Item = u64>) -> u64 {
    let hash_word = |(index, difference): (u64, u64)| {
        let multiplier = (2 * index + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let product = u128::from(difference) * u128::from(multiplier);
        product as u64 ^ (product >> 64) as u64
    };
    (first_index as u64..).zip(differences).map(hash_word).fold(0, u64::wrapping_add)
}

/// Returns the checksum of `content`, which starts at the word `first_index` of the page `initial`.
fn compute_checksum(first_index: usize, content: &[u8], initial: &[u8]) -> u64 {
    let initial = &initial[first_index % WORDS_PER_PAGE * WORD_BYTES..];
    let pairs = list_words(content).zip(list_words(initial));
    sum_differences(first_index, pairs.map(|(word, initial)| word ^ initial))
}

/// Returns `None` for a page with its initial content, whose checksum is 0.
fn scan_page(instance: &Instance, page: usize) -> Option<u64> {
    let initial = instance.get_program().get_initial_memory().get_page(page);
    Some(compute_checksum(page * WORDS_PER_PAGE, &instance.read_changed_page(page)?, initial))
}

/// The checksums of a memory's first pages, and their sum.
#[derive(Default)]
pub(crate) struct PageChecksums {
    by_page: Vec<u64>,
    sum: u64,
}

impl PageChecksums {
    /// Returns the checksums of `memory_bytes` with the initial content.
    pub fn new(memory_bytes: usize) -> Self {
        Self { by_page: vec![0; memory_bytes / PAGE_BYTES], sum: 0 }
    }

    /// Records `page`, which had its initial content, by its XOR with that.
    pub fn record_page(&mut self, page: usize, difference: &[u8]) {
        self.replace_part(page, 0, sum_differences(page * WORDS_PER_PAGE, list_words(difference)));
    }

    fn replace_part(&mut self, page: usize, old: u64, new: u64) {
        if let Some(checksum) = self.by_page.get_mut(page) {
            *checksum = checksum.wrapping_add(new.wrapping_sub(old));
            self.sum = self.sum.wrapping_add(new.wrapping_sub(old));
        }
    }

    /// Computes the checksums that are unknown, and returns the sum of all.
    pub fn scan_remainder(&mut self, instance: &Instance) -> u64 {
        for page in self.by_page.len()..instance.get_memory_bytes() / PAGE_BYTES {
            self.push_checksum(scan_page(instance, page).unwrap_or(0));
        }
        self.sum
    }

    fn push_checksum(&mut self, checksum: u64) {
        self.by_page.push(checksum);
        self.sum = self.sum.wrapping_add(checksum);
    }

    fn record_growth(&mut self, old_bytes: usize, new_bytes: usize) {
        if self.by_page.len() == old_bytes / PAGE_BYTES {
            self.by_page.resize(new_bytes / PAGE_BYTES, 0);
        }
    }

    fn find_total(&self, memory_bytes: usize) -> Option<[u8; 4]> {
        (self.by_page.len() == memory_bytes / PAGE_BYTES).then(|| (self.sum as u32).to_le_bytes())
    }
}

pub(crate) struct ChangeTracker {
    start: InputOffset,
    /// By page index.
    changed_words: BTreeMap<u32, WordMask>,
    word_count: usize,
    run_count: usize,
    page_checksums: PageChecksums,
    next_scanned_page: usize,
    /// The offset at which the current pass of the scan began.
    pass_start: InputOffset,
    /// The checksums show every store that this instance folded before this offset.
    scanned_through: InputOffset,
}

impl ChangeTracker {
    pub fn new(start: InputOffset, page_checksums: PageChecksums) -> Self {
        let (changed_words, word_count, run_count, next_scanned_page) = Default::default();
        Self {
            start,
            changed_words,
            word_count,
            run_count,
            page_checksums,
            next_scanned_page,
            pass_start: start,
            scanned_through: start,
        }
    }

    pub fn get_start(&self) -> InputOffset {
        self.start
    }

    /// Bounds the size of the words and the timers in the next delta.
    pub fn estimate_size_bytes(&self, timers: &PendingTimers) -> usize {
        self.word_count * WORD_BYTES
            + self.run_count * RUN_HEADER_BYTES
            + timers.count_changes() * TIMER_BYTES
    }

    fn mark_words(&mut self, page: usize, added: WordMask) {
        let count_runs = |mask: u64| (mask & !(mask << 1)).count_ones() as usize;
        let masks = self.changed_words.entry(page as u32).or_default();
        for (mask, added) in masks.iter_mut().zip(added) {
            self.word_count += (added & !*mask).count_ones() as usize;
            self.run_count = self.run_count + count_runs(*mask | added) - count_runs(*mask);
            *mask |= added;
        }
    }

    /// Records the committed call of `undo_log`, which is flushed. Returns false if no delta can
    /// hold the changes, and the tracker must then be dropped.
    pub fn record_call(&mut self, instance: &Instance, undo_log: &UndoLog) -> bool {
        let (old_bytes, new_bytes) =
            (undo_log.get_original_memory_bytes(), instance.get_memory_bytes());
        self.page_checksums.record_growth(old_bytes, new_bytes);
        let added_pages = old_bytes / PAGE_BYTES..new_bytes / PAGE_BYTES;
        let added_images = added_pages.map(|page| (page, &ZERO_PAGE[..]));
        undo_log.list_images().chain(added_images).all(|(page, image)| {
            let initial = instance.get_program().get_initial_memory().get_page(page);
            let content = instance.read_changed_page(page);
            self.record_page(page, (image, content.as_deref().unwrap_or(initial)), initial);
            self.word_count * WORD_BYTES <= MAX_DELTA_BYTES
        })
    }

    fn record_page(&mut self, page: usize, (old, new): (&[u8], &[u8]), initial: &[u8]) {
        const LINE_WORDS: usize = 8;
        const LINE_BYTES: usize = LINE_WORDS * WORD_BYTES;
        let mut changed = WordMask::default();
        let lines = old.as_chunks::<LINE_BYTES>().0.iter().zip(new.as_chunks::<LINE_BYTES>().0);
        for (line, (old, new)) in lines.enumerate().filter(|(_, (old, new))| old != new) {
            let first_word = line * LINE_WORDS;
            for (word, (old, new)) in (first_word..).zip(list_words(old).zip(list_words(new))) {
                changed[word / 64] |= u64::from(old != new) << (word % 64);
            }
            let [old, new] = [old, new]
                .map(|line| compute_checksum(page * WORDS_PER_PAGE + first_word, line, initial));
            self.page_checksums.replace_part(page, old, new);
        }
        if changed != WordMask::default() {
            self.mark_words(page, changed);
        }
    }

    /// Compares about `budget_bytes` of the memory with their checksums, from where the last call
    /// stopped. The first pass computes those that are unknown, and leaves the comparison to the readers of
    /// later deltas. The inputs below `offset` are folded.
    pub fn verify_pages(
        &mut self,
        instance: &Instance,
        offset: InputOffset,
        mut budget_bytes: usize,
    ) -> Result<(), RuntimeError> {
        let page_count = instance.get_memory_bytes() / PAGE_BYTES;
        for _ in 0..page_count {
            if budget_bytes == 0 {
                return Ok(());
            }
            let page = self.next_scanned_page;
            let checksum = scan_page(instance, page);
            let cost_bytes = checksum.map_or(UNCHANGED_PAGE_COST_BYTES, |_| PAGE_BYTES);
            budget_bytes = budget_bytes.saturating_sub(cost_bytes);
            let actual = checksum.unwrap_or(0);
            match self.page_checksums.by_page.get(page) {
                Some(&expected) if expected != actual => {
                    return Err(RuntimeError::InvalidDelta(format!(
                        "a store is missing: page={page}, expected_checksum={expected:x}, actual_checksum={actual:x}"
                    )));
                }
                Some(_) => {}
                None => self.page_checksums.push_checksum(actual),
            }
            if page == 0 {
                self.pass_start = offset;
            }
            self.next_scanned_page = (page + 1) % page_count;
            if self.next_scanned_page == 0 {
                self.scanned_through = self.scanned_through.max(self.pass_start);
            }
        }
        self.scanned_through = self.scanned_through.max(offset);
        Ok(())
    }

    fn restart_at(&mut self, start: InputOffset) {
        (self.start, self.word_count, self.run_count) = (start, 0, 0);
        self.changed_words.clear();
    }

    /// Encodes the changes, and starts the next delta at `end`. `unverified` are the ranges that the
    /// instance has inherited from applied deltas.
    pub fn take_changes(
        &mut self,
        instance: &Instance,
        timers: &mut PendingTimers,
        end: InputOffset,
        mut unverified: OffsetRanges,
    ) -> Vec<u8> {
        let (program, memory_bytes) = (instance.get_program(), instance.get_memory_bytes());
        let (mut runs, mut previous_end) =
            (Vec::with_capacity(self.estimate_size_bytes(timers)), 0);
        for (&page, masks) in &self.changed_words {
            let (page, changed) = (page as usize, instance.read_changed_page(page as usize));
            let content = changed.as_deref().unwrap_or(program.get_initial_memory().get_page(page));
            for (first_word, mut mask) in (0..).step_by(64).zip(*masks) {
                while mask != 0 {
                    let skipped_count = mask.trailing_zeros();
                    let word_count = (mask >> skipped_count).trailing_ones();
                    mask &= u64::MAX.checked_shl(skipped_count + word_count).unwrap_or(0);
                    let word = first_word + skipped_count as usize;
                    let start = (page * WORDS_PER_PAGE + word) as u32;
                    let content = &content[word * WORD_BYTES..][..word_count as usize * WORD_BYTES];
                    encode_into(&Run { distance: start - previous_end, content }, &mut runs);
                    previous_end = start + word_count;
                }
            }
        }
        self.restart_at(end);
        let globals = instance.get_globals();
        unverified.push_range(self.scanned_through..end);
        let evidence = (self.page_checksums.find_total(memory_bytes))
            .map(|checksum| Evidence { checksum, unverified: unverified.to_distances(end) });
        encode_stored(&Changes {
            wasm_page_count: (memory_bytes / WASM_PAGE_BYTES) as u32,
            evidence,
            globals: (globals != program.get_initial_globals()).then(|| globals.to_vec()),
            timers: timers.take_changes(),
            runs: &runs,
        })
    }

    /// Makes the next delta cover an earlier one of this instance too, which starts at `start`.
    pub fn repeat_changes(
        &mut self,
        timers: &mut PendingTimers,
        start: InputOffset,
        encoded: &[u8],
    ) {
        let changes = Changes::decode(encoded).expect("this instance encoded the delta");
        for run in changes.list_runs() {
            let (first_index, content) = run.expect("this instance encoded the run");
            let mut mask = WordMask::default();
            for word in (first_index % WORDS_PER_PAGE..).take(content.len() / WORD_BYTES) {
                mask[word / 64] |= 1 << (word % 64);
            }
            self.mark_words(first_index / WORDS_PER_PAGE, mask);
        }
        timers.repeat_changes(&changes.timers);
        self.start = self.start.min(start);
    }

    /// Applies a delta that ends at `end`. Returns the checksum of the memory, and the writer's unverified
    /// ranges if the memory equals the writer's. After an error the instance must be discarded.
    pub fn apply_changes(
        &mut self,
        (instance, timers): (&mut Instance, &mut PendingTimers),
        encoded: &[u8],
        end: InputOffset,
    ) -> Result<(u64, Option<OffsetRanges>), RuntimeError> {
        let (changes, program) = (Changes::decode(encoded)?, instance.get_program().clone());
        self.page_checksums.scan_remainder(instance);
        let (old_bytes, memory_bytes) =
            (instance.get_memory_bytes(), changes.wasm_page_count as usize * WASM_PAGE_BYTES);
        let max_bytes = compute_max_memory_bytes(&program.get_deployment().limits);
        if memory_bytes < old_bytes || (memory_bytes > old_bytes && memory_bytes as u64 > max_bytes)
        {
            let message = format!("memory_bytes={memory_bytes}, previous_memory_bytes={old_bytes}");
            return Err(RuntimeError::InvalidDelta(message));
        } else if memory_bytes > old_bytes {
            instance.grow_memory(memory_bytes)?;
            self.page_checksums.record_growth(old_bytes, memory_bytes);
        }
        for run in changes.list_runs() {
            let (first_index, content) = run?;
            let index = first_index / WORDS_PER_PAGE;
            let initial = program.get_initial_memory().get_page(index);
            instance.edit_page(index, |page| {
                let target =
                    &mut page[first_index % WORDS_PER_PAGE * WORD_BYTES..][..content.len()];
                let [old, new] =
                    [&*target, content].map(|words| compute_checksum(first_index, words, initial));
                self.page_checksums.replace_part(index, old, new);
                target.copy_from_slice(content);
            })?;
        }
        instance
            .set_globals(changes.globals.as_deref().unwrap_or(program.get_initial_globals()))?;
        timers.apply_changes(changes.timers);
        self.restart_at(end);
        (self.next_scanned_page, self.scanned_through) = (0, end);
        let sum = self.page_checksums.sum;
        let Some(Evidence { checksum: expected, unverified }) = changes.evidence else {
            return Ok((sum, None));
        };
        let actual = (sum as u32).to_le_bytes();
        match OffsetRanges::from_distances(&unverified, end) {
            Some(ranges) if actual == expected => Ok((sum, Some(ranges))),
            _ => Err(RuntimeError::InvalidDelta(format!(
                "end={end}, expected_checksum={expected:02x?}, actual_checksum={actual:02x?}, \
                 unverified={unverified:?}"
            ))),
        }
    }
}

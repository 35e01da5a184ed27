//! Combines neighboring blocks into runs, each of which is read with one request.

use crate::file::BlockHandle;

/// Reading this many unneeded bytes costs less than another request, to a disk or an object store.
pub(super) const MAX_GAP_BYTES: u64 = 128 << 10;
/// Only a run of one block is larger. Its transfer takes about as long as a request's latency.
pub(super) const MAX_RUN_BYTES: u64 = 2 << 20;

/// Returns the number of leading `handles` that form one run.
pub(super) fn count_run_blocks<'a>(handles: impl IntoIterator<Item = &'a BlockHandle>) -> usize {
    let mut handles = handles.into_iter();
    let Some(first) = handles.next() else { return 0 };
    let mut end = first.get_end();
    let is_in_run = |next: &&BlockHandle| {
        let gap_bytes = next.offset.checked_sub(std::mem::replace(&mut end, next.get_end()));
        gap_bytes.is_some_and(|bytes| bytes <= MAX_GAP_BYTES) && end - first.offset <= MAX_RUN_BYTES
    };
    1 + handles.take_while(is_in_run).count()
}

/// Splits `handles`, which should be in file order.
pub(super) fn split_runs(mut handles: &[BlockHandle]) -> impl Iterator<Item = &[BlockHandle]> {
    std::iter::from_fn(move || {
        handles.split_off(..count_run_blocks(handles)).filter(|run| !run.is_empty())
    })
}

/// Returns the range of the file that holds `run`.
pub(super) fn get_run_range(run: &[BlockHandle]) -> std::ops::Range<u64> {
    run[0].offset..run[run.len() - 1].get_end()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ends_a_run_at_a_large_gap_at_the_size_limit_and_at_a_backward_step() {
        let [gap, run] = [MAX_GAP_BYTES, MAX_RUN_BYTES];
        let handles = [
            (0, 10),
            (10 + gap, 10),
            (21 + 2 * gap, run - 1),
            (20 + 2 * gap + run, 1),
            (21 + 2 * gap + run, 2 * run),
            (5, 1),
        ]
        .map(|(offset, size)| BlockHandle {
            offset,
            stored_bytes: size as u32,
            ..Default::default()
        });
        assert_eq!(Vec::from_iter(split_runs(&handles).map(<[_]>::len)), [2, 2, 1, 1]);
    }
}

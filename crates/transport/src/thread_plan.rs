//! Decides which event loops of a group share a thread.
//!
//! A thread that wakes for one small frame spends most of its time on the wake-up and on cold caches, so
//! loops share one while it has time for them. The first split separates the loops that lead from those that
//! only follow: a follower's entries can wait for their turn, but a leader's outputs cannot.
//! journal/data-path.md has the measurements.

/// The loops of a busier thread would wait noticeably for each other.
const MAX_BUSY_PERCENT: u64 = 80;
/// Threads split after this many consecutive busy samples. One can be a pause of the machine.
const SPLIT_SAMPLE_COUNT: u32 = 2;
/// Merged loops need about a quarter less time than the sum of their separate threads.
const MAX_MERGED_BUSY_PERCENT: u64 = 95;
/// Threads merge after this many consecutive samples in which fewer would have sufficed.
const MERGE_SAMPLE_COUNT: u32 = 10;
/// Each change pauses all loops, so a split within this many samples of a merge doubles the wait for
/// the next merge, up to this count.
const MAX_MERGE_SAMPLE_COUNT: u32 = 320;

#[derive(Clone, Copy, Default)]
pub(crate) struct LoopSample {
    pub(crate) is_leading: bool,
    pub(crate) busy_percent: u64,
}

/// In the order of their thread counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Layout {
    OneThread,
    ThreadForAllLeaders,
    ThreadForEachLeader,
    ThreadForEachLoop,
}

impl Layout {
    const ALL: [Self; 4] = [
        Self::OneThread,
        Self::ThreadForAllLeaders,
        Self::ThreadForEachLeader,
        Self::ThreadForEachLoop,
    ];

    /// Returns the indexes in `samples` of each thread's loops.
    fn list_threads(self, samples: &[LoopSample]) -> Vec<Vec<usize>> {
        let (leaders, followers): (Vec<_>, Vec<_>) =
            (0..samples.len()).partition(|index| samples[*index].is_leading);
        let mut threads = match self {
            Self::OneThread => vec![Vec::from_iter(0..samples.len())],
            Self::ThreadForAllLeaders => vec![leaders, followers],
            Self::ThreadForEachLeader => {
                leaders.into_iter().map(|index| vec![index]).chain([followers]).collect()
            }
            Self::ThreadForEachLoop => (0..samples.len()).map(|index| vec![index]).collect(),
        };
        threads.retain(|loops| !loops.is_empty());
        threads.sort_unstable();
        threads
    }

    /// Returns the load of the busiest thread that has several loops.
    fn compute_shared_busy_percent(self, samples: &[LoopSample]) -> u64 {
        let shared = self.list_threads(samples).into_iter().filter(|loops| loops.len() > 1);
        let sums = shared.map(|loops| loops.iter().map(|index| samples[*index].busy_percent).sum());
        sums.max().unwrap_or(0)
    }
}

pub(crate) struct ThreadPlanner {
    layout: Layout,
    min_layout: Layout,
    core_count: usize,
    busy_sample_count: u32,
    mergeable_sample_count: u32,
    /// Counts down from the last merge.
    probation_sample_count: u32,
    failed_merge_count: u32,
}

impl ThreadPlanner {
    /// With `is_low_latency`, each leading loop has its own thread at any load.
    pub(crate) fn new(core_count: usize, is_low_latency: bool) -> Self {
        let min_layout =
            if is_low_latency { Layout::ThreadForEachLeader } else { Layout::OneThread };
        Self {
            layout: min_layout,
            min_layout,
            core_count,
            busy_sample_count: 0,
            mergeable_sample_count: 0,
            probation_sample_count: 0,
            failed_merge_count: 0,
        }
    }

    /// Records one sample of each loop. Returns the indexes of each thread's loops, for at most
    /// `core_count` threads.
    pub(crate) fn plan_threads(&mut self, samples: &[LoopSample]) -> Vec<Vec<usize>> {
        self.update_layout(samples);
        let mut threads = self.layout.list_threads(samples);
        let excess_threads = threads.split_off(threads.len().min(self.core_count));
        for (index, loops) in excess_threads.into_iter().enumerate() {
            threads[index % self.core_count].extend(loops);
        }
        threads
    }

    fn update_layout(&mut self, samples: &[LoopSample]) {
        let find_layout = |first: Layout, max_busy_percent: u64| {
            let mut layouts = Layout::ALL.into_iter().filter(|layout| *layout >= first);
            layouts
                .find(|layout| layout.compute_shared_busy_percent(samples) <= max_busy_percent)
                .expect("the last layout shares no thread")
        };
        let split_layout = find_layout(self.layout, MAX_BUSY_PERCENT);
        let merged_layout = find_layout(self.min_layout, MAX_MERGED_BUSY_PERCENT);
        let is_busy = split_layout > self.layout;
        let can_merge = merged_layout < self.layout && !is_busy;
        self.busy_sample_count = if is_busy { self.busy_sample_count + 1 } else { 0 };
        self.mergeable_sample_count = if can_merge { self.mergeable_sample_count + 1 } else { 0 };
        if self.probation_sample_count == 1 {
            self.failed_merge_count = 0;
        }
        self.probation_sample_count = self.probation_sample_count.saturating_sub(1);
        let merge_sample_count = MERGE_SAMPLE_COUNT << self.failed_merge_count;
        if self.busy_sample_count >= SPLIT_SAMPLE_COUNT {
            (self.layout, self.busy_sample_count) = (split_layout, 0);
            let has_merge_failed = std::mem::take(&mut self.probation_sample_count) > 0;
            self.failed_merge_count +=
                u32::from(has_merge_failed && merge_sample_count < MAX_MERGE_SAMPLE_COUNT);
        } else if self.mergeable_sample_count >= merge_sample_count {
            self.probation_sample_count = MAX_MERGE_SAMPLE_COUNT;
            (self.layout, self.mergeable_sample_count) = (merged_layout, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Loops 1 and 4 of six lead. Returns the threads after `sample_count` samples, as in `"0235 14"`.
    fn plan_threads(
        planner: &mut ThreadPlanner,
        [leader_percent, follower_percent]: [u64; 2],
        sample_count: u32,
    ) -> String {
        let samples = [false, true, false, false, true, false].map(|is_leading| LoopSample {
            is_leading,
            busy_percent: if is_leading { leader_percent } else { follower_percent },
        });
        let plans = Vec::from_iter((0..sample_count).map(|_| planner.plan_threads(&samples)));
        let format_thread =
            |loops: &Vec<usize>| String::from_iter(loops.iter().map(usize::to_string));
        Vec::from_iter(plans.last().unwrap().iter().map(format_thread)).join(" ")
    }

    #[test]
    fn separates_leaders_first_and_merges_after_lasting_low_load() {
        let planner = &mut ThreadPlanner::new(8, false);
        for (busy_percents, sample_count, expected) in [
            ([25, 10], 1, "012345"),
            ([15, 5], 100, "012345"),
            ([25, 10], SPLIT_SAMPLE_COUNT, "0235 14"),
            ([35, 15], 100, "0235 14"),
            ([45, 15], SPLIT_SAMPLE_COUNT, "0235 1 4"),
            ([100, 15], 100, "0235 1 4"),
            ([90, 25], SPLIT_SAMPLE_COUNT, "0 1 2 3 4 5"),
            ([10, 5], MERGE_SAMPLE_COUNT - 1, "0 1 2 3 4 5"),
            ([10, 5], 1, "012345"),
            ([25, 10], SPLIT_SAMPLE_COUNT, "0235 14"),
            ([10, 5], 2 * MERGE_SAMPLE_COUNT - 1, "0235 14"),
            ([10, 5], 1, "012345"),
        ] {
            let actual = plan_threads(planner, busy_percents, sample_count);
            assert_eq!(actual, expected, "busy_percents={busy_percents:?}");
        }
    }

    #[test]
    fn low_latency_keeps_a_thread_for_each_idle_leader() {
        assert_eq!(plan_threads(&mut ThreadPlanner::new(8, true), [0, 0], 100), "0235 1 4");
    }

    #[test]
    fn starts_no_more_threads_than_there_are_cores() {
        assert_eq!(plan_threads(&mut ThreadPlanner::new(2, false), [90, 90], 100), "024 135");
    }
}

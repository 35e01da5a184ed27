//! Decides which of an agent's states with deltas get a standby because of their total size.
//!
//! A standby costs in proportion to a workload's inputs and saves in proportion to its state, so the
//! largest states get one first.

/// What the successors of one agent read after its loss. With a zone of 100 agents, six log nodes send
/// that in about a second.
const MAX_UNCOVERED_BYTES: usize = 24 << 20;
/// A smaller state takes no longer to restore than a few commits take.
const MIN_STANDBY_BYTES: usize = 512 << 10;

/// The total size of the states in each power of two.
pub struct OwnedStates([usize; usize::BITS as usize]);

impl Default for OwnedStates {
    fn default() -> Self {
        Self([0; _])
    }
}

fn to_class(size_bytes: usize) -> usize {
    size_bytes.max(1).ilog2() as usize
}

impl OwnedStates {
    pub fn replace_state(&mut self, old_bytes: usize, new_bytes: usize) {
        self.0[to_class(old_bytes)] -= old_bytes;
        self.0[to_class(new_bytes)] += new_bytes;
    }

    /// An agent holds about as many standbys as it requests. Its states and those fill at most half of
    /// `budget_bytes`, which leaves room for the states of a lost zone.
    pub fn needs_standby(&self, size_bytes: usize, budget_bytes: usize) -> bool {
        let (class, total_bytes) = (to_class(size_bytes), self.0.iter().sum::<usize>());
        size_bytes >= MIN_STANDBY_BYTES
            && self.0[..=class].iter().sum::<usize>() > MAX_UNCOVERED_BYTES
            && total_bytes + self.0[class..].iter().sum::<usize>() <= budget_bytes / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_states_get_standbys_as_memory_allows() {
        let (mut states, sizes) = (OwnedStates::default(), [100 << 10, 1 << 20, 2 << 20, 8 << 20]);
        for size_bytes in sizes {
            (0..10).for_each(|_| states.replace_state(0, size_bytes));
        }
        let list_decisions =
            |budget_mib: usize| sizes.map(|size| states.needs_standby(size, budget_mib << 20));
        assert_eq!(list_decisions(4096), [false, false, true, true]);
        assert_eq!(list_decisions(400), [false, false, false, true]);
        assert_eq!(list_decisions(300), [false; 4]);
    }
}

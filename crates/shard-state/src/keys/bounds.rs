//! Upper bounds of a workload's idempotency keys, which spare time-ordered ids their lookup.
//!
//! Keys are ordered by length and then by bytes, so that decimal counters increase too.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tailfold_protocol::Timestamp;

/// A key that is out of order by less than this is looked up only among the recent ones.
const BOUND_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeyBounds {
    greatest: ByteBuf,
    /// Each is the greatest key that is stamped before its time. The latest is first.
    earlier: [(ByteBuf, Timestamp); 2],
}

fn is_greater(key: &[u8], bound: &[u8]) -> bool {
    (key.len(), key) > (bound.len(), bound)
}

impl KeyBounds {
    #[inline]
    pub fn record_key(&mut self, key: &[u8], time: Timestamp) {
        if time.duration_since(self.earlier[0].1) >= BOUND_INTERVAL {
            self.earlier[1] = (self.greatest.clone(), time);
            self.earlier.reverse();
        }
        if is_greater(key, &self.greatest) {
            key.clone_into(&mut self.greatest);
        }
    }

    /// Replaces each key with the greatest one of its length, which is a bound too.
    pub(crate) fn erase_keys(&mut self) {
        let earlier = self.earlier.iter_mut().map(|(bound, _)| bound);
        earlier.chain([&mut self.greatest]).for_each(|bound| bound.fill(u8::MAX));
    }

    /// Returns the earliest time at which `key` can have been recorded, or `None` if it never was.
    #[inline]
    pub fn find_earliest_use(&self, key: &[u8]) -> Option<Timestamp> {
        (!is_greater(key, &self.greatest)).then(|| {
            let exceeded = self.earlier.iter().find(|(bound, _)| is_greater(key, bound));
            exceeded.map(|(_, time)| *time).unwrap_or_default()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounds_the_first_use_of_each_key() {
        let mut bounds = KeyBounds::default();
        let get_time = |second: i64| Timestamp(second * 1_000_000);
        for second in 1..=105 {
            let key = (second * 2).to_string();
            assert_eq!(bounds.find_earliest_use(key.as_bytes()), None);
            bounds.record_key(key.as_bytes(), get_time(second));
            for used_second in 1..=second {
                let earliest = bounds.find_earliest_use((used_second * 2).to_string().as_bytes());
                assert!(earliest.unwrap() <= get_time(used_second));
            }
        }
        assert_eq!(bounds.find_earliest_use(b"209"), Some(get_time(100)));
        assert_eq!(bounds.find_earliest_use(b"189"), Some(get_time(90)));
        assert_eq!(bounds.find_earliest_use(b"99"), Some(get_time(0)));
    }
}

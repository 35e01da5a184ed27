//! The digest by which a shard checks which inputs a step consumed.

use std::{iter::Sum, ops::Add};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::records::InputRecord;

/// The wrapping sum of one XXH3-64 hash for each input, which covers its offset, its timestamp, its
/// data and its cause. This is a stored format.
///
/// A sum does not depend on where steps end, so a shard hashes each input once, on arrival. The
/// digest detects faults, not forgery: agents are trusted, and no producer chooses a timestamp.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputDigest(#[serde(with = "postcard::fixint::le")] u64);

impl InputDigest {
    #[inline]
    pub fn from_input(input: &InputRecord<'_>) -> Self {
        let header = u128::from(input.offset.0) << 64 | u128::from(input.timestamp.0 as u64);
        let hash = xxh3_64_with_seed(input.data, xxh3_64(&header.to_le_bytes()));
        Self(if input.cause.0.is_empty() { hash } else { xxh3_64_with_seed(input.cause.0, hash) })
    }
}

impl Add for InputDigest {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0))
    }
}

impl Sum for InputDigest {
    #[inline]
    fn sum<I: Iterator<Item = Self>>(digests: I) -> Self {
        digests.fold(Self::default(), Add::add)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{InputOffset, Timestamp};

    fn compute_digest(inputs: &[(u64, u32, &str)]) -> InputDigest {
        let inputs = inputs.iter().map(|&(offset, time, data)| InputRecord {
            offset: InputOffset(offset),
            timestamp: Timestamp(time.into()),
            data: data.as_bytes(),
            cause: Default::default(),
        });
        inputs.map(|input| InputDigest::from_input(&input)).sum()
    }

    #[test]
    fn covers_offsets_timestamps_data_and_order() {
        let digest = compute_digest(&[(1, 5, "a"), (2, 5, "b")]);
        assert_eq!(digest, InputDigest(9_571_747_196_038_272_336), "stored steps hold this digest");
        assert_ne!(digest, compute_digest(&[(1, 5, "a"), (3, 5, "b")]));
        assert_ne!(digest, compute_digest(&[(1, 5, "a"), (2, 6, "b")]));
        assert_ne!(digest, compute_digest(&[(1, 5, "a"), (2, 5, "c")]));
        assert_ne!(digest, compute_digest(&[(1, 5, "b"), (2, 5, "a")]));
    }
}

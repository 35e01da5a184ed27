//! What a backtest replays.

use std::{
    collections::{BTreeMap, BTreeSet},
    str::FromStr,
};

use tailfold_protocol::{Digest, Error, Timestamp, deployment::GuestLimits, release::Canary};
use tailfold_table::Table;

use crate::{Period, StatePoint};

/// Selects the inputs of [`crate::Auditor::start_backtest`], and the candidate's limits.
#[derive(Clone)]
pub struct BacktestOptions {
    /// An offset as a bound needs `keys`.
    pub period: Period,
    pub limits: GuestLimits,
    /// `None` keeps the latest deployment's.
    pub send_to: Option<BTreeSet<String>>,
    /// If empty, all workloads. The other selections apply to these keys too.
    pub keys: BTreeSet<String>,
    pub key_prefix: String,
    pub partition: Option<Partition>,
    pub sample: Option<Sample>,
    /// The argument of the guest's `query` for the final states.
    pub query_argument: Vec<u8>,
    /// The candidate reads these instead of the history's tables with the same names.
    pub tables: BTreeMap<String, Table>,
}

impl BacktestOptions {
    /// Selects every workload.
    pub fn new(period: Period, limits: GuestLimits) -> Self {
        let (send_to, keys, key_prefix, partition, sample, query_argument, tables) =
            Default::default();
        Self {
            period,
            limits,
            send_to,
            keys,
            key_prefix,
            partition,
            sample,
            query_argument,
            tables,
        }
    }

    pub(super) fn check_period(&self) -> Result<(), Error> {
        let Period { from, to } = self.period;
        let message = match (from, to) {
            (StatePoint::Offset(offset), _) | (_, StatePoint::Offset(offset))
                if self.keys.is_empty() =>
            {
                format!("the period's bound {offset} is an input offset, which needs a key")
            }
            (StatePoint::Time(from), StatePoint::Time(to)) if from > to => {
                format!("the period ends before it starts: from_time={from}, to_time={to}")
            }
            (StatePoint::Latest, _) | (_, StatePoint::Earliest) => {
                "a period cannot start at `latest` or end at `earliest`".into()
            }
            _ => return Ok(()),
        };
        Err(Error::InvalidRequest(message))
    }

    pub(super) fn list_times(&self) -> impl Iterator<Item = Timestamp> + use<> {
        self.period.from.get_time().into_iter().chain(self.period.to.get_time())
    }

    pub(super) fn includes_key(&self, key: &str) -> bool {
        key.starts_with(&self.key_prefix)
            && self.partition.is_none_or(|partition| partition.includes_key(key))
            && self.sample.as_ref().is_none_or(|sample| sample.0.includes_key(key))
    }
}

/// One of several disjoint sets of keys, written as `INDEX/COUNT`. It depends on the key alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Partition {
    index: u64,
    count: u64,
}

impl Partition {
    fn includes_key(self, key: &str) -> bool {
        let hash = Digest::from_content(key.as_bytes());
        u64::from_le_bytes(hash.0.as_chunks().0[0]) % self.count == self.index
    }
}

impl FromStr for Partition {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse_numbers = |(index, count): (&str, &str)| {
            Some(Self { index: index.trim().parse().ok()?, count: count.trim().parse().ok()? })
        };
        let partition = text.split_once('/').and_then(parse_numbers);
        partition.filter(|partition| partition.index < partition.count).ok_or_else(|| {
            Error::InvalidRequest(format!(
                "invalid partition {text:?}: expected I/N with I from 0 to N - 1, such as 0/8"
            ))
        })
    }
}

/// A percentage of the keys, such as `0.5%`: those of a canary with that percentage.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sample(Canary);

impl FromStr for Sample {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        // Without the sign, `100` could mean a number of workloads, and `0.1` a tenth.
        let canary = Canary::parse(Some(text), &[]).ok().flatten().filter(|_| text.ends_with('%'));
        canary.map(Self).ok_or_else(|| {
            Error::InvalidRequest(format!(
                "invalid sample {text:?}: expected a percentage from 0.0001% to 100%"
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partitions_divide_a_sample_evenly_and_completely() {
        let count_keys = |partition: Option<&str>| {
            let options = BacktestOptions {
                partition: partition.map(|text| text.parse().unwrap()),
                sample: "10%".parse().ok(),
                ..BacktestOptions::new(Period::HORIZON, GuestLimits::default())
            };
            (0..40_000).filter(|index| options.includes_key(&format!("m{index}"))).count()
        };
        let counts = ["0/4", "1/4", "2/4", "3/4"].map(|text| count_keys(Some(text)));
        assert_eq!(counts.iter().sum::<usize>(), count_keys(None));
        assert!(counts.iter().all(|count| count.abs_diff(1000) < 150), "{counts:?}");
    }

    #[test]
    fn refuses_an_invalid_partition_or_sample() {
        for text in ["4/4", "0/0", "-1/4", "1", "1/2/3", ""] {
            assert!(text.parse::<Partition>().is_err(), "{text}");
        }
        for text in ["100", "0.1", "0%", "101%", "%"] {
            assert!(text.parse::<Sample>().is_err(), "{text}");
        }
    }
}

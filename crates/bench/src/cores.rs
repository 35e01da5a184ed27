//! The cores of `--agent-cores`, which no other process of the benchmark uses.

use std::{collections::BTreeSet, fs, str::FromStr};

use anyhow::{Context, ensure};
use rustix::{
    io::Errno,
    process::Pid,
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};

/// Distinct core numbers in ascending order. The text is that of `taskset -c`, such as `4-9,12`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CoreList(Vec<usize>);

impl FromStr for CoreList {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut cores = BTreeSet::new();
        for item in text.split(',') {
            let (first, last) = item.split_once('-').unwrap_or((item, item));
            match (first.trim().parse::<usize>(), last.trim().parse()) {
                (Ok(first), Ok(last)) if first <= last && last < CpuSet::MAX_CPU => {
                    cores.extend(first..=last)
                }
                _ => return Err(format!("{item:?} is not a core or a range such as 4-9")),
            }
        }
        Ok(Self(cores.into_iter().collect()))
    }
}

impl CoreList {
    pub fn as_slice(&self) -> &[usize] {
        &self.0
    }

    /// Moves every thread of this process off the cores. Later threads and children inherit that.
    pub fn reserve_cores(&self) -> anyhow::Result<()> {
        let mut other_cores = sched_getaffinity(None)?;
        for &core in &self.0 {
            ensure!(
                other_cores.is_set(core),
                "--agent-cores has core {core}, on which this process may not run"
            );
            other_cores.unset(core);
        }
        ensure!(
            other_cores.count() > 0,
            "--agent-cores leaves no core for the log nodes and the load"
        );
        for task in fs::read_dir("/proc/self/task")? {
            let thread = task?.file_name().to_string_lossy().parse().ok().and_then(Pid::from_raw);
            match sched_setaffinity(thread, &other_cores) {
                // The thread has exited.
                Err(Errno::SRCH) => {}
                result => result.context("cannot set the CPU affinity of a thread")?,
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_cores_and_ranges() {
        assert_eq!("7,2-4,3".parse(), Ok(CoreList(vec![2, 3, 4, 7])));
        for text in ["", "4-2", "1,", "a", "0-99999"] {
            assert!(text.parse::<CoreList>().is_err(), "{text}");
        }
    }
}

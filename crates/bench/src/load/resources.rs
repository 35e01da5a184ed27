//! CPU time, disk writes and memory of processes, from the Linux kernel.

use std::{collections::BTreeMap, fs};

use tailfold_protocol::Role;

/// The totals of a set of processes at one time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// Includes processes that have exited, up to their last sample.
    pub cpu_s: f64,
    /// The bytes sent to block devices. Includes processes that have exited, like `cpu_s`.
    pub written_bytes: u64,
    /// Resident memory that no file backs.
    pub private_memory_bytes: u64,
    /// The largest `private_memory_bytes` of one process.
    pub max_process_memory_bytes: u64,
}

impl std::iter::Sum for Usage {
    fn sum<I: Iterator<Item = Self>>(usages: I) -> Self {
        usages.fold(Self::default(), |sum, usage| Self {
            cpu_s: sum.cpu_s + usage.cpu_s,
            written_bytes: sum.written_bytes + usage.written_bytes,
            private_memory_bytes: sum.private_memory_bytes + usage.private_memory_bytes,
            max_process_memory_bytes: sum
                .max_process_memory_bytes
                .max(usage.max_process_memory_bytes),
        })
    }
}

/// Keeps the last sample of each process, so that its CPU time counts after it exits.
#[derive(Default)]
pub struct UsageSampler {
    latest_by_process: BTreeMap<(Role, u32), Usage>,
}

impl UsageSampler {
    /// Returns the usage of each role. `processes` lists the role and pid of each running process.
    pub fn sample_usage(&mut self, processes: &[(Role, u32)]) -> BTreeMap<Role, Usage> {
        self.latest_by_process.values_mut().for_each(|usage| {
            *usage = Usage { private_memory_bytes: 0, max_process_memory_bytes: 0, ..*usage }
        });
        for &(role, pid) in processes {
            if let Some(usage) = read_usage(pid) {
                self.latest_by_process.insert((role, pid), usage);
            }
        }
        let mut usage_by_role = BTreeMap::<Role, Usage>::new();
        for ((role, _), usage) in &self.latest_by_process {
            let total = usage_by_role.entry(*role).or_default();
            *total = [*total, *usage].into_iter().sum();
        }
        usage_by_role
    }
}

/// Returns `None` if the process has exited.
pub fn read_usage(pid: u32) -> Option<Usage> {
    let private_memory_bytes = tailfold_transport::read_private_memory_bytes(pid)?;
    Some(Usage {
        cpu_s: tailfold_metrics::read_process_cpu_s(pid)?,
        written_bytes: read_written_bytes(pid).unwrap_or(0),
        private_memory_bytes,
        max_process_memory_bytes: private_memory_bytes,
    })
}

/// Returns `None` on a kernel without I/O accounting.
fn read_written_bytes(pid: u32) -> Option<u64> {
    let counters = fs::read_to_string(format!("/proc/{pid}/io")).ok()?;
    counters.lines().find_map(|line| line.strip_prefix("write_bytes: "))?.parse().ok()
}

/// Returns resident memory with each shared page divided among its users. The kernel walks the
/// page tables for this, so it must not run during a measurement.
pub fn read_proportional_memory_bytes(pid: u32) -> Option<u64> {
    let rollup = fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok()?;
    let value = rollup.lines().find_map(|line| line.strip_prefix("Pss:"))?;
    Some(value.trim().strip_suffix(" kB")?.parse::<u64>().ok()? * 1024)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_cpu_time_of_exited_processes() {
        let mut sampler = UsageSampler::default();
        let running = sampler.sample_usage(&[(Role::Log, std::process::id())])[&Role::Log];
        assert!(running.cpu_s > 0.0 && running.private_memory_bytes > 0);
        let exited = sampler.sample_usage(&[])[&Role::Log];
        assert_eq!((exited.cpu_s, exited.private_memory_bytes), (running.cpu_s, 0));
    }
}

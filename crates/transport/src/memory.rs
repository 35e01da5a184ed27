//! Derives a node's memory budget from its configuration, its machine and its cgroup.

use std::{fs::File, os::unix::fs::FileExt, path::Path, sync::LazyLock};

use serde::Deserialize;
use sysinfo::{MemoryRefreshKind, Pid, ProcessRefreshKind, ProcessesToUpdate, RefreshKind, System};
use tailfold_protocol::memory::MemoryBudget;

use crate::{NodeConfig, TransportError};

/// Divides the memory and the cores that a node assumes it has. A local cluster sets it, because its
/// nodes share one machine.
pub const RESOURCE_DIVISOR_VARIABLE: &str = "TAILFOLD_RESOURCE_DIVISOR";
/// [`RESOURCE_DIVISOR_VARIABLE`] does not lower the default budget below this size.
const MIN_DIVIDED_BUDGET_BYTES: u64 = 1 << 30;
const MIN_BUDGET_BYTES: u64 = 64 << 20;

/// The table `[tuning.memory]`.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct MemoryConfig {
    budget_bytes: Option<u64>,
}

impl NodeConfig {
    /// Creates the budget of this process. The default leaves half of the machine or cgroup to the
    /// page cache, socket buffers and the allocator.
    pub fn create_memory_budget(&self) -> Result<MemoryBudget, TransportError> {
        let budget_bytes = match self.get_tuning::<MemoryConfig>("memory")?.budget_bytes {
            Some(budget_bytes @ ..MIN_BUDGET_BYTES) => {
                let reason = format!(
                    "[tuning.memory]: budget_bytes={budget_bytes} is below {MIN_BUDGET_BYTES}"
                );
                return Err(TransportError::from_invalid_file(self.get_path(), reason));
            }
            Some(budget_bytes) => budget_bytes,
            None => {
                let whole_bytes = read_memory_limit_bytes()? / 2;
                (whole_bytes / read_resource_divisor())
                    .max(MIN_DIVIDED_BUDGET_BYTES.min(whole_bytes))
            }
        };
        tracing::info!(budget_bytes, "memory budget");
        metrics::gauge!("tailfold_memory_budget_bytes").set(budget_bytes as f64);
        Ok(MemoryBudget::new(budget_bytes as usize))
    }
}

/// Returns the value of [`RESOURCE_DIVISOR_VARIABLE`], or 1.
pub fn read_resource_divisor() -> u64 {
    let divisor = std::env::var(RESOURCE_DIVISOR_VARIABLE).ok();
    divisor.and_then(|text| text.parse().ok()).unwrap_or(1).max(1)
}

/// Returns the memory limit of this process's cgroup, or else the memory of the machine.
fn read_memory_limit_bytes() -> Result<u64, TransportError> {
    let memory = MemoryRefreshKind::nothing().with_ram();
    let mut system = System::new_with_specifics(RefreshKind::nothing().with_memory(memory))
        .map_err(|error| std::io::Error::other(error.to_string()))
        .map_err(TransportError::map_system("reading the memory size"))?;
    let pid = Pid::from_u32(std::process::id());
    let processes = ProcessesToUpdate::Some(&[pid]);
    system.refresh_processes_specifics(processes, false, ProcessRefreshKind::nothing());
    let limits = system.process(pid).and_then(|process| process.cgroup_limits());
    let max_bytes = limits.map_or(system.total_memory(), |limits| limits.total_memory);
    let read_own_file = |name| std::fs::read_to_string(format!("/proc/self/{name}"));
    let [cgroups, mounts] =
        ["cgroup", "mountinfo"].map(|name| read_own_file(name).unwrap_or_default());
    Ok(read_memory_high_bytes(&cgroups, &mounts).map_or(max_bytes, |bytes| bytes.min(max_bytes)))
}

/// Returns the lowest `memory.high` of a process's cgroup and its ancestors, above which the kernel
/// throttles it. `cgroups` and `mounts` are its files `cgroup` and `mountinfo`. `sysinfo` reads
/// `memory.max` only.
fn read_memory_high_bytes(cgroups: &str, mounts: &str) -> Option<u64> {
    let cgroup = Path::new(cgroups.lines().find_map(|line| line.strip_prefix("0::"))?);
    let mut hierarchies = mounts.lines().filter(|line| line.contains(" - cgroup2 "));
    let (mount_point, relative_path) = hierarchies.find_map(|line| {
        let mut fields = line.split(' ').skip(3);
        let (root, mount_point) = (fields.next()?, fields.next()?);
        Some((Path::new(mount_point), cgroup.strip_prefix(root).ok()?))
    })?;
    let read_limit = |ancestor: &Path| {
        let path = mount_point.join(ancestor).join("memory.high");
        std::fs::read_to_string(path).ok()?.trim().parse().ok()
    };
    relative_path.ancestors().filter_map(read_limit).min()
}

/// Returns the resident memory of process `pid` that no file backs, or `None` if it has exited.
pub fn read_private_memory_bytes(pid: u32) -> Option<u64> {
    // An agent calls it on its event loop, where opening the file would cost twice as much as reading it.
    static OWN_FILE: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/self/statm").ok());
    let file = match pid == std::process::id() {
        true => OWN_FILE.as_ref()?,
        false => &File::open(format!("/proc/{pid}/statm")).ok()?,
    };
    let mut buffer = [0; 256];
    let size_bytes = file.read_at(&mut buffer, 0).ok()?;
    let statm = str::from_utf8(&buffer[..size_bytes]).ok()?;
    let mut page_counts = statm.split(' ').skip(1).map_while(|field| field.parse::<u64>().ok());
    let private_page_count = page_counts.next()?.saturating_sub(page_counts.next()?);
    Some(private_page_count * rustix::param::page_size() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_lowest_memory_high_of_a_cgroup_and_its_ancestors() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("agents.slice/agent.service");
        std::fs::create_dir_all(&directory).unwrap();
        let mounts = format!("30 1 0:26 /pod {} rw - cgroup2 cgroup2 rw\n", root.path().display());
        for (limits, expected_bytes) in
            [(["max", "max"], None), (["2048", "max"], Some(2048)), (["2048", "1024"], Some(1024))]
        {
            for (ancestor, limit) in directory.ancestors().zip(limits) {
                std::fs::write(ancestor.join("memory.high"), format!("{limit}\n")).unwrap();
            }
            let cgroups = "0::/pod/agents.slice/agent.service\n";
            assert_eq!(read_memory_high_bytes(cgroups, &mounts), expected_bytes);
        }
    }
}

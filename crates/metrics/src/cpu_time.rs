//! The CPU time of a process and of the cores that it may run on, from the Linux kernel.

use std::fs;

use rustix::{process::Pid, thread::sched_getaffinity};

/// Cumulative seconds. The cores' times count from the machine's boot.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CpuTimes {
    pub process_s: f64,
    /// The cores ran this or another process, or the kernel.
    pub active_s: f64,
    pub idle_s: f64,
    /// The cores had work, and the hypervisor ran another machine.
    pub steal_s: f64,
    pub core_count: u32,
}

impl CpuTimes {
    /// Returns `None` if the process has exited.
    pub fn read(pid: u32) -> Option<Self> {
        let cores = sched_getaffinity(Pid::from_raw(pid as i32)).ok()?;
        let table = fs::read_to_string("/proc/stat").ok()?;
        let times = Self::sum_cores(&table, |core| cores.is_set(core));
        Some(Self { process_s: read_process_cpu_s(pid)?, ..times })
    }

    /// `table` is the content of `/proc/stat`.
    fn sum_cores(table: &str, is_selected: impl Fn(usize) -> bool) -> Self {
        let tick_s = 1.0 / rustix::param::clock_ticks_per_second() as f64;
        let mut sum = Self::default();
        for (name, ticks) in table.lines().filter_map(|line| line.split_once(' ')) {
            let core = name.strip_prefix("cpu").and_then(|core| core.parse().ok());
            let times_s = ticks.split(' ').flat_map(str::parse).map(|ticks: f64| ticks * tick_s);
            if core.is_some_and(&is_selected)
                && let [user, nice, system, idle, io_wait, irq, soft_irq, steal, ..] =
                    times_s.collect::<Vec<_>>()[..]
            {
                sum.active_s += user + nice + system + irq + soft_irq;
                sum.idle_s += idle + io_wait;
                sum.steal_s += steal;
                sum.core_count += 1;
            }
        }
        sum
    }

    /// Returns the series in the Prometheus text format.
    pub(crate) fn render_text(&self) -> String {
        let Self { process_s, active_s, idle_s, steal_s, .. } = self;
        format!(
            "# HELP tailfold_process_cpu_seconds_total CPU time of this process\n\
             # TYPE tailfold_process_cpu_seconds_total counter\n\
             tailfold_process_cpu_seconds_total {process_s:.6}\n\
             # HELP tailfold_core_seconds_total Time of the cores that this process may run on\n\
             # TYPE tailfold_core_seconds_total counter\n\
             tailfold_core_seconds_total{{mode=\"active\"}} {active_s:.2}\n\
             tailfold_core_seconds_total{{mode=\"idle\"}} {idle_s:.2}\n\
             tailfold_core_seconds_total{{mode=\"steal\"}} {steal_s:.2}\n"
        )
    }
}

/// Reads the process's CPU clock. `/proc` rounds to 10 ms, which hides the cost of idle agents.
pub fn read_process_cpu_s(pid: u32) -> Option<f64> {
    let (mut clock, mut time) = (0, libc::timespec::default());
    // SAFETY: Both pointers refer to initialized local variables that outlive the calls.
    let is_valid = unsafe {
        libc::clock_getcpuclockid(pid as libc::pid_t, &mut clock) == 0
            && libc::clock_gettime(clock, &mut time) == 0
    };
    is_valid.then_some(time.tv_sec as f64 + time.tv_nsec as f64 / 1e9)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_the_selected_cores() {
        let table = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 9 9 9 9 9 9 9 9 0 0\n\
            cpu1 100 200 300 400 500 600 700 800 50 0\ncpu2 100 0 0 0 0 0 0 0 0 0\nctxt 5";
        let times = CpuTimes::sum_cores(table, |core| core > 0);
        assert_eq!([times.active_s, times.idle_s, times.steal_s], [20.0, 9.0, 8.0]);
    }
}

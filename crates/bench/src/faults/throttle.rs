//! Slows processes by stopping them for a part of every 10 ms, and counts the time for which each
//! was stopped, by this or by a freeze.

use std::{
    collections::BTreeMap,
    os::fd::OwnedFd,
    sync::{Arc, Once, Weak},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use tailfold_protocol::NodeId;

const TICK: Duration = Duration::from_millis(1);
const TICKS_PER_PERIOD: u32 = 10;

struct ThrottledNode {
    /// A descriptor never refers to a later process with the same pid.
    process: Option<OwnedFd>,
    speed: f64,
    is_frozen: bool,
    stopped_since: Option<Instant>,
    stopped_time: Duration,
}

impl Default for ThrottledNode {
    fn default() -> Self {
        let (process, is_frozen, stopped_since, stopped_time) = Default::default();
        Self { process, speed: 1.0, is_frozen, stopped_since, stopped_time }
    }
}

impl ThrottledNode {
    fn record_stopped(&mut self, is_stopped: bool) {
        self.stopped_time += self.stopped_since.map(|start| start.elapsed()).unwrap_or_default();
        self.stopped_since = is_stopped.then(Instant::now);
    }
}

type Nodes = Mutex<BTreeMap<NodeId, ThrottledNode>>;

pub struct Throttle {
    nodes: Arc<Nodes>,
    thread_start: Once,
}

impl Default for Throttle {
    fn default() -> Self {
        Self { nodes: Arc::default(), thread_start: Once::new() }
    }
}

impl Throttle {
    /// Records that `node` has started as the child process `pid`. It keeps its speed.
    pub fn attach_process(&self, node: NodeId, pid: u32) -> std::io::Result<()> {
        let pid = Pid::from_raw(pid as i32).expect("a child's pid is positive");
        let process = pidfd_open(pid, PidfdFlags::empty())?;
        self.set_frozen(node, false);
        self.nodes.lock().entry(node).or_default().process = Some(process);
        Ok(())
    }

    /// Lets `node` run for the fraction `speed` of the time, in steps of a tenth.
    pub fn set_speed(&self, node: NodeId, speed: f64) {
        self.nodes.lock().entry(node).or_default().speed = speed;
        let nodes = Arc::downgrade(&self.nodes);
        self.thread_start.call_once(|| drop(std::thread::spawn(move || run_duty_cycles(&nodes))));
    }

    pub fn get_speed(&self, node: NodeId) -> f64 {
        self.nodes.lock().get(&node).map_or(1.0, |node| node.speed)
    }

    /// Must precede the caller's own SIGSTOP or SIGCONT. A frozen node gets no signal from here.
    pub fn set_frozen(&self, node: NodeId, is_frozen: bool) {
        let mut nodes = self.nodes.lock();
        let node = nodes.entry(node).or_default();
        node.is_frozen = is_frozen;
        node.record_stopped(is_frozen);
    }

    pub fn get_stopped_time(&self, node: NodeId) -> Duration {
        self.nodes.lock().get(&node).map_or(Duration::ZERO, |node| {
            node.stopped_time + node.stopped_since.map(|start| start.elapsed()).unwrap_or_default()
        })
    }
}

/// Returns when the [`Throttle`] has been dropped.
fn run_duty_cycles(nodes: &Weak<Nodes>) {
    let start = Instant::now();
    while let Some(nodes) = nodes.upgrade() {
        let tick = start.elapsed().div_duration_f64(TICK) as u32;
        for (id, node) in nodes.lock().iter_mut().filter(|(_, node)| !node.is_frozen) {
            let running_ticks = (node.speed * f64::from(TICKS_PER_PERIOD)).round() as u32;
            let is_stopped = (tick + id.index) % TICKS_PER_PERIOD >= running_ticks;
            if is_stopped != node.stopped_since.is_some()
                && let Some(process) = &node.process
            {
                // It fails only if the process has exited.
                _ = pidfd_send_signal(
                    process,
                    if is_stopped { Signal::STOP } else { Signal::CONT },
                );
                node.record_stopped(is_stopped);
            }
        }
        std::thread::sleep((TICK * (tick + 1)).saturating_sub(start.elapsed()));
    }
}

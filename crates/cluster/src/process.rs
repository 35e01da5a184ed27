//! The child process of one local node.

use std::{
    ffi::OsString,
    fs::File,
    io,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    sync::{LazyLock, mpsc},
};

use rustix::{
    io::retry_on_intr,
    process::{
        Pid, Signal, WaitId, WaitIdOptions, getpid, getppid, kill_process,
        set_parent_process_death_signal, waitid,
    },
    thread::{CpuSet, sched_setaffinity},
};
use tailfold_transport::{NodeConfig, TransportError, files::map_file_error};

use crate::ClusterError;

const LOG_FILE: &str = "node.log";

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);

/// The parent-death signal is sent when the spawning thread exits, so one thread that lives as
/// long as the process spawns all nodes.
static SPAWNER: LazyLock<mpsc::Sender<SpawnRequest>> = LazyLock::new(|| {
    let (sender, requests) = mpsc::channel::<SpawnRequest>();
    std::thread::spawn(move || {
        for (mut command, reply) in requests {
            drop(reply.send(command.spawn()));
        }
    });
    sender
});

pub(crate) struct NodeProcess {
    pub(crate) config: NodeConfig,
    /// `None` once the exit has been observed, so a reused pid is never signalled.
    child: Option<Child>,
    pub(crate) last_pid: u32,
    /// Replaces the cluster's executable for this node.
    pub(crate) binary: Option<PathBuf>,
}

impl NodeProcess {
    pub(crate) fn new(config: NodeConfig) -> Self {
        Self { config, child: None, last_pid: 0, binary: None }
    }

    pub(crate) fn build_argv(&self, binary: &Path) -> [OsString; 4] {
        let role = self.config.id.role.as_str();
        [
            self.binary.as_deref().unwrap_or(binary).into(),
            role.into(),
            "--config".into(),
            self.config.get_path().into(),
        ]
    }

    pub(crate) fn get_log_path(&self) -> PathBuf {
        self.config.directory.join(LOG_FILE)
    }

    pub(crate) fn read_log_tail(&self, line_count: usize) -> String {
        let log = std::fs::read(self.get_log_path()).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(line_count)..].join("\n")
    }

    pub(crate) fn get_pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// Starts the node in its own process group, pinned to `core` if there is one. The kernel kills
    /// it if this process dies.
    pub(crate) fn start_process(
        &mut self,
        binary: &Path,
        environment: impl Iterator<Item = (OsString, OsString)>,
        core: Option<usize>,
    ) -> Result<(), ClusterError> {
        self.kill_process();
        let binary = self.binary.as_deref().unwrap_or(binary);
        let log_path = self.get_log_path();
        let log = File::options().create(true).append(true).open(&log_path);
        let mut command = Command::new(binary);
        command.args(&self.build_argv(binary)[1..]).envs(environment).process_group(0);
        command.stdin(Stdio::null()).stdout(Stdio::null());
        command.stderr(log.map_err(map_file_error("open", &log_path))?);
        let parent = getpid();
        let bind_to_parent = move || {
            if let Some(core) = core {
                let mut cores = CpuSet::new();
                cores.set(core);
                sched_setaffinity(None, &cores)?;
            }
            set_parent_process_death_signal(Some(Signal::KILL))?;
            if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
        };
        // SAFETY: the closure makes only async-signal-safe system calls and does not allocate.
        unsafe { command.pre_exec(bind_to_parent) };
        let (reply, result) = mpsc::channel();
        SPAWNER.send((command, reply)).expect("the spawner never exits");
        let child = result.recv().expect("the spawner always replies");
        let child = child.map_err(map_file_error("execute", binary))?;
        self.last_pid = child.id();
        self.child = Some(child);
        Ok(())
    }

    pub(crate) fn send_signal(&self, signal: Signal) -> Result<(), ClusterError> {
        let child = self.child.as_ref().ok_or(ClusterError::NotRunning(self.config.id))?;
        let pid = Pid::from_child(child);
        kill_process(pid, signal).map_err(TransportError::map_system("kill"))?;
        if signal == Signal::STOP {
            // The other threads run until the one that receives the signal is scheduled.
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            retry_on_intr(|| waitid(WaitId::Pid(pid), options))
                .map_err(TransportError::map_system("waitid"))?;
        }
        Ok(())
    }

    /// Returns the exit status, once, if the process has exited.
    pub(crate) fn reap_process(&mut self) -> Option<ExitStatus> {
        let status = self.child.as_mut()?.try_wait().ok()??;
        self.child = None;
        Some(status)
    }

    /// Sends SIGKILL, if the process is running, and waits for its exit.
    pub(crate) fn kill_process(&mut self) {
        if let Some(mut child) = self.child.take() {
            drop(child.kill().and_then(|()| child.wait()));
        }
    }
}

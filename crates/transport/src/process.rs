//! Process-wide settings of a node.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::{
    consts::{SIGINT, SIGTERM},
    iterator::Signals,
};

use crate::{LoopHandle, TransportError};

/// Raises the soft limit on open files to the hard limit.
pub fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, ?maximum, "cannot raise the limit on open files");
    }
}

/// Grows the table of file descriptors. Call it before starting a thread: afterwards, each doubling
/// of the table blocks the threads that open a socket or a file for tens of milliseconds.
pub fn reserve_descriptor_table() {
    const DESCRIPTOR_COUNT: u64 = 16_384;
    raise_file_limit();
    let limit = getrlimit(Resource::Nofile).current;
    let last_descriptor = DESCRIPTOR_COUNT.min(limit.unwrap_or(u64::MAX)) as i32 - 1;
    // After a failure, the table grows on demand.
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), last_descriptor);
}

/// Requests a graceful stop of `event_loops` at SIGINT or SIGTERM.
pub fn stop_on_signal(event_loops: Vec<LoopHandle>) -> Result<(), TransportError> {
    let map_error = TransportError::map_system("installing the signal handlers");
    let mut signals = Signals::new([SIGINT, SIGTERM]).map_err(&map_error)?;
    let handle_signals = move || {
        for signal in &mut signals {
            tracing::info!(signal, "stopping");
            event_loops.iter().for_each(LoopHandle::request_shutdown);
        }
    };
    std::thread::Builder::new().name("signals".into()).spawn(handle_signals).map_err(map_error)?;
    Ok(())
}

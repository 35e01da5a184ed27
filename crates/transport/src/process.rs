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

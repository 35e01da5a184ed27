//! The shares of the process's limit on open files that inbound connections can use.

use std::os::fd::{AsRawFd, OwnedFd};

use rustix::process::{Resource, getrlimit};

/// The most sockets without a preamble, and the most in a TLS handshake.
const MAX_UNAUTHENTICATED_COUNT: usize = 4096;

#[derive(Clone, Copy)]
pub(crate) struct SocketLimits {
    pub(crate) file_limit: usize,
}

impl SocketLimits {
    pub(crate) fn read_from_process() -> Self {
        let limit = getrlimit(Resource::Nofile).current;
        Self { file_limit: limit.map_or(usize::MAX, |limit| limit as usize) }
    }

    /// Returns how many sockets may await their preamble. As many may be in a TLS handshake.
    pub(crate) fn get_max_unauthenticated_count(self) -> usize {
        (self.file_limit / 8).min(MAX_UNAUTHENTICATED_COUNT)
    }

    /// Returns whether `socket` is in the last quarter of the descriptors, which is reserved for files
    /// and outbound connections. The kernel assigns the lowest free descriptor.
    pub(crate) fn is_in_reserve(self, socket: &OwnedFd) -> bool {
        socket.as_raw_fd() as usize >= self.file_limit - self.file_limit / 4
    }
}

//! Writes lines to stdout and, if it is a pipe or a socket, waits until its reader has read them.

use std::{ffi::c_int, io, time::Duration};

use rustix::{
    event::{PollFd, PollFlags, poll},
    fs::{FileType, fstat},
    io::{ioctl_fionread, retry_on_intr},
    ioctl::{Getter, Opcode, ioctl},
    net::sockopt::socket_error,
};

use crate::output::{StdoutClosed, write_stdout};

/// From `linux/sockios.h`. rustix has no function for it.
const SIOCOUTQ: Opcode = 0x5411;
const MIN_POLL_INTERVAL: Duration = Duration::from_micros(100);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Fails with [`StdoutClosed`] if the reader exits before it reads the last line.
///
/// A reader such as `head` discards the rest of its buffer. The last line is therefore written only
/// to an empty pipe, so that reading it proves that the reader has passed the earlier ones.
pub fn deliver_lines(lines: &[u8]) -> anyhow::Result<()> {
    let count_unread_bytes = match FileType::from_raw_mode(fstat(io::stdout())?.st_mode) {
        FileType::Fifo => || Ok(ioctl_fionread(io::stdout())?),
        FileType::Socket => count_socket_queue_bytes,
        _ => return write_stdout(lines),
    };
    let last_line = lines.split_inclusive(|byte| *byte == b'\n').next_back().unwrap_or_default();
    for part in [&lines[..lines.len() - last_line.len()], last_line] {
        write_stdout(part)?;
        wait_until_drained(count_unread_bytes)?;
    }
    Ok(())
}

/// Returns the size of the send queue, which a Unix socket keeps until its peer has read the data.
fn count_socket_queue_bytes() -> anyhow::Result<u64> {
    // SAFETY: `SIOCOUTQ` writes one `c_int`.
    let size_bytes = unsafe { ioctl(io::stdout(), Getter::<SIOCOUTQ, c_int>::new()) }?;
    // A peer that closes with unread data sets this error, and then empties the queue.
    anyhow::ensure!(socket_error(io::stdout())?.is_ok(), StdoutClosed);
    Ok(size_bytes.try_into()?)
}

/// No event signals an empty pipe. `poll` reports only that it has no reader.
fn wait_until_drained(count_unread_bytes: fn() -> anyhow::Result<u64>) -> anyhow::Result<()> {
    let (stdout, mut interval, mut is_closed) = (io::stdout(), MIN_POLL_INTERVAL, false);
    while count_unread_bytes()? > 0 {
        anyhow::ensure!(!is_closed, StdoutClosed);
        let (descriptors, timeout) =
            (&mut [PollFd::new(&stdout, PollFlags::empty())], interval.try_into()?);
        is_closed = retry_on_intr(|| poll(descriptors, Some(&timeout)))? > 0;
        interval = (2 * interval).min(MAX_POLL_INTERVAL);
    }
    Ok(())
}

//! Writes lines to stdout and, if it is a pipe, waits until its reader has read them.

use std::{io, time::Duration};

use rustix::{
    event::{PollFd, PollFlags, poll},
    fs::{FileType, fstat},
    io::{ioctl_fionread, retry_on_intr},
};

use crate::output::{StdoutClosed, write_stdout};

const MIN_POLL_INTERVAL: Duration = Duration::from_micros(100);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Fails with [`StdoutClosed`] if the reader of a pipe exits before it reads the last line.
///
/// A reader such as `head` discards the rest of its buffer. The last line is therefore written only
/// to an empty pipe, so that reading it proves that the reader has passed the earlier ones.
pub fn deliver_lines(lines: &[u8]) -> anyhow::Result<()> {
    if FileType::from_raw_mode(fstat(io::stdout())?.st_mode) != FileType::Fifo {
        return write_stdout(lines);
    }
    let last_line = lines.split_inclusive(|byte| *byte == b'\n').next_back().unwrap_or_default();
    for part in [&lines[..lines.len() - last_line.len()], last_line] {
        write_stdout(part)?;
        wait_until_drained()?;
    }
    Ok(())
}

/// No event signals an empty pipe. `poll` reports only that it has no reader.
fn wait_until_drained() -> anyhow::Result<()> {
    let (stdout, mut interval, mut is_closed) = (io::stdout(), MIN_POLL_INTERVAL, false);
    while ioctl_fionread(&stdout)? > 0 {
        anyhow::ensure!(!is_closed, StdoutClosed);
        let (descriptors, timeout) =
            (&mut [PollFd::new(&stdout, PollFlags::empty())], interval.try_into()?);
        is_closed = retry_on_intr(|| poll(descriptors, Some(&timeout)))? > 0;
        interval = (2 * interval).min(MAX_POLL_INTERVAL);
    }
    Ok(())
}

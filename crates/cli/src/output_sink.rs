//! The receiver of the lines of `subscribe`. A cursor file passes only lines that it has confirmed.
//!
//! A pipe or a socket confirms nothing: a reader that processes its lines makes the same system
//! calls as one that discards them, or that dies with them in its buffer.

use std::{
    ffi::OsString,
    fs::File,
    io::{self, ErrorKind, Write},
    os::{fd::AsFd, unix::fs::FileTypeExt},
    path::Path,
    process::{Child, Command, Stdio},
    time::Duration,
};

use anyhow::{Context, ensure};
use rustix::{
    io::ioctl_fionread,
    pipe::{fcntl_getpipe_size, fcntl_setpipe_size},
};

use crate::{output::write_stdout, output_file::OutputFile};

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The default of `fs.pipe-max-size`.
const MAX_PIPE_BYTES: usize = 1 << 20;

pub enum OutputSink {
    Stdout,
    /// Stdout is this regular file, which confirms lines with a sync.
    SyncedFile(OutputFile),
    /// Runs once for each batch, and confirms it by reading all of it and exiting with 0.
    Command {
        program: OsString,
        arguments: Vec<OsString>,
    },
}

impl OutputSink {
    /// `command` is empty for stdout.
    pub fn open(command: &[OsString], cursor_file: Option<&Path>) -> anyhow::Result<Self> {
        if let [program, arguments @ ..] = command {
            return Ok(Self::Command { program: program.clone(), arguments: arguments.to_vec() });
        }
        if cursor_file.is_none() {
            return Ok(Self::Stdout);
        }
        let stdout = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let file_type = stdout.metadata()?.file_type();
        ensure!(
            !file_type.is_fifo() && !file_type.is_socket(),
            "--cursor-file cannot tell whether the reader of a pipe or a socket has processed a line, and would \
             skip the lines that it discards; replace `| COMMAND` with `-- COMMAND`, which runs it for each \
             batch and saves the cursor if it exits with 0, or redirect stdout to a file"
        );
        if !file_type.is_file() {
            return Ok(Self::Stdout);
        }
        Ok(Self::SyncedFile(OutputFile::from_stdout(stdout)))
    }

    /// Returns once the receiver has confirmed `lines`.
    pub fn deliver_lines(&self, lines: &[u8]) -> anyhow::Result<()> {
        match self {
            _ if lines.is_empty() => Ok(()),
            Self::Stdout => write_stdout(lines),
            Self::SyncedFile(file) => file.append_lines(lines).context("cannot write to stdout"),
            Self::Command { program, arguments } => {
                run_batch_command(Command::new(program).args(arguments), lines).with_context(|| {
                    format!(
                        "{} has not confirmed its batch, so the cursor stays before it",
                        program.display()
                    )
                })
            }
        }
    }
}

/// Divides `lines` into parts of whole lines. Only a part with one line exceeds `max_bytes`.
fn divide_lines(mut lines: &[u8], max_bytes: usize) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let is_terminator = |byte: &u8| *byte == b'\n';
        let end = lines[..lines.len().min(max_bytes)].iter().rposition(is_terminator);
        let end = end.or_else(|| lines.iter().position(is_terminator))?;
        lines.split_off(..=end)
    })
}

fn run_batch_command(command: &mut Command, lines: &[u8]) -> anyhow::Result<()> {
    let mut child = command.stdin(Stdio::piped()).spawn().context("cannot start it")?;
    let write_result = write_batch(&mut child, lines);
    let status = child.wait()?;
    ensure!(status.success(), "it ended with {status}");
    write_result.map_err(|error| match error.kind() {
        ErrorKind::BrokenPipe => anyhow::anyhow!("it exited before the end of its stdin"),
        _ => error.into(),
    })
}

/// Writes `lines` to the stdin of `child`, and closes that. Fails with `BrokenPipe` unless all are read.
///
/// A command such as `head` discards the rest of its buffer and exits with 0. The last line is
/// therefore written only to an empty pipe, so that reading it takes another system call.
///
/// No signal interrupts a write that fits into an empty pipe, so SIGKILL leaves `child` no partial line.
fn write_batch(child: &mut Child, lines: &[u8]) -> io::Result<()> {
    let mut stdin = child.stdin.take().expect("stdin is a pipe");
    let last_line = lines.split_inclusive(|byte| *byte == b'\n').next_back().unwrap_or_default();
    let capacity_bytes =
        fcntl_setpipe_size(&stdin, MAX_PIPE_BYTES).or_else(|_| fcntl_getpipe_size(&stdin))?;
    let earlier_lines = &lines[..lines.len() - last_line.len()];
    for part in divide_lines(earlier_lines, capacity_bytes).chain([last_line]) {
        stdin.write_all(part)?;
        // No event signals an empty pipe.
        loop {
            let has_exited = child.try_wait()?.is_some();
            if ioctl_fionread(&stdin)? == 0 {
                break;
            } else if has_exited {
                return Err(ErrorKind::BrokenPipe.into());
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
    Ok(())
}

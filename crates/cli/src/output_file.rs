//! A regular file to which subscribers append whole lines, and which other programs can write too.
//!
//! An unterminated last line can be from an interrupted batch, which will be repeated, or from another
//! program. So an extended attribute holds the byte range of the write in progress.

use std::{
    fs::File,
    io::{self, Seek, SeekFrom, Write},
    ops::Range,
    os::unix::fs::FileExt,
};

use rustix::fs::{XattrFlags, fgetxattr, fremovexattr, fsetxattr};

use crate::output::print_note;

/// Its value is `START-END`.
const PENDING_WRITE_ATTRIBUTE: &str = "user.tailfold.pending_write";

pub struct OutputFile {
    writer: File,
    /// `None` without the permission to read the file.
    reader: Option<File>,
}

impl OutputFile {
    pub fn from_stdout(stdout: File) -> Self {
        // Stdout itself is write-only.
        let reader = File::open("/dev/stdout").inspect_err(|error| {
            print_note(&format!("stdout can end with a partial line, and is not readable: {error}"))
        });
        Self { writer: stdout, reader: reader.ok() }
    }

    /// Returns once `lines` are durable.
    pub fn append_lines(&self, lines: &[u8]) -> io::Result<()> {
        // The lock keeps another subscriber from taking this write for an interrupted one. Some
        // network file systems have no locks.
        let _ = self.writer.lock();
        let result = self.write_lines(lines);
        let _ = self.writer.unlock();
        result.and_then(|()| self.writer.sync_data())
    }

    fn write_lines(&self, lines: &[u8]) -> io::Result<()> {
        let mut writer = &self.writer;
        let start = self.end_last_line(self.read_pending_write())?;
        let range = start..start + lines.len() as u64;
        // Some file systems have no extended attributes. A partial line is then terminated.
        let value = format!("{}-{}", range.start, range.end);
        let _ = fsetxattr(writer, PENDING_WRITE_ATTRIBUTE, value.as_bytes(), XattrFlags::empty());
        let result = writer.write_all(lines);
        if result.is_ok() || self.end_last_line(Some(range)).is_ok() {
            let _ = fremovexattr(writer, PENDING_WRITE_ATTRIBUTE);
        }
        result
    }

    fn read_pending_write(&self) -> Option<Range<u64>> {
        let mut buffer = [0; 64];
        let size_bytes = fgetxattr(&self.writer, PENDING_WRITE_ATTRIBUTE, &mut buffer).ok()?;
        let (start, end) = str::from_utf8(&buffer[..size_bytes]).ok()?.split_once('-')?;
        Some(start.parse().ok()?..end.parse().ok()?)
    }

    /// Removes an unterminated last line that is inside `interrupted_write`, and terminates any other.
    /// Seeks to the end of the file, and returns that offset.
    fn end_last_line(&self, interrupted_write: Option<Range<u64>>) -> io::Result<u64> {
        let mut writer = &self.writer;
        let size_bytes = writer.seek(SeekFrom::End(0))?;
        let Some(reader) = &self.reader else { return Ok(size_bytes) };
        let line_start = find_last_line(reader, size_bytes)?;
        if line_start == size_bytes {
            return Ok(size_bytes);
        }
        match interrupted_write {
            Some(range) if range.start <= line_start && size_bytes < range.end => {
                writer.set_len(line_start)?
            }
            _ => writer.write_all(b"\n")?,
        }
        writer.seek(SeekFrom::End(0))
    }
}

/// Returns the offset after the last line terminator before `end`, or 0.
fn find_last_line(file: &File, mut end: u64) -> io::Result<u64> {
    let mut buffer = [0; 8192];
    while end > 0 {
        let start = end.saturating_sub(buffer.len() as u64);
        let block = &mut buffer[..(end - start) as usize];
        file.read_exact_at(block, start)?;
        if let Some(index) = block.iter().rposition(|byte| *byte == b'\n') {
            return Ok(start + index as u64 + 1);
        }
        end = start;
    }
    Ok(0)
}

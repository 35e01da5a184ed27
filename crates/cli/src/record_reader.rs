//! Reads records from a file or stdin, in constant memory.
//!
//! In line formats, LF and CRLF end a line, blank lines are skipped, and a byte order mark is not
//! part of a record. No other byte changes. Input that would be split at the wrong points
//! (CR line endings, UTF-16, binary or compressed data, indented JSON or wrapped base64) is refused.

mod repeatable_file;

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read, Seek},
    os::fd::AsFd,
    path::Path,
};

use anyhow::{Context, ensure};
use base64::prelude::*;
use serde::de::IgnoredAny;
use tailfold_protocol::{limits::MAX_RECORD_BYTES, text::strip_byte_order_mark};

use self::repeatable_file::RepeatableFile;

/// Leaves room for a record of the maximum size in base64 or as an escaped JSON string.
const MAX_LINE_BYTES: usize = 8 * MAX_RECORD_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum RecordFormat {
    /// One record per line
    Lines,
    /// One base64-encoded record per line; only the last may lack padding, because a wrapped value's lines do
    Base64,
    /// Like base64, and declares that no value is wrapped
    Base64Lines,
    /// The whole input is one record
    Raw,
}

enum Source {
    Stream(Box<dyn Read + Send>),
    RegularFile { file: RepeatableFile, size_bytes: u64 },
}

impl Read for Source {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Self::Stream(stream) => stream.read(buffer),
            Self::RegularFile { file, .. } => file.read(buffer),
        }
    }
}

pub struct RecordReader {
    source: BufReader<Source>,
    name: String,
    format: RecordFormat,
    line: Vec<u8>,
    decoded: Vec<u8>,
    line_number: u64,
    position_bytes: u64,
}

impl RecordReader {
    /// Opens `path`, or stdin if it is `None` or `-`.
    pub fn open(path: Option<&Path>, format: RecordFormat) -> anyhow::Result<Self> {
        let (file, name) = match path.filter(|path| *path != Path::new("-")) {
            Some(path) => (File::open(path), path.display().to_string()),
            None => (io::stdin().as_fd().try_clone_to_owned().map(File::from), "stdin".into()),
        };
        let mut file = file.with_context(|| format!("cannot open {name}"))?;
        let metadata = file.metadata()?;
        if !metadata.is_file() {
            return Ok(Self::new(Source::Stream(Box::new(file)), name, format));
        }
        let start_bytes = file.stream_position()?;
        let size_bytes = metadata.len().saturating_sub(start_bytes);
        let file = RepeatableFile::new(file, start_bytes);
        Ok(Self::new(Source::RegularFile { file, size_bytes }, name, format))
    }

    /// Copies a pipe to a temporary file, so that [`Self::rewind_file`] works. Must precede the first read.
    pub fn spool_stream(mut self) -> anyhow::Result<Self> {
        let Source::Stream(stream) = self.source.get_mut() else { return Ok(self) };
        let mut copy_stream = || {
            let mut file = tempfile::tempfile()?;
            let size_bytes = io::copy(stream, &mut file)?;
            file.rewind()
                .map(|()| Source::RegularFile { file: RepeatableFile::new(file, 0), size_bytes })
        };
        let source = copy_stream()
            .with_context(|| format!("cannot copy {} to a file in TMPDIR", self.name))?;
        Ok(Self::new(source, self.name, self.format))
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Reads a regular file again, after its last record. Data that is added to the file later is
    /// not read, and any other change is an error, because the first pass has not checked it.
    pub fn rewind_file(&mut self) -> io::Result<()> {
        let mut source =
            std::mem::replace(self.source.get_mut(), Source::Stream(Box::new(io::empty())));
        let Source::RegularFile { file, .. } = &mut source else {
            return Err(io::ErrorKind::NotSeekable.into());
        };
        file.rewind_file()?;
        *self = Self::new(source, self.name.clone(), self.format);
        Ok(())
    }

    /// Returns a reader of one record, the value of the command-line option `name`.
    pub fn from_argument(name: &str, value: &str) -> Self {
        let source = Source::Stream(Box::new(io::Cursor::new(value.to_owned())));
        Self::new(source, name.into(), RecordFormat::Raw)
    }

    fn new(source: Source, name: String, format: RecordFormat) -> Self {
        let source = BufReader::with_capacity(1 << 20, source);
        let (line, decoded) = Default::default();
        Self { source, name, format, line, decoded, line_number: 0, position_bytes: 0 }
    }

    /// Returns the next record and its line number, or `None` at the end. Errors name the file and
    /// the line.
    pub fn read_record(&mut self) -> anyhow::Result<Option<(&[u8], u64)>> {
        let has_record = match self.format {
            RecordFormat::Raw => self.read_whole_input(),
            _ => self.read_nonblank_line(),
        };
        if !has_record.with_context(|| self.format_location())? {
            return Ok(None);
        }
        if matches!(self.format, RecordFormat::Lines | RecordFormat::Raw) {
            return Ok(Some((&self.line, self.line_number)));
        }
        self.decoded.clear();
        let result = BASE64_STANDARD.decode_vec(self.line.trim_ascii(), &mut self.decoded);
        result.with_context(|| format!("{}: invalid base64", self.format_location()))?;
        if self.format == RecordFormat::Base64 {
            self.check_wrapping().with_context(|| self.format_location())?;
        }
        Ok(Some((&self.decoded, self.line_number)))
    }

    /// Returns the file and line of the last record, for error messages.
    pub fn format_location(&self) -> String {
        match self.format {
            RecordFormat::Raw => self.name.clone(),
            _ => format!("{}, line {}", self.name, self.line_number),
        }
    }

    pub fn get_line_number(&self) -> u64 {
        self.line_number
    }

    /// Returns `None` for a pipe.
    pub fn get_size_bytes(&self) -> Option<u64> {
        match self.source.get_ref() {
            Source::Stream(_) => None,
            Source::RegularFile { size_bytes, .. } => Some(*size_bytes),
        }
    }

    pub fn get_position_bytes(&self) -> u64 {
        self.position_bytes
    }

    /// Returns whether the next `read_record` may block on the source.
    pub fn is_buffer_empty(&self) -> bool {
        !self.source.buffer().trim_ascii_start().contains(&b'\n')
    }

    /// Fails if the next line can continue the value of the current one. For a pipe, this waits for
    /// that line, so that no fragment is ever returned.
    fn check_wrapping(&mut self) -> anyhow::Result<()> {
        let text = self.line.trim_ascii();
        if text.ends_with(b"=") {
            return Ok(());
        }
        let (width, line_number) = (text.len(), self.line_number);
        let has_next_line = self.read_nonblank_line()?;
        self.line_number = line_number;
        ensure!(
            !has_next_line,
            "the line has {width} columns and no padding, so it can be part of a wrapped value; encode each \
             record on one line (`base64 -w0`), and pass --format base64-lines to declare that each line is a record"
        );
        Ok(())
    }

    fn read_whole_input(&mut self) -> anyhow::Result<bool> {
        if std::mem::replace(&mut self.line_number, 1) == 1 {
            return Ok(false);
        }
        let mut source = self.source.by_ref().take(MAX_RECORD_BYTES as u64 + 1);
        self.position_bytes = source.read_to_end(&mut self.line)? as u64;
        ensure!(
            self.line.len() <= MAX_RECORD_BYTES,
            "the record is too large: limit_bytes={MAX_RECORD_BYTES}"
        );
        Ok(true)
    }

    fn read_nonblank_line(&mut self) -> anyhow::Result<bool> {
        loop {
            self.line.clear();
            self.line_number += 1;
            let mut source = self.source.by_ref().take(MAX_LINE_BYTES as u64 + 1);
            let size_bytes = source.read_until(b'\n', &mut self.line)?;
            if size_bytes == 0 {
                return Ok(false);
            }
            ensure!(
                size_bytes <= MAX_LINE_BYTES,
                "the record is too large: limit_bytes={MAX_RECORD_BYTES}"
            );
            self.position_bytes += size_bytes as u64;
            ensure!(
                self.line_number > 1 || !is_compressed(&self.line),
                "the input is compressed; decompress it first"
            );
            // Each of several concatenated files can start with a mark.
            self.line.drain(..self.line.len() - strip_byte_order_mark(&self.line).len());
            ensure!(
                !matches!(self.line[..], [0xff, 0xfe, ..] | [0xfe, 0xff, ..])
                    && !self.line.contains(&0),
                "the input is UTF-16 or binary; save it as UTF-8, or pass --format raw or base64"
            );
            ensure!(
                !starts_multiline_json(&self.line),
                "the input is truncated, or JSON on several lines; put each record on one line (`jq -c`), or pass \
                 --format raw for a single record"
            );
            self.line.pop_if(|byte| *byte == b'\n');
            self.line.pop_if(|byte| *byte == b'\r');
            if !self.line.trim_ascii().is_empty() {
                ensure!(
                    !self.line.contains(&b'\r'),
                    "the line contains a carriage return; end lines with LF or CRLF, or pass --format raw or base64"
                );
                return Ok(true);
            }
        }
    }
}

/// Recognizes gzip, Zstandard, ZIP, xz and bzip2.
fn is_compressed(first_line: &[u8]) -> bool {
    matches!(
        first_line,
        [0x1f, 0x8b, 8, ..]
            | [0x28, 0xb5, 0x2f, 0xfd, ..]
            | [b'P', b'K', 3, 4, ..]
            | [0xfd, b'7', b'z', b'X', b'Z', ..]
    ) || (first_line.starts_with(b"BZh") && first_line.get(4..10) == Some(b"1AY&SY"))
}

/// Returns whether `line`, with its ending, opens a JSON object or array that only more input can complete.
fn starts_multiline_json(line: &[u8]) -> bool {
    let is_incomplete =
        |json: &[u8]| serde_json::from_slice::<IgnoredAny>(json).is_err_and(|error| error.is_eof());
    // `serde_json` reports a number that ends before a required digit as invalid.
    matches!(line.trim_ascii_start(), [b'{' | b'[', ..])
        && (is_incomplete(line)
            || (!line.ends_with(b"\n") && is_incomplete(&[line, b"0"].concat())))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_all(content: &[u8], format: RecordFormat) -> anyhow::Result<Vec<Vec<u8>>> {
        let source = Box::new(io::Cursor::new(content.to_vec()));
        let mut reader = RecordReader::new(Source::Stream(source), "test".into(), format);
        std::iter::from_fn(|| {
            reader.read_record().map(|record| record.map(|(data, _)| data.to_vec())).transpose()
        })
        .collect()
    }

    #[test]
    fn ignores_bom_crlf_and_blank_lines() {
        let records = read_all(b"\xef\xbb\xbfa\r\n\r\n \n b\nc", RecordFormat::Lines).unwrap();
        assert_eq!(records, [&b"a"[..], b" b", b"c"]);
    }

    #[test]
    fn ignores_the_bom_of_each_concatenated_file() {
        let records = read_all("\u{feff}a\n\u{feff}b\n".as_bytes(), RecordFormat::Lines).unwrap();
        assert_eq!(records, [b"a", b"b"]);
    }

    #[test]
    fn accepts_lines_that_no_json_can_continue() {
        let lines = ["[INFO] started {", "{a, b},", "[1] done", "{\"text\":\"unterminated"];
        let records = read_all((lines.join("\n") + "\n").as_bytes(), RecordFormat::Lines).unwrap();
        assert_eq!(records, lines.map(str::as_bytes));
    }

    #[test]
    fn returns_each_padded_base64_record_of_a_live_pipe_without_the_next() {
        let (pipe, mut writer) = io::pipe().unwrap();
        rustix::io::ioctl_fionbio(&pipe, true).unwrap();
        struct StrictPipe(io::PipeReader);
        impl Read for StrictPipe {
            fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
                Ok(self.0.read(buffer).expect("the reader waits for a later line"))
            }
        }
        let source = Source::Stream(Box::new(StrictPipe(pipe)));
        let mut reader = RecordReader::new(source, "test".into(), RecordFormat::Base64);
        for size_bytes in [47, 20, 31, 64] {
            let line = BASE64_STANDARD.encode(vec![7; size_bytes]) + "\n";
            io::Write::write_all(&mut writer, line.as_bytes()).unwrap();
            assert_eq!(reader.read_record().unwrap().unwrap().0.len(), size_bytes);
        }
    }

    #[test]
    fn raw_format_keeps_every_byte() {
        assert_eq!(read_all(b"\xff\xfe\r\n", RecordFormat::Raw).unwrap(), [b"\xff\xfe\r\n"]);
    }

    #[test]
    fn rejects_input_that_lines_would_split_wrongly() {
        for (content, expected_cause) in [
            (&b"a\rb\r"[..], "carriage return"),
            (b"{\n  \"a\": 1\n}\n", "several lines"),
            (b"\xff\xfea\0\n\0", "UTF-16"),
            (b"\x1f\x8b\x08\0\na", "compressed"),
            (b"BZh91AY&SY\x01\na", "compressed"),
            (b"a\r\r\nb\r\r\n", "carriage return"),
            (b"\n{\n  \"a\": 1\n}\n", "several lines"),
            (b"{\"a\":1}\n{\r\n  \"a\": 2\r\n}", "several lines"),
            (b"[ {\n  \"a\" : 1\n} ]", "several lines"),
            (b"[{\"a\": 1},\n {\"a\": 2}]", "several lines"),
            (b"{ \"a\": 1\n, \"b\": 2 }", "several lines"),
            (b"{\"a\":{\"b\":1}\n,\"c\":2}", "several lines"),
            (b"[[1,2]\n,[3,4]]", "several lines"),
            (b"{\"a\":{\"b\":1}\r\n}\r\n", "several lines"),
            (b"{\"a\":1}\n{\"a\":25", "truncated"),
            (b"{\"a\":1}\n{\"a", "truncated"),
            (b"{\"a\":1}\n{\"a\":-", "truncated"),
            (b"{\"a\":1}\n{\"a\":-25.", "truncated"),
            (b"{\"a\":1}\n{\"a\":1e", "truncated"),
            (b"{\"a\":1}\n[1E+", "truncated"),
            (b"a\0\n\0", "UTF-16"),
            (b"\0a\0\n", "UTF-16"),
        ] {
            let message = format!("{:#}", read_all(content, RecordFormat::Lines).unwrap_err());
            assert!(message.contains(expected_cause), "{message}");
        }
    }

    #[test]
    fn a_second_pass_returns_only_checked_records() {
        let (line, line_count) = ("x".repeat(999), 3000);
        let content = format!("{line}\n").repeat(line_count);
        for (new_content, is_complete) in [
            (content[..1_500_500].to_owned(), false),
            (content[..1_500_000].to_owned(), false),
            (content.replace('x', "y"), false),
            (format!("{content}added\n"), true),
        ] {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, &content).unwrap();
            let mut reader = RecordReader::open(Some(file.path()), RecordFormat::Lines).unwrap();
            while reader.read_record().unwrap().is_some() {}
            reader.rewind_file().unwrap();
            std::fs::write(&file, new_content).unwrap();
            let mut record_count = 0;
            let result = loop {
                match reader.read_record() {
                    Ok(Some((record, _))) => assert!(record == line.as_bytes()),
                    result => break result.map(drop),
                }
                record_count += 1;
            };
            assert_eq!((result.is_ok(), record_count == line_count), (is_complete, is_complete));
        }
    }

    fn encode_lines(sizes_bytes: &[usize]) -> String {
        sizes_bytes.iter().map(|size| BASE64_STANDARD.encode(vec![7; *size]) + "\n").collect()
    }

    #[test]
    fn refuses_wrapped_base64_before_its_first_fragment() {
        let beyond_buffer = vec![100; 20_000];
        for records in [&[][..], &[10], &[100, 58], &beyond_buffer] {
            for value in [
                &[57, 57, 57, 29][..],
                &[48, 1],
                &[48, 48],
                &[57, 57],
                &[45, 3],
                &[60, 9],
                &[3, 3],
                &[30, 1],
                &[750, 9],
            ] {
                for ending in ["\n", "\r\n", " \n\n"] {
                    let content =
                        encode_lines(records) + &encode_lines(value).replace('\n', ending);
                    let error = read_all(content.as_bytes(), RecordFormat::Base64).unwrap_err();
                    let message = format!("{error:#}");
                    let location = format!("test, line {}: the line has", records.len() + 1);
                    assert!(message.starts_with(&location), "{message}");
                }
            }
        }
    }

    #[test]
    fn accepts_base64_records_that_are_unambiguous_or_declared() {
        for (format, sizes) in [
            (RecordFormat::Base64, &[48][..]),
            (RecordFormat::Base64, &[10, 43, 47, 56, 64, 57]),
            (RecordFormat::Base64Lines, &[48, 48, 48]),
            (RecordFormat::Base64Lines, &[57, 57, 9]),
        ] {
            let records = read_all((encode_lines(sizes) + "\n").as_bytes(), format).unwrap();
            assert_eq!(records.iter().map(Vec::len).collect::<Vec<_>>(), sizes);
        }
    }

    #[test]
    fn errors_name_the_line() {
        let error = read_all(b"/wA=\n\n!\n", RecordFormat::Base64).unwrap_err();
        assert_eq!(error.to_string(), "test, line 3: invalid base64");
    }
}

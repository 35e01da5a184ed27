//! The framing of an export file.
//!
//! A file is [`MAGIC`], a version byte and a sequence of frames. A frame is its length (4 bytes,
//! little-endian), a Zstandard-compressed [`Frame`] and a checksum: the BLAKE3 hash of every
//! earlier byte of the file. An altered, moved or missing frame therefore fails its checksum.

use std::io::{self, Read, Write};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    Digest, Error, Timestamp,
    codec::{decode_stored, encode_oldest_into, encode_stored},
    deployment::{Boundary, Deployment},
    pause::Skip,
    step::{Position, SnapshotManifest},
    version::FormatVersion,
};

use crate::{AuditError, span::Span, table_evidence::TableEvidence};

const MAGIC: &[u8; 15] = b"tailfold export";
/// Limits a frame before and after compression. A span holds the outputs of all timers before an
/// input, so only the length field bounds it.
const MAX_FRAME_BYTES: usize = u32::MAX as usize;
const COMPRESSION_LEVEL: i32 = 3;

/// A file has `Header`, `Module`s, `Chunk`s, `Span`s, at most one `ClosingTimers` and `End`, in that order.
#[derive(Serialize, Deserialize)]
pub enum Frame {
    Header {
        app: String,
        key: String,
        /// The state at the start of the period.
        snapshot: SnapshotManifest,
        /// The deployment boundaries within the period.
        boundaries: Vec<Boundary>,
        /// The inputs of the period that an operator skipped.
        #[serde(default, with = "tailfold_protocol::version::since_v2")]
        skips: Vec<Skip>,
        /// The bounds of the period, if they are times.
        #[serde(default, with = "tailfold_protocol::version::since_v5")]
        times: [Option<Timestamp>; 2],
    },
    /// One for the snapshot's running deployment, then one for each boundary.
    Module {
        deployment: Deployment,
        module: Bytes,
    },
    Chunk(Bytes),
    Span(Span),
    End {
        position: Position,
        state_digest: Digest,
    },
    /// The timers that follow the period's last input and were due by its end.
    ClosingTimers {
        /// The next input without its data and its cause, and the timers' outputs.
        span: Span,
        /// The position after the timers.
        end: Position,
    },
    /// Precedes a `Span` or the `ClosingTimers` whose transactions read tables.
    Tables(TableEvidence),
}

pub struct FrameWriter<W> {
    writer: W,
    hasher: blake3::Hasher,
}

impl<W: Write> FrameWriter<W> {
    pub fn new(writer: W) -> Self {
        Self { writer, hasher: blake3::Hasher::new() }
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hasher.update(bytes);
        self.writer.write_all(bytes)
    }

    /// The first call must include the header and the modules, which decide the file's version.
    /// Flushes after `Frame::End`.
    pub fn write_frames(&mut self, frames: &[Frame]) -> io::Result<()> {
        if self.hasher.count() == 0 {
            let versions = frames
                .iter()
                .map(|frame| encode_oldest_into(FormatVersion::V1, frame, &mut Vec::new()));
            self.write_bytes(MAGIC)?;
            self.write_bytes(&[versions.max().unwrap_or_default().into()])?;
        }
        frames.iter().try_for_each(|frame| self.write_frame(frame))
    }

    fn write_frame(&mut self, frame: &Frame) -> io::Result<()> {
        let content = encode_stored(frame);
        let compressed = zstd::bulk::compress(&content, COMPRESSION_LEVEL)?;
        let size_bytes = content.len().max(compressed.len());
        Error::check_size("a frame of the export", size_bytes, MAX_FRAME_BYTES)
            .map_err(io::Error::other)?;
        self.write_bytes(&(compressed.len() as u32).to_le_bytes())?;
        self.write_bytes(&compressed)?;
        self.write_bytes(self.hasher.finalize().as_bytes())?;
        if matches!(frame, Frame::End { .. }) { self.writer.flush() } else { Ok(()) }
    }
}

pub struct FrameReader<R> {
    reader: R,
    hasher: blake3::Hasher,
}

impl<R: Read> FrameReader<R> {
    pub fn new(reader: R) -> Result<Self, AuditError> {
        let mut reader = Self { reader, hasher: blake3::Hasher::new() };
        if reader.read_bytes(MAGIC.len())? != MAGIC {
            return Err(AuditError::InvalidExport(
                "it was not written by `tailfold export`".into(),
            ));
        }
        match reader.read_bytes(1)?[0] {
            version if FormatVersion::try_from(version).is_ok() => Ok(reader),
            version => Err(AuditError::InvalidExport(format!(
                "version={version}, supported_version={}",
                FormatVersion::LATEST
            ))),
        }
    }

    fn read_bytes(&mut self, length: usize) -> Result<Vec<u8>, AuditError> {
        let mut bytes = Vec::new();
        self.reader.by_ref().take(length as u64).read_to_end(&mut bytes)?;
        self.hasher.update(&bytes);
        if bytes.len() < length {
            let size_bytes = self.hasher.count();
            return Err(AuditError::InvalidExport(format!(
                "it is truncated or altered: it ends at byte {size_bytes}"
            )));
        }
        Ok(bytes)
    }

    pub fn read_frame(&mut self) -> Result<Frame, AuditError> {
        let start = self.hasher.count();
        let create_error = |problem: String| {
            AuditError::InvalidExport(format!("the frame at byte {start} {problem}"))
        };
        let length =
            u32::from_le_bytes(self.read_bytes(4)?.try_into().expect("4 bytes were read")) as usize;
        let compressed = self.read_bytes(length)?;
        if self.hasher.finalize() != self.read_bytes(blake3::OUT_LEN)?[..] {
            return Err(create_error("was altered: its checksum does not match".into()));
        }
        let mut content = Vec::new();
        zstd::Decoder::with_buffer(&compressed[..])
            .and_then(|decoder| decoder.take(MAX_FRAME_BYTES as u64).read_to_end(&mut content))
            .map_err(|error| create_error(format!("is malformed: {error}")))?;
        let frame =
            decode_stored(&content).map_err(|error| create_error(format!("has a {error}")))?;
        if matches!(frame, Frame::End { .. }) && self.reader.read(&mut [0])? > 0 {
            return Err(create_error("is the last, and other bytes follow it".into()));
        }
        Ok(frame)
    }
}

//! The byte layout of a connection. All integers are little-endian.
//!
//! ```text
//! preamble, in clear text:  "TFLD"  preamble_version: u16  lane: u16
//! frames, inside TLS:       size_bytes: u32  message
//! ```
//!
//! The preamble only routes the connection to an event loop. It grants nothing. The TLS
//! handshake negotiates the wire version: see `tls`.

use tailfold_protocol::{
    Error, LaneId,
    codec::{self, DecodeError, EncodeError},
    limits::MAX_FRAME_BYTES,
    message::{Message, UnsupportedMessage},
    version::FormatVersion,
};

pub const PREAMBLE_BYTES: usize = 8;
const MAGIC: [u8; 4] = *b"TFLD";
const PREAMBLE_VERSION: u16 = 1;
const HEADER_BYTES: usize = 4;
/// A buffer that becomes empty releases its capacity above this size.
pub(crate) const RETAINED_BUFFER_BYTES: usize = 4 << 20;

/// A violation of the framing protocol.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("the peer does not use the Tailfold native protocol: preamble=\"{}\"", .0.escape_ascii())]
    WrongMagic([u8; PREAMBLE_BYTES]),
    #[error(
        "unsupported preamble version: expected_version={PREAMBLE_VERSION}, actual_version={0}"
    )]
    UnsupportedVersion(u16),
    #[error("the frame is too large: size_bytes={0}, limit_bytes={MAX_FRAME_BYTES}")]
    TooLarge(usize),
    #[error("the frame is invalid: {0}")]
    Malformed(#[from] DecodeError),
    #[error("cannot send {cause} in wire version {version}")]
    Unsupported { cause: EncodeError, version: FormatVersion },
}

pub fn encode_preamble(lane: LaneId) -> [u8; PREAMBLE_BYTES] {
    let mut preamble = [0; PREAMBLE_BYTES];
    preamble[..4].copy_from_slice(&MAGIC);
    preamble[4..6].copy_from_slice(&PREAMBLE_VERSION.to_le_bytes());
    preamble[6..].copy_from_slice(&lane.0.to_le_bytes());
    preamble
}

pub fn decode_preamble(preamble: [u8; PREAMBLE_BYTES]) -> Result<LaneId, FrameError> {
    if preamble[..4] != MAGIC {
        return Err(FrameError::WrongMagic(preamble));
    }
    match u16::from_le_bytes([preamble[4], preamble[5]]) {
        PREAMBLE_VERSION => Ok(LaneId(u16::from_le_bytes([preamble[6], preamble[7]]))),
        version => Err(FrameError::UnsupportedVersion(version)),
    }
}

/// Appends the frame of `message` to `buffer`, which is unchanged after an error. For a request that
/// `version` lacks, appends nothing and returns the response that refuses it. An oversized response
/// is replaced by an error, so that the connection's other requests continue.
pub fn encode_frame(
    version: FormatVersion,
    message: &Message,
    buffer: &mut Vec<u8>,
) -> Result<Option<Box<Message>>, FrameError> {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; HEADER_BYTES]);
    if let Err(unsupported) = message.encode_for_peer(version, buffer) {
        buffer.truncate(start);
        return match unsupported {
            UnsupportedMessage::Request { id, error } => {
                Ok(Some(Box::new(Message::Response { id, result: Err(error) })))
            }
            UnsupportedMessage::Other(cause) => Err(FrameError::Unsupported { cause, version }),
        };
    }
    let size_bytes = buffer.len() - start - HEADER_BYTES;
    if size_bytes > MAX_FRAME_BYTES {
        buffer.truncate(start);
        let Message::Response { id, result: Ok(_) } = *message else {
            return Err(FrameError::TooLarge(size_bytes));
        };
        let (size_bytes, limit_bytes) = (size_bytes as u64, MAX_FRAME_BYTES as u64);
        let error = Error::TooLarge { name: "the response".into(), size_bytes, limit_bytes };
        return encode_frame(version, &Message::Response { id, result: Err(error) }, buffer);
    }
    buffer[start..start + HEADER_BYTES].copy_from_slice(&(size_bytes as u32).to_le_bytes());
    Ok(None)
}

/// Splits a byte stream into messages. A frame that lies within one chunk is decoded in place.
/// Memory grows with the bytes received, not with the size that a header declares.
#[derive(Default)]
pub struct FrameDecoder {
    partial_frame: Vec<u8>,
}

impl FrameDecoder {
    pub(crate) fn get_buffer(&mut self) -> &mut Vec<u8> {
        &mut self.partial_frame
    }

    /// Passes each message that `chunk` completes to `handle_message`. An error ends the stream.
    pub fn decode_chunk(
        &mut self,
        version: FormatVersion,
        mut chunk: &[u8],
        mut handle_message: impl FnMut(Message),
    ) -> Result<(), FrameError> {
        while !self.partial_frame.is_empty() {
            let missing_bytes = get_frame_size(&self.partial_frame)? - self.partial_frame.len();
            if missing_bytes == 0 {
                handle_message(codec::decode_value_in(
                    version,
                    &self.partial_frame[HEADER_BYTES..],
                )?);
                self.partial_frame.clear();
                self.partial_frame.shrink_to(RETAINED_BUFFER_BYTES);
            } else if chunk.is_empty() {
                return Ok(());
            } else {
                let (prefix, remainder) = chunk.split_at(missing_bytes.min(chunk.len()));
                self.partial_frame.extend_from_slice(prefix);
                chunk = remainder;
            }
        }
        while let Some((frame, remainder)) = chunk.split_at_checked(get_frame_size(chunk)?) {
            handle_message(codec::decode_value_in(version, &frame[HEADER_BYTES..])?);
            chunk = remainder;
        }
        self.partial_frame.extend_from_slice(chunk);
        Ok(())
    }
}

/// Returns the size of the first frame with its header, or of the header if that is incomplete.
fn get_frame_size(bytes: &[u8]) -> Result<usize, FrameError> {
    match bytes.first_chunk().map_or(0, |header| u32::from_le_bytes(*header) as usize) {
        size_bytes if size_bytes > MAX_FRAME_BYTES => Err(FrameError::TooLarge(size_bytes)),
        size_bytes => Ok(HEADER_BYTES + size_bytes),
    }
}

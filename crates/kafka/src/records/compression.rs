//! Decompression with a limit on the size of the result.

use std::io::{self, Read};

use kafka_protocol::ResponseError;
use tailfold_protocol::Error;

use crate::error::Refusal;

/// The limit of one batch's records after decompression.
pub(crate) const MAX_BATCH_BYTES: usize = 16 << 20;
const STEP_BYTES: usize = 256 << 10;
/// Starts the framing of the Java client, before two version numbers. librdkafka sends one raw block.
const XERIAL_MAGIC: &[u8] = b"\x82SNAPPY\0";
const XERIAL_HEADER_BYTES: usize = 16;

pub(super) fn check_batch_size(size_bytes: usize) -> Result<(), Refusal> {
    Error::check_size("the uncompressed batch", size_bytes, MAX_BATCH_BYTES)
        .map_err(|error| Refusal::new(ResponseError::MessageTooLarge, error))
}

/// Receives each size that a decompressed batch reaches, and returns whether that is permitted.
pub type ChargeFunction<'a> = &'a mut dyn FnMut(usize) -> bool;

pub(super) fn decompress_records(
    codec: i16,
    input: &[u8],
    charge: ChargeFunction<'_>,
) -> Result<Vec<u8>, Refusal> {
    let mut output = BoundedOutput { bytes: Vec::new(), charge };
    match codec {
        1 => output.read_stream(flate2::bufread::MultiGzDecoder::new(input))?,
        2 if input.starts_with(XERIAL_MAGIC) => output.read_xerial_blocks(input)?,
        2 => output.read_snappy_block(input)?,
        3 => output.read_stream(lz4_flex::frame::FrameDecoder::new(input))?,
        4 => output.read_stream(zstd::Decoder::with_buffer(input).map_err(describe_failure)?)?,
        _ => {
            let message = format!("unknown compression codec {codec}");
            return Err(Refusal::new(ResponseError::UnsupportedCompressionType, message));
        }
    }
    Ok(output.bytes)
}

fn describe_failure(error: impl Into<io::Error>) -> Refusal {
    Refusal::new(
        ResponseError::InvalidRecord,
        format!("cannot decompress the batch: {}", error.into()),
    )
}

struct BoundedOutput<'a> {
    bytes: Vec<u8>,
    charge: ChargeFunction<'a>,
}

impl BoundedOutput<'_> {
    fn charge_size(&mut self, size_bytes: usize) -> Result<(), Refusal> {
        check_batch_size(size_bytes)?;
        (self.charge)(size_bytes).then_some(()).ok_or_else(|| {
            Refusal::new(
                ResponseError::RequestTimedOut,
                "the token's share of the gateway's memory is in use",
            )
        })
    }

    fn read_stream(&mut self, mut decoder: impl Read) -> Result<(), Refusal> {
        while decoder
            .by_ref()
            .take(STEP_BYTES as u64)
            .read_to_end(&mut self.bytes)
            .map_err(describe_failure)?
            > 0
        {
            self.charge_size(self.bytes.len())?;
        }
        Ok(())
    }

    fn read_xerial_blocks(&mut self, input: &[u8]) -> Result<(), Refusal> {
        let mut remainder = input.get(XERIAL_HEADER_BYTES..).unwrap_or_default();
        while !remainder.is_empty() {
            let block;
            (block, remainder) = (remainder.split_first_chunk())
                .and_then(|(length, rest)| {
                    rest.split_at_checked(u32::from_be_bytes(*length) as usize)
                })
                .ok_or_else(|| describe_failure(io::ErrorKind::UnexpectedEof))?;
            self.read_snappy_block(block)?;
        }
        Ok(())
    }

    fn read_snappy_block(&mut self, block: &[u8]) -> Result<(), Refusal> {
        let start = self.bytes.len();
        let end = start + snap::raw::decompress_len(block).map_err(describe_failure)?;
        self.charge_size(end)?;
        self.bytes.resize(end, 0);
        let result = snap::raw::Decoder::new().decompress(block, &mut self.bytes[start..]);
        result.map(drop).map_err(describe_failure)
    }
}

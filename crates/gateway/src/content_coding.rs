//! Decompression of request bodies, so that a record never holds a transport encoding.

use std::io::{self, Read};

use axum::http::{
    HeaderMap, HeaderName, StatusCode,
    header::{CONTENT_ENCODING, TRANSFER_ENCODING},
};
use flate2::bufread::{MultiGzDecoder, ZlibDecoder};
use tailfold_protocol::Error;

use crate::error::ApiError;

/// 8 MiB, the largest window of the `zstd` content coding (RFC 9659).
const MAX_ZSTD_WINDOW_LOG: u32 = 23;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ContentCoding {
    Gzip,
    Deflate,
    Zstd,
}

impl ContentCoding {
    /// Returns the compression of a request's body, or `None` if it has none.
    pub(crate) fn from_headers(headers: &HeaderMap) -> Result<Option<Self>, ApiError> {
        // The HTTP server removes only the transfer coding `chunked`.
        let mut names = list_codings(headers, &CONTENT_ENCODING, "identity");
        names.extend(list_codings(headers, &TRANSFER_ENCODING, "chunked"));
        match names.join(", ").as_str() {
            "" => Ok(None),
            "gzip" | "x-gzip" => Ok(Some(Self::Gzip)),
            "deflate" => Ok(Some(Self::Deflate)),
            "zstd" => Ok(Some(Self::Zstd)),
            names => Err(ApiError::new(
                StatusCode::UNSUPPORTED_MEDIA_TYPE,
                "unsupported_encoding",
                format!("unsupported encoding {names:?}: expected one of gzip, deflate and zstd"),
            )),
        }
    }

    /// Decompresses the body called `name`, and stops once it exceeds `limit_bytes`. Blocks.
    pub(crate) fn decode_body(
        self,
        name: &str,
        mut encoded: &[u8],
        limit_bytes: usize,
    ) -> Result<Vec<u8>, Error> {
        let create_error = |cause: String| {
            Error::InvalidRequest(format!("{name} does not match its encoding {self:?}: {cause}"))
        };
        let mut decoded = Vec::new();
        self.create_decoder(&mut encoded)
            .and_then(|decoder| decoder.take(limit_bytes as u64 + 1).read_to_end(&mut decoded))
            .map_err(|error| create_error(error.to_string()))?;
        Error::check_size(&format!("{name}, once decompressed,"), decoded.len(), limit_bytes)?;
        if !encoded.is_empty() {
            return Err(create_error(format!("{} bytes follow the stream", encoded.len())));
        }
        Ok(decoded)
    }

    fn create_decoder<'a>(self, encoded: impl io::BufRead + 'a) -> io::Result<Box<dyn Read + 'a>> {
        Ok(match self {
            Self::Gzip => Box::new(MultiGzDecoder::new(encoded)),
            Self::Deflate => Box::new(ZlibDecoder::new(encoded)),
            Self::Zstd => {
                let mut decoder = zstd::Decoder::with_buffer(encoded)?;
                decoder.window_log_max(MAX_ZSTD_WINDOW_LOG)?;
                Box::new(decoder)
            }
        })
    }
}

/// Returns the lowercase elements of a header's list, except `ignored`.
fn list_codings(headers: &HeaderMap, header: &HeaderName, ignored: &str) -> Vec<String> {
    let values = headers.get_all(header).iter();
    let elements = values.flat_map(|value| value.as_bytes().split(|byte| *byte == b','));
    let names = elements.map(|name| String::from_utf8_lossy(name.trim_ascii()).to_lowercase());
    names.filter(|name| !name.is_empty() && name != ignored).collect()
}

#[cfg(test)]
mod tests {
    use flate2::{
        Compression,
        bufread::{GzEncoder, ZlibEncoder},
    };

    use super::*;

    fn encode_body(coding: ContentCoding, body: &[u8]) -> Vec<u8> {
        let (mut encoded, level) = (Vec::new(), Compression::default());
        match coding {
            ContentCoding::Gzip => GzEncoder::new(body, level).read_to_end(&mut encoded),
            ContentCoding::Deflate => ZlibEncoder::new(body, level).read_to_end(&mut encoded),
            ContentCoding::Zstd => return zstd::encode_all(body, 0).unwrap(),
        }
        .unwrap();
        encoded
    }

    #[test]
    fn decodes_only_a_complete_stream_within_the_limit() {
        for coding in [ContentCoding::Gzip, ContentCoding::Deflate, ContentCoding::Zstd] {
            let body = b"payment ".repeat(1000);
            let encoded = encode_body(coding, &body);
            let decode = |encoded: &[u8]| coding.decode_body("the body", encoded, body.len());
            assert_eq!(decode(&encoded).as_ref(), Ok(&body));
            for length in 0..encoded.len() {
                assert!(decode(&encoded[..length]).is_err(), "{coding:?}, length={length}");
            }
            assert!(decode(&[&encoded[..], b"x"].concat()).is_err(), "{coding:?}");
            let oversized = decode(&encode_body(coding, &vec![0; 1 << 20]));
            assert!(matches!(oversized, Err(Error::TooLarge { size_bytes: 8001, .. })));
        }
    }
}

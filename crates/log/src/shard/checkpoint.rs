//! Encodes a shard's state in its active version, and decodes that of any version.

use tailfold_protocol::{
    codec::{
        DecodeError, decode_value_in, encode_into_in, read_version_marker, write_version_marker,
    },
    version::FormatVersion,
};

use super::{checkpoint_v1::CheckpointV1, state::ShardState};

impl ShardState {
    pub fn encode_checkpoint(&self) -> Vec<u8> {
        let (version, mut bytes) = (self.active_version, Vec::new());
        write_version_marker(version, &mut bytes);
        let result = match version {
            FormatVersion::V1 => encode_into_in(version, &CheckpointV1::from(self), &mut bytes),
            FormatVersion::V2 => encode_into_in(version, self, &mut bytes),
        };
        result.expect("the state results from entries of the active version");
        bytes
    }

    pub fn decode_checkpoint(mut bytes: &[u8]) -> Result<Self, DecodeError> {
        let version = read_version_marker(&mut bytes)?;
        Ok(match version {
            FormatVersion::V1 => decode_value_in::<CheckpointV1>(version, bytes)?.into(),
            FormatVersion::V2 => decode_value_in(version, bytes)?,
        })
    }
}

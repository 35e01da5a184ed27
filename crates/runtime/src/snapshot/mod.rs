//! Snapshots: the pages that differ from the initial memory, and the mutable globals.

mod capture;
mod decoder;
mod format;

pub use self::{
    capture::Capture,
    decoder::{RestoredState, SnapshotDecoder},
    format::{CapturedSnapshot, EncodedSnapshot},
};

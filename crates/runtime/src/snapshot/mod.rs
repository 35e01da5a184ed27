//! Snapshots: the pages that differ from the initial memory, and the mutable globals.

mod capture;
mod format;

pub use self::{
    capture::Capture,
    format::{CapturedSnapshot, EncodedSnapshot, RestoredState, restore_instance},
};

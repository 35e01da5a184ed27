//! Creates the configuration and certificates of a cluster, and runs a cluster as processes on
//! one machine.

mod directory;
mod error;
mod join_file;
mod layout;
mod local;
mod ports;
mod process;
mod readiness;
mod rotation;

pub use directory::{ClusterDirectory, ClusterSettings, NodeSpec};
pub use error::ClusterError;
pub use join_file::JoinFile;
pub use layout::LocalOptions;
pub use local::{ClusterFile, LocalCluster, NodeEntry};
pub use ports::PortAllocator;
pub use rotation::RotationStep;
pub use rustix::process::Signal;

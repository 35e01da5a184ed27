//! The Rust client.
//!
//! [`Client`] is a cloneable handle to event-loop threads that run a [`core::ClientCore`]. Its
//! futures work on any executor.
//!
//! ```no_run
//! # async fn run_example() -> Result<(), Box<dyn std::error::Error>> {
//! use tailfold_client::{Client, ClientConfig, SubscribeOptions};
//! use tailfold_protocol::records::AppendRecord;
//!
//! let client = Client::connect(ClientConfig::load("tailfold-data".as_ref())?).await?;
//! let app = client.find_application("ledger").await?;
//! let mut subscription = client.subscribe(app, SubscribeOptions::default()).await?;
//! client.append(&AppendRecord { app, key: "4711", idempotency_key: b"", data: b"{}" }).await?;
//! for output in subscription.next_batch().await?.outputs.iter() {
//!     println!("{:?}", output?);
//! }
//! # Ok(())
//! # }
//! ```

#![expect(clippy::disallowed_methods, reason = "only `core` is a state machine")]

/// Returns the content of a response of the expected variant, or an error.
macro_rules! expect_variant {
    ($response:expr, $variant:path) => {
        match $response {
            $variant(content) => Ok(content),
            _ => Err($crate::error::describe_wrong_response(stringify!($variant))),
        }
    };
}

mod access_log;
mod administration;
mod backup;
mod batch;
mod call;
mod changes;
mod client;
mod config;
pub mod core;
mod cursor;
mod deletion;
mod driver;
mod error;
mod faults;
mod follower;
mod import;
mod key_lookup;
mod legal_holds;
mod listing;
mod live_query;
mod map_cache;
mod modules;
mod overrides;
mod pauses;
mod portable_producer;
mod producer;
mod reads;
mod releases;
mod restore_pause;
mod subscription;
mod subscription_budget;
mod tables;

pub use administration::{ClusterStatus, LogNodeStatus, generate_token};
pub use backup::ClusterBackup;
pub use batch::{PendingBatch, Receipt, RecordBatch};
pub use call::CallResult;
pub use changes::ChangeContext;
pub use client::Client;
pub use config::{ADMIN_CLIENT_DIRECTORY, ClientConfig};
pub use cursor::Cursor;
pub use driver::DrivenCore;
pub use error::{AppendError, ConnectError};
pub use faults::{Fault, FaultSelection, RedriveSummary, TimerChanges, TimerReplay};
pub use follower::OutputFollower;
pub use import::{ImportSource, ImportedFile, RecordSlice, build_line_error};
pub use listing::WorkloadFilter;
pub use live_query::{LiveState, QueryError};
pub use portable_producer::{NEW_PRODUCER, PortableProducer};
pub use producer::{PendingAppend, Producer};
pub use releases::CopyOptions;
pub use restore_pause::{DRAIN_REMEDY, RestoreProgress, describe_drain, list_app_names};
pub use subscription::{Start, SubscribeOptions, Subscription};
pub use tables::{TableEdit, TableReader, TableReport, TableRow, build_table};

pub use self::core::OutputChunk;

/// Runs a future of this crate to completion on the calling thread, inside or outside a runtime.
pub fn block_on<F: Future>(future: F) -> F::Output {
    pollster::block_on(tokio::task::coop::unconstrained(future))
}

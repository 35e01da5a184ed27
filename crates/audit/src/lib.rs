//! Replay of past states, explanation and verification.
//!
//! An [`Auditor`] reads committed history through a client and folds it with the runtime that
//! agents use. The workload's owner is not involved.
//!
//! # Invariants
//!
//! - Every replay is compared with the committed history, so a wrong replay is an error and never
//!   an answer.
//! - A refusal depends on the audit horizon, not on what is still stored.

mod admission;
mod auditor;
mod authors;
mod backtest;
mod bulk_replay;
mod deferred_job;
mod dry_run;
mod effects;
mod error;
mod explain;
mod export;
mod export_file;
mod history;
mod period;
mod redrive;
mod replay;
mod replay_pool;
mod report;
mod source;
mod span;
mod state;
mod state_diff;
mod states;
mod table_evidence;
mod tables;
mod trial;
mod verify;

pub use crate::{
    auditor::Auditor,
    backtest::*,
    dry_run::*,
    effects::{CauseReport, EffectReport},
    error::AuditError,
    export::verify_export,
    report::*,
    states::*,
    tables::{LookupReport, TableLoader, TableVersionReport},
    trial::{CandidateFault, OutputDifference},
};
pub use authors::{AuthorReport, AuthorSummary};

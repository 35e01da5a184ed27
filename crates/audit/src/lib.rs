//! Replay of past states, explanation and verification.
#![allow(unused_variables)]

mod error;
mod report;

use std::io::{Read, Write};

use bytes::Bytes;
use tailfold_client::Client;
use tailfold_runtime::Runtime;

pub use crate::{error::AuditError, report::*};

/// Answers audit requests with bounded concurrency. Clones share the limit and the module cache.
/// Every method needs a Tokio runtime, and replays on its blocking threads.
#[derive(Clone)]
pub struct Auditor {}

impl Auditor {
    pub fn new(runtime: Runtime) -> Self {
        Self {}
    }

    pub async fn fetch_state(
        &self,
        client: &Client,
        app: &str,
        key: &str,
        point: StatePoint,
        query_argument: &[u8],
    ) -> Result<StateReport, AuditError> {
        todo!()
    }

    pub async fn explain_period(
        &self,
        client: &Client,
        app: &str,
        key: &str,
        period: Period,
        input_limit: u32,
    ) -> Result<Explanation, AuditError> {
        todo!()
    }

    /// Verifies one workload, or all of them if `key` is `None`. `report_progress` receives the
    /// number of inputs replayed since its last call.
    pub async fn verify_history(
        &self,
        client: &Client,
        app: &str,
        key: Option<&str>,
        report_progress: impl Fn(u64) + Send + Sync + 'static,
    ) -> Result<Verification, AuditError> {
        todo!()
    }

    /// Verifies `period` and writes it to `writer` on a blocking thread. A refusal of the period
    /// precedes the first write.
    pub async fn export_period(
        &self,
        client: &Client,
        app: &str,
        key: &str,
        period: Period,
        writer: impl Write + Send + 'static,
    ) -> Result<WorkloadVerification, AuditError> {
        todo!()
    }

    pub async fn list_deployments(
        &self,
        client: &Client,
        app: &str,
        key: Option<&str>,
    ) -> Result<Vec<DeploymentReport>, AuditError> {
        todo!()
    }

    pub async fn run_candidate(
        &self,
        client: &Client,
        app: &str,
        source: Bytes,
        options: DryRunOptions,
    ) -> Result<DryRunReport, AuditError> {
        todo!()
    }
}

/// Verifies an export with no cluster. Blocks.
pub fn verify_export(
    runtime: &Runtime,
    reader: impl Read,
) -> Result<WorkloadVerification, AuditError> {
    todo!()
}

//! The resources that audit requests share: concurrency limits and compiled programs.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use tailfold_protocol::{
    Error,
    deployment::{Deployment, GuestLimits},
};
use tailfold_runtime::{PreparedModule, Program, Runtime};
use tokio::sync::Semaphore;

use crate::{
    AuditError,
    admission::{Admission, RequestLimit},
};

/// State queries and explanations.
const MAX_CONCURRENT_QUERIES: usize = 16;
/// Verifications, exports and dry runs. They have their own limit because they can run for hours.
const MAX_CONCURRENT_SCANS: usize = 4;
const MAX_REPLAY_THREADS: usize = 8;
const PROGRAM_CACHE_COUNT: usize = 32;

/// A program and the instrumented module that it was compiled from.
#[derive(Clone)]
pub(crate) struct LoadedProgram {
    pub program: Program,
    pub module: Bytes,
}

struct Resources {
    runtime: Runtime,
    query_limit: RequestLimit,
    scan_limit: RequestLimit,
    thread_permits: Arc<Semaphore>,
    /// Oldest first.
    programs: Mutex<VecDeque<LoadedProgram>>,
}

/// Answers audit requests with bounded concurrency. Clones share the limits and the module cache.
/// Every method needs a Tokio runtime, and replays on its blocking threads.
#[derive(Clone)]
pub struct Auditor(Arc<Resources>);

impl Auditor {
    pub fn new(runtime: Runtime) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self(Arc::new(Resources {
            runtime,
            query_limit: RequestLimit::new("state queries", MAX_CONCURRENT_QUERIES),
            scan_limit: RequestLimit::new(
                "verifications, exports and dry runs",
                MAX_CONCURRENT_SCANS,
            ),
            thread_permits: Semaphore::new((core_count / 2).clamp(2, MAX_REPLAY_THREADS)).into(),
            programs: Mutex::default(),
        }))
    }

    pub(crate) fn get_runtime(&self) -> Runtime {
        self.0.runtime.clone()
    }

    /// Validates, instruments and compiles a module on a replay thread.
    pub async fn prepare_module(
        &self,
        source: Bytes,
        limits: GuestLimits,
    ) -> Result<PreparedModule, AuditError> {
        let runtime = self.get_runtime();
        self.run_job(move || Ok(runtime.prepare_module(&source, &limits)?)).await
    }

    pub(crate) async fn admit_query(&self) -> Result<Arc<Admission>, Error> {
        self.0.query_limit.admit_request().await
    }

    pub(crate) async fn admit_scan(&self) -> Result<Arc<Admission>, Error> {
        self.0.scan_limit.admit_request().await
    }

    /// Runs `job` on one of a limited number of threads.
    pub(crate) async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> Result<T, AuditError> + Send + 'static,
    ) -> Result<T, AuditError> {
        let permit = self.0.thread_permits.clone().acquire_owned().await;
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            job()
        });
        task.await.map_err(std::io::Error::from)?
    }

    /// Returns the cached program of `deployment`, or awaits `module` and compiles it.
    pub(crate) async fn load_program(
        &self,
        deployment: &Deployment,
        module: impl Future<Output = Result<Bytes, Error>>,
    ) -> Result<LoadedProgram, AuditError> {
        let lock_cache = || self.0.programs.lock().expect("no panic holds the lock");
        // `created_at` differs between shards.
        let is_match = |loaded: &&LoadedProgram| {
            let cached = loaded.program.get_deployment();
            Deployment { created_at: deployment.created_at, ..cached.clone() } == *deployment
        };
        if let Some(loaded) = lock_cache().iter().find(is_match) {
            return Ok(loaded.clone());
        }
        let runtime = self.get_runtime();
        let deployment = deployment.clone();
        let module = module.await?;
        let compile = move || {
            Ok(LoadedProgram { program: runtime.load_program(&deployment, &module)?, module })
        };
        let loaded = self.run_job(compile).await?;
        let mut programs = lock_cache();
        if programs.len() >= PROGRAM_CACHE_COUNT {
            programs.pop_front();
        }
        programs.push_back(loaded.clone());
        Ok(loaded)
    }
}

//! The resources that audit requests share: concurrency limits and compiled programs.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use tailfold_client::Client;
use tailfold_fair_limit::{FairLimit, FairLimitConfig, Requester, ThrottleSet};
use tailfold_protocol::{
    AppId, Error,
    deployment::{Deployment, GuestLimits},
    memory::MemoryBudget,
    throttle::ThrottledResource,
};
use tailfold_runtime::{PreparedModule, Program, Runtime};
use tokio::sync::Semaphore;

use crate::{
    AuditError,
    admission::{Admission, RequestLimit},
    replay_pool::{ReplayPool, Reservation},
    source::WorkloadSource,
    tables::{TableCache, TableLoader},
};

/// State queries and explanations. Of this and the next limits, one token gets half.
const MAX_CONCURRENT_QUERIES: usize = 64;
/// Verifications, exports, state scans, dry runs and backtests, which can run for hours.
const MAX_CONCURRENT_SCANS: usize = 8;
const MIN_REPLAY_THREADS: usize = 8;
const MAX_REPLAY_THREADS: usize = 16;
const MAX_WAITING_QUERIES: usize = 1024;
/// Each can occupy a blocked thread.
const MAX_WAITING_REPLAYS: usize = 128;
/// The memory for replays in a process without a budget.
const DEFAULT_MEMORY_BYTES: usize = 8 << 30;
const PROGRAM_CACHE_COUNT: usize = 32;

/// A program and the instrumented module that it was compiled from.
#[derive(Clone)]
pub(crate) struct LoadedProgram {
    pub program: Program,
    pub module: Bytes,
}

/// Where jobs run.
#[derive(Clone, Copy)]
enum Threads {
    Blocking { count: usize, bulk_job_count: usize },
    Inline,
}

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

struct Resources {
    pool: Arc<ReplayPool>,
    query_limit: RequestLimit,
    scan_limit: RequestLimit,
    /// Oldest first.
    programs: Mutex<VecDeque<LoadedProgram>>,
    tables: TableCache,
}

/// Answers audit requests with bounded concurrency. Clones share the limits and the module cache.
/// Every method needs a Tokio runtime, and replays on its blocking threads.
#[derive(Clone)]
pub struct Auditor {
    resources: Arc<Resources>,
    pub(crate) reservation: Arc<Reservation>,
}

impl Auditor {
    pub fn new(runtime: Runtime) -> Self {
        Self::with_budget(
            runtime,
            &MemoryBudget::new(DEFAULT_MEMORY_BYTES),
            &ThrottleSet::default(),
        )
    }

    /// For a process that runs one scan at a time: the scan can use every core, and its states half of
    /// `memory_bytes`.
    pub fn with_all_cores(runtime: Runtime, memory_bytes: usize) -> Self {
        // One token gets half of a capacity, and large states get half as many threads as small ones.
        let threads = Threads::Blocking { count: 4 * count_cores(), bulk_job_count: count_cores() };
        Self::with_threads(runtime, memory_bytes, &ThrottleSet::default(), threads)
    }

    /// Returns an auditor that runs each job in its caller's task, as a simulation needs.
    pub fn new_without_threads(runtime: Runtime) -> Self {
        Self::with_threads(runtime, DEFAULT_MEMORY_BYTES, &ThrottleSet::default(), Threads::Inline)
    }

    /// Keeps replays within the limit of `memory`, and adds delayed requesters to `throttles`.
    pub fn with_budget(runtime: Runtime, memory: &MemoryBudget, throttles: &ThrottleSet) -> Self {
        let count = count_cores().clamp(MIN_REPLAY_THREADS, MAX_REPLAY_THREADS);
        let threads = Threads::Blocking { count, bulk_job_count: count };
        Self::with_threads(runtime, memory.get_limit_bytes(), throttles, threads)
    }

    fn with_threads(
        runtime: Runtime,
        memory_bytes: usize,
        throttles: &ThrottleSet,
        threads: Threads,
    ) -> Self {
        let create_limit = |description, capacity, max_waiter_count| {
            let (resource, throttles) = (ThrottledResource::Replays, throttles.clone());
            FairLimit::new(FairLimitConfig {
                description,
                resource,
                capacity,
                max_waiter_count,
                throttles,
            })
        };
        let (thread_count, bulk_job_count) = match threads {
            Threads::Blocking { count, bulk_job_count } => (count, bulk_job_count),
            Threads::Inline => (MIN_REPLAY_THREADS, MIN_REPLAY_THREADS),
        };
        let quarter_bytes = memory_bytes / 4;
        let pool = Arc::new(ReplayPool {
            runtime,
            bulk_job_count,
            runs_inline: matches!(threads, Threads::Inline),
            threads: create_limit("the replay threads", thread_count, MAX_WAITING_REPLAYS),
            small_memory: create_limit(
                "the bytes for small states",
                quarter_bytes,
                MAX_WAITING_REPLAYS,
            ),
            large_memory: create_limit(
                "the bytes for large states",
                3 * quarter_bytes,
                MAX_WAITING_REPLAYS,
            ),
        });
        let create_request_limit = |description, count| {
            RequestLimit::new(create_limit(description, count, MAX_WAITING_QUERIES))
        };
        let reservation = Reservation::new(pool.clone(), Requester::default(), None, None);
        let resources = Arc::new(Resources {
            pool,
            query_limit: create_request_limit(
                "the concurrent state queries",
                MAX_CONCURRENT_QUERIES,
            ),
            scan_limit: create_request_limit(
                "the concurrent verifications, exports, state scans, dry runs and backtests",
                MAX_CONCURRENT_SCANS,
            ),
            programs: Mutex::default(),
            tables: TableCache::default(),
        });
        Self { resources, reservation }
    }

    /// Returns a handle whose requests use the shares of the token named `token`.
    pub fn with_token(&self, token: String) -> Self {
        self.with_requester(Requester { token, ..Requester::default() }, None)
    }

    /// Returns a handle with a reservation for one workload's replay. A query's handle has one.
    pub(crate) fn with_workload(&self, source: &WorkloadSource) -> Self {
        match self.reservation.requester.key {
            Some(_) => self.clone(),
            None => self.with_requester(self.create_requester(source.app, Some(&source.key)), None),
        }
    }

    /// Like [`Self::with_workload`], and each job also needs one of `job_permits`.
    pub(crate) fn with_bulk_workload(
        &self,
        source: &WorkloadSource,
        job_permits: Arc<Semaphore>,
    ) -> Self {
        let requester = self.create_requester(source.app, Some(&source.key));
        let reservation =
            Reservation::new(self.resources.pool.clone(), requester, None, Some(job_permits));
        Self { resources: self.resources.clone(), reservation }
    }

    fn with_requester(&self, requester: Requester, query: Option<&Arc<Admission>>) -> Self {
        let reservation = Reservation::new(
            self.resources.pool.clone(),
            requester,
            query.map(Arc::downgrade),
            None,
        );
        Self { resources: self.resources.clone(), reservation }
    }

    fn create_requester(&self, app: AppId, key: Option<&str>) -> Requester {
        Requester {
            app: Some(app),
            token: self.reservation.requester.token.clone(),
            key: key.map(Into::into),
        }
    }

    pub(crate) fn create_table_loader(&self, source: &WorkloadSource) -> TableLoader {
        self.resources.tables.create_loader(source)
    }

    pub(crate) fn get_pool(&self) -> &ReplayPool {
        &self.resources.pool
    }

    pub(crate) fn get_runtime(&self) -> Runtime {
        self.resources.pool.runtime.clone()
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

    /// Returns the handle for the query's replay, its source, and the permit that it must hold.
    pub(crate) async fn admit_query(
        &self,
        client: &Client,
        app: &str,
        key: &str,
    ) -> Result<(Self, WorkloadSource, Arc<Admission>), Error> {
        let app = client.find_application(app).await?;
        let requester = self.create_requester(app, Some(key));
        let admission = self.resources.query_limit.admit_request(requester.clone()).await?;
        let source = WorkloadSource::new(client, app, key.into(), &admission);
        Ok((self.with_requester(requester, Some(&admission)), source, admission))
    }

    pub(crate) async fn admit_scan(&self, app: AppId) -> Result<Arc<Admission>, Error> {
        self.resources.scan_limit.admit_request(self.create_requester(app, None)).await
    }

    /// Runs `job` on one of a limited number of threads.
    pub(crate) async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> Result<T, AuditError> + Send + 'static,
    ) -> Result<T, AuditError> {
        match &self.reservation.requester {
            Requester { key: Some(_), .. } => self.reservation.run_job(job).await,
            // Outside a replay, no instance outlives its job.
            requester => {
                self.with_requester(requester.clone(), None).reservation.run_job(job).await
            }
        }
    }

    /// Returns the cached program of `deployment`, or awaits `module` and compiles it.
    pub(crate) async fn load_program(
        &self,
        deployment: &Deployment,
        module: impl Future<Output = Result<Bytes, Error>>,
    ) -> Result<LoadedProgram, AuditError> {
        let lock_cache = || self.resources.programs.lock().expect("no panic holds the lock");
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

//! The threads and the memory of replays.
//!
//! A replay reserves memory as its guest's memory grows. Once that is large, it leaves the limits
//! of small replays for a limit of its own, so that a query of a small state never waits for it.

use std::{
    sync::{
        Arc, Mutex, OnceLock, Weak,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tailfold_fair_limit::{FairLimit, FairPermit, Requester};
use tailfold_protocol::Error;
use tailfold_runtime::{CallMonitor, Runtime, run_monitored};
use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore, watch},
    task::JoinHandle,
};

use crate::{
    AuditError,
    admission::{ADMISSION_TIMEOUT, Admission},
};

const MAX_SMALL_STATE_BYTES: usize = 4 << 20;
/// Besides the state, a replay holds its chunks or an undo log, and a copy for the digest.
const STATE_COPY_COUNT: usize = 3;
const MIN_RESERVED_BYTES: usize = 1 << 20;
/// A call that is checking its monitor can miss an interruption, so it is repeated.
const INTERRUPT_INTERVAL: Duration = Duration::from_millis(5);

pub struct ReplayPool {
    pub runtime: Runtime,
    /// The running jobs of small replays.
    pub threads: Arc<FairLimit>,
    /// In bytes, as is `large_memory`.
    pub small_memory: Arc<FairLimit>,
    pub large_memory: Arc<FairLimit>,
    /// The jobs of one bulk replay that run or wait for a thread.
    pub bulk_job_count: usize,
    /// Whether each job runs in its task, without a monitor.
    pub runs_inline: bool,
}

/// What one workload's replay holds until it ends.
pub struct Reservation {
    pool: Arc<ReplayPool>,
    pub requester: Requester,
    /// Set for a query, which is refused after a timeout. A scan waits instead.
    query_admission: Option<Weak<Admission>>,
    /// Set for a bulk replay, so that few of its jobs wait in the pool ahead of a query.
    job_permits: Option<Arc<Semaphore>>,
    memory: tokio::sync::Mutex<FairPermit>,
    is_large: AtomicBool,
    reserved_bytes: AtomicUsize,
}

impl Reservation {
    pub fn new(
        pool: Arc<ReplayPool>,
        requester: Requester,
        query_admission: Option<Weak<Admission>>,
        job_permits: Option<Arc<Semaphore>>,
    ) -> Arc<Self> {
        let memory = pool.small_memory.create_permit(requester.clone()).into();
        Arc::new(Self {
            pool,
            requester,
            query_admission,
            job_permits,
            memory,
            is_large: AtomicBool::new(false),
            reserved_bytes: MIN_RESERVED_BYTES.into(),
        })
    }

    /// Returns how many reservations of this size take half of a token's share for small states.
    pub fn count_fitting_reservations(&self) -> usize {
        self.pool.small_memory.get_capacity() / 4 / self.reserved_bytes.load(Relaxed)
    }

    /// Waits for the memory that a replay needs for a state of `state_bytes`.
    pub async fn reserve_memory(&self, state_bytes: usize) -> Result<(), Error> {
        let (pool, mut memory) = (&self.pool, self.memory.lock().await);
        let mut size_bytes = (state_bytes * STATE_COPY_COUNT).max(MIN_RESERVED_BYTES);
        if state_bytes > MAX_SMALL_STATE_BYTES {
            if !self.is_large.swap(true, Relaxed) {
                *memory = pool.large_memory.create_permit(self.requester.clone());
                self.query_admission
                    .iter()
                    .flat_map(Weak::upgrade)
                    .for_each(|admission| admission.release_permit());
            }
            // Large replays need no thread permit, so this bounds their threads.
            size_bytes = size_bytes
                .max(pool.large_memory.get_capacity() / (pool.threads.get_capacity() / 2));
        }
        self.reserved_bytes.fetch_max(size_bytes, Relaxed);
        memory.grow_to(size_bytes, self.query_admission.as_ref().map(|_| ADMISSION_TIMEOUT)).await
    }

    /// Runs `job` on a blocking thread. Dropping the future cancels the job's guest calls.
    pub async fn run_job<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce() -> Result<T, AuditError> + Send + 'static,
    ) -> Result<T, AuditError> {
        if self.pool.runs_inline {
            return job();
        }
        let job_permit = match &self.job_permits {
            Some(permits) => permits.clone().acquire_owned().await.ok(),
            None => None,
        };
        let mut thread = self.pool.threads.create_permit(self.requester.clone());
        thread.grow_to(usize::from(!self.is_large.load(Relaxed)), None).await?;
        let (caller, caller_handle) = watch::channel(());
        let monitor = Arc::new(JobMonitor {
            reservation: self.clone(),
            thread: thread.into(),
            job_permit: job_permit.into(),
            caller,
            refusal: OnceLock::new(),
        });
        let task = tokio::task::spawn_blocking(move || {
            let result = run_monitored(monitor.clone(), job);
            monitor.refusal.get().map_or(result, |refusal| Err(refusal.clone().into()))
        });
        let mut job =
            RunningJob { task, runtime: self.pool.runtime.clone(), _caller_handle: caller_handle };
        (&mut job.task).await.map_err(std::io::Error::from)?
    }
}

struct JobMonitor {
    reservation: Arc<Reservation>,
    thread: Mutex<FairPermit>,
    job_permit: Mutex<Option<OwnedSemaphorePermit>>,
    /// Closed when the caller has left.
    caller: watch::Sender<()>,
    refusal: OnceLock<Error>,
}

impl CallMonitor for JobMonitor {
    fn is_cancelled(&self) -> bool {
        self.caller.is_closed()
    }

    fn reserve_memory(&self, size_bytes: usize) -> bool {
        // The replays that hold the memory need threads in order to release it.
        let mut thread = self.thread.lock().expect("no panic holds the lock");
        let reserve = async {
            let mut reservation = std::pin::pin!(self.reservation.reserve_memory(size_bytes));
            match futures_util::poll!(&mut reservation) {
                std::task::Poll::Ready(result) => result?,
                std::task::Poll::Pending => {
                    thread.shrink_to(0);
                    self.job_permit.lock().expect("no panic holds the lock").take();
                    reservation.await?;
                }
            }
            let thread_count = usize::from(!self.reservation.is_large.load(Relaxed));
            thread.shrink_to(thread_count);
            thread.grow_to(thread_count, None).await
        };
        Handle::current().block_on(async {
            tokio::select! {
                result = reserve => result.map_err(|refusal| self.refusal.set(refusal)).is_ok(),
                () = self.caller.closed() => false,
            }
        })
    }
}

struct RunningJob<T> {
    task: JoinHandle<T>,
    runtime: Runtime,
    _caller_handle: watch::Receiver<()>,
}

impl<T> Drop for RunningJob<T> {
    fn drop(&mut self) {
        if !self.task.is_finished()
            && let Ok(executor) = Handle::try_current()
        {
            let (task, runtime) = (self.task.abort_handle(), self.runtime.clone());
            executor.spawn(async move {
                while !task.is_finished() {
                    runtime.interrupt_calls();
                    tokio::time::sleep(INTERRUPT_INTERVAL).await;
                }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::{DeploymentId, deployment::GuestLimits};
    use tailfold_runtime::{QueryError, RuntimeConfig, Workload};

    use super::*;
    use tailfold_fair_limit::FairLimitConfig;

    /// A query adds 1 MiB of memory for each byte of its argument, and loops without one.
    const MODULE: &str = r#"(module (memory (export "memory") 1) (func (export "apply") (param i32 i64 i64))
        (func (export "query") (param i32)
          (drop (memory.grow (i32.shl (local.get 0) (i32.const 4))))
          (loop $forever (br_if $forever (i32.eqz (local.get 0))))))"#;

    fn create_pool() -> Arc<ReplayPool> {
        let [threads, small_memory, large_memory] = [4, 64 << 20, 64 << 20].map(|capacity| {
            let (resource, throttles) =
                (tailfold_protocol::throttle::ThrottledResource::Replays, Default::default());
            FairLimit::new(FairLimitConfig {
                description: "units",
                resource,
                capacity,
                max_waiter_count: 0,
                throttles,
            })
        });
        let runtime = Runtime::new_interruptible(RuntimeConfig { cache_directory: None }).unwrap();
        Arc::new(ReplayPool {
            runtime,
            threads,
            small_memory,
            large_memory,
            bulk_job_count: 4,
            runs_inline: false,
        })
    }

    fn create_workload(pool: &ReplayPool) -> Workload {
        let program =
            pool.runtime.load_source(MODULE.as_bytes(), DeploymentId(1), GuestLimits::default());
        Workload::new(&program.unwrap()).unwrap()
    }

    #[tokio::test]
    async fn cancels_a_guest_call_when_its_caller_leaves() {
        let pool = create_pool();
        let (mut workload, (sender, mut events)) =
            (create_workload(&pool), tokio::sync::mpsc::unbounded_channel());
        let reservation = Reservation::new(pool, Requester::default(), None, None);
        let job = reservation.run_job(move || {
            sender.send(None).unwrap();
            sender.send(Some(workload.run_query(b""))).unwrap();
            Ok(())
        });
        tokio::select! {
            biased;
            _ = events.recv() => {}
            _ = job => unreachable!(),
        }
        let result = events.recv().await.flatten();
        assert!(matches!(result, Some(Err(QueryError::Runtime(_)))), "{result:?}");
    }

    #[tokio::test]
    async fn refuses_growth_past_the_share_and_still_runs_small_states() {
        let pool = create_pool();
        let run_query = async |size_mib: usize| {
            let mut workload = create_workload(&pool);
            let reservation =
                Reservation::new(pool.clone(), Requester::default(), Some(Weak::new()), None);
            reservation.run_job(move || Ok(workload.run_query(&vec![0; size_mib]))).await?.unwrap();
            Ok::<_, AuditError>(reservation)
        };
        let first = run_query(10).await.unwrap();
        assert!(matches!(run_query(10).await, Err(AuditError::Cluster(Error::Overloaded(_)))));
        run_query(1).await.unwrap();
        drop(first);
        run_query(10).await.unwrap();
    }
}

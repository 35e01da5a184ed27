//! The resources that all shards of an agent share: time, memory, jobs, compiled modules and metrics.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, mpsc},
    time::Duration,
};

use bytes::Bytes;
use metrics::{Counter, counter};
use tailfold_protocol::{
    AppId, Digest, GroupId, WorkloadIndex,
    deployment::Deployment,
    machine::{Executor, Job, JobClass},
};
use tailfold_runtime::{EncodedSnapshot, Program, Runtime, RuntimeError, SnapshotDecoder};

use crate::{
    AgentConfig,
    guest_pool::{FlowKey, GuestPool, JobRequest},
    inputs::InputRun,
    instance::{FoldCost, WorkloadInstance},
    loop_time::LoopTime,
    memory::MemoryAccounts,
    refold::{RefoldJobResult, Refolder},
    schedule::ReplayBudget,
    utilization::FoldTimeMeter,
};

/// The result of a job.
pub enum Completion {
    Compiled {
        key: Digest,
        result: Result<Program, RuntimeError>,
    },
    Workload {
        shard: GroupId,
        workload: WorkloadIndex,
        result: JobResult,
    },
    Refolded(RefoldJobResult),
    /// `size_bytes` is that of all tables of `app`.
    TablesInserted {
        app: AppId,
        size_bytes: usize,
    },
}

/// What a job of the guest pool returns to its slot.
pub enum JobOutput {
    /// A fold returns its remaining inputs.
    Instance(Box<WorkloadInstance>, FoldCost, Option<InputRun>),
    /// A restore needs further chunks.
    Decoder(Box<SnapshotDecoder>),
}

pub enum JobResult {
    /// A job of the guest pool has ended.
    Returned {
        job_id: u64,
        request: JobRequest,
        /// `None` without a clock.
        cpu_time: Option<Duration>,
        /// Whether the job did nothing but fold.
        is_fold: bool,
        result: Result<JobOutput, RuntimeError>,
    },
    Encoded(EncodedSnapshot),
}

pub struct Metrics {
    pub inputs: Counter,
    pub restores: Counter,
    pub snapshots: Counter,
    pub refused_steps: Counter,
    pub divergences: Counter,
}

pub struct Host {
    pub config: AgentConfig,
    pub seed: u64,
    pub metrics: Metrics,
    /// Returns the calling thread's CPU time. A simulation has no such clock.
    pub read_cpu_time: Option<fn() -> Duration>,
    /// Since the start. It replaces the process's CPU time in a simulation.
    pub estimated_fold_time: Duration,
    /// Since the start: the CPU time of the jobs that processed no new input.
    pub recovery_cpu_time: Duration,
    pub fold_time_meter: FoldTimeMeter,
    /// Since the last tick.
    pub input_count: u64,
    pub loop_time: LoopTime,
    pub guest_pool: GuestPool,
    pub memory: MemoryAccounts,
    pub replay_budget: ReplayBudget,
    pub refolder: Refolder,
    /// For [`crate::large_steps::LargeSteps`].
    pub step_windows: tailfold_flow_control::ApplicationWindows,
    /// Wait for [`Self::free_instances`].
    pub discarded_instances: Vec<WorkloadInstance>,
    pub module_downloads: crate::module_downloads::ModuleDownloads,
    pub tables: crate::tables::HostTables,
    runtime: Runtime,
    executor: Arc<dyn Executor>,
    /// By deployment digest. `None` during compilation.
    programs: BTreeMap<Digest, Option<Program>>,
    /// The number of `None` values in `programs`.
    compilation_count: usize,
    /// Whether a program can have become obsolete since the last [`Self::evict_programs`].
    pub is_eviction_due: bool,
    /// By deployment digest: why no node can load the module.
    invalid_modules: BTreeMap<Digest, String>,
    /// The digests passed to [`Self::request_program`] since the last [`Self::evict_programs`].
    requested_keys: BTreeSet<Digest>,
    sender: mpsc::Sender<Completion>,
    receiver: mpsc::Receiver<Completion>,
    running_job_count: usize,
    last_job_id: u64,
}

impl Host {
    pub fn new(
        config: AgentConfig,
        runtime: Runtime,
        executor: Arc<dyn Executor>,
        seed: u64,
    ) -> Self {
        let (sender, receiver) = mpsc::channel();
        let metrics = Metrics {
            inputs: counter!("tailfold_agent_inputs_total"),
            restores: counter!("tailfold_agent_restores_total"),
            snapshots: counter!("tailfold_agent_snapshots_total"),
            refused_steps: counter!("tailfold_agent_refused_steps_total"),
            divergences: counter!("tailfold_agent_divergences_total"),
        };
        Self {
            config,
            seed,
            metrics,
            read_cpu_time: None,
            estimated_fold_time: Duration::ZERO,
            recovery_cpu_time: Duration::ZERO,
            fold_time_meter: FoldTimeMeter::default(),
            input_count: 0,
            loop_time: LoopTime::default(),
            guest_pool: GuestPool::new(config.guest_thread_count),
            memory: MemoryAccounts::new(config.max_instance_bytes as usize),
            replay_budget: ReplayBudget::default(),
            refolder: Refolder::default(),
            step_windows: Default::default(),
            discarded_instances: Vec::new(),
            runtime,
            executor,
            module_downloads: Default::default(),
            tables: Default::default(),
            programs: BTreeMap::new(),
            compilation_count: 0,
            is_eviction_due: false,
            invalid_modules: BTreeMap::new(),
            requested_keys: BTreeSet::new(),
            sender,
            receiver,
            running_job_count: 0,
            last_job_id: 0,
        }
    }

    pub fn allocate_job_id(&mut self) -> u64 {
        self.last_job_id += 1;
        self.last_job_id
    }

    pub fn spawn_job(
        &mut self,
        class: JobClass,
        job: impl FnOnce() -> Completion + Send + 'static,
    ) {
        let job = self.track_job(job);
        self.executor.spawn(class, job);
    }

    /// Runs a job that the guest pool has admitted for `flow`.
    pub fn spawn_guest_job(
        &mut self,
        flow: FlowKey,
        job: impl FnOnce() -> Completion + Send + 'static,
    ) {
        let job = self.track_job(job);
        self.guest_pool.submit_job(&*self.executor, flow, job);
    }

    fn track_job(&mut self, job: impl FnOnce() -> Completion + Send + 'static) -> Job {
        self.running_job_count += 1;
        let sender = self.sender.clone();
        // The receiver is gone if the agent has stopped.
        Box::new(move || drop(sender.send(job())))
    }

    pub fn take_completion(&mut self) -> Option<Completion> {
        if self.running_job_count == 0 {
            return None;
        }
        self.receiver.try_recv().ok().inspect(|_| self.running_job_count -= 1)
    }

    /// Records useful work that `app` has done on the event loop.
    #[inline]
    pub fn charge_loop_time(&mut self, app: AppId, duration_ns: u64) {
        self.loop_time.charge_time(app, duration_ns);
        self.estimated_fold_time += Duration::from_nanos(duration_ns);
    }

    /// Frees large or many memories on another thread, because unmapping them takes milliseconds.
    pub fn free_instances(&mut self) {
        let discarded = std::mem::take(&mut self.discarded_instances);
        let sizes = discarded.iter().map(|instance| instance.workload.estimate_resident_bytes());
        if sizes.sum::<usize>() > 256 << 10 {
            self.drop_in_job(discarded);
        }
    }

    pub fn drop_in_job(&self, value: impl Send + 'static) {
        self.executor.spawn(JobClass::Foreground, Box::new(move || drop(value)));
    }

    /// Returns the program if it is compiled, and exempts it from the next eviction.
    pub fn request_program(&mut self, key: &Digest) -> Option<&Program> {
        self.requested_keys.insert(*key);
        self.programs.get(key)?.as_ref()
    }

    /// Returns whether the program is compiled, being compiled or invalid.
    pub fn has_module(&self, key: &Digest) -> bool {
        self.programs.contains_key(key) || self.invalid_modules.contains_key(key)
    }

    /// Returns whether the program is compiled or invalid.
    pub fn has_loaded_module(&self, key: &Digest) -> bool {
        self.programs.get(key).is_some_and(Option::is_some)
            || self.invalid_modules.contains_key(key)
    }

    pub fn find_invalid_module(&self, key: &Digest) -> Option<&str> {
        self.invalid_modules.get(key).map(String::as_str)
    }

    /// Returns whether a module that no workload waits for may be compiled. Those get half of the threads.
    pub fn can_preload_module(&self) -> bool {
        self.compilation_count < (self.config.guest_thread_count / 2).max(1)
    }

    pub fn compile_module(&mut self, deployment: Deployment, module: Bytes, class: JobClass) {
        let (key, runtime) = (deployment.compute_program_key(), self.runtime.clone());
        self.module_downloads.remove_download(&key);
        if !self.has_module(&key) {
            self.programs.insert(key, None);
            self.compilation_count += 1;
            self.spawn_job(class, move || Completion::Compiled {
                key,
                result: runtime.load_program(&deployment, &module),
            });
        }
    }

    /// Returns whether the compilation succeeded.
    pub fn record_compilation(
        &mut self,
        key: Digest,
        result: Result<Program, RuntimeError>,
    ) -> bool {
        self.compilation_count -= 1;
        self.is_eviction_due = true;
        match result {
            Ok(program) => self.programs.insert(key, Some(program)).is_some(),
            Err(error) => {
                tracing::error!(%error, deployment_digest = %key, "cannot load a module");
                self.programs.remove(&key);
                if let RuntimeError::InvalidModule(reason) | RuntimeError::StartFailed(reason) =
                    error
                {
                    self.invalid_modules.insert(key, reason);
                }
                false
            }
        }
    }

    /// Above `max_count` programs, forgets the compiled ones that `list_recent` lacks and that
    /// were not requested since the last call. A dormant workload needs the programs of all its
    /// pending boundaries at once, however many there are.
    pub fn evict_programs(
        &mut self,
        max_count: usize,
        list_recent: impl FnOnce() -> BTreeSet<Digest>,
    ) {
        let requested_keys = std::mem::take(&mut self.requested_keys);
        if self.programs.len() > max_count && std::mem::take(&mut self.is_eviction_due) {
            let recent_keys = list_recent();
            self.programs.retain(|key, program| {
                let is_recent = recent_keys.contains(key);
                let is_used = program.is_none() || requested_keys.contains(key);
                self.is_eviction_due |= is_used && !is_recent;
                is_used || is_recent
            });
        }
    }
}

//! The jobs that read a backup to find damage: a requested verification, and the scrub.

use std::time::Duration;

use tailfold_protocol::{Timestamp, backup::DamagedObject, version::FormatVersion};
use tailfold_storage::StorageError;

use super::worker::{JobArguments, JobContext, Task};
use crate::{
    chain::Index,
    progress::CheckProgress,
    reader::{ObjectReader, ReadAmount, SharedPacing},
    verifier::{PassPosition, VerificationContext, Verifier},
};

/// A verification stores its position after each job, so an election repeats at most this part of it,
/// and one object.
const JOBS_PER_VERIFICATION: u64 = 64;
const MIN_BYTES_PER_JOB: u64 = 4 << 20;
/// A job ends here, so that a due checkpoint can follow.
const MAX_JOB_AMOUNT: ReadAmount = ReadAmount { request_count: 256, size_bytes: 512 << 20 };
/// A request of the scrub counts as at least this many bytes.
const MIN_SCRUB_REQUEST_BYTES: u64 = 1 << 20;
/// The scrub stores its position after this many requests.
const SCRUB_REQUESTS_PER_WRITE: usize = 64;

#[derive(Default)]
pub(super) struct Checker {
    /// Its `pass` is in `verifier`.
    progress: CheckProgress,
    verifier: Option<Verifier>,
    /// The start of the latest pass that satisfies a request, which a later request must not restart.
    requested_pass_time: Option<Timestamp>,
    /// The requests since the progress was stored.
    unstored_request_count: usize,
    needs_checkpoint: bool,
}

impl Checker {
    pub fn new(mut progress: CheckProgress) -> Self {
        let verifier = progress.pass.take().map(Verifier::new);
        Self { progress, verifier, ..Self::default() }
    }

    pub fn get_progress(&self) -> CheckProgress {
        let pass = self.verifier.as_ref().map(|verifier| verifier.position.clone());
        CheckProgress { pass, ..self.progress.clone() }
    }

    pub fn take_checkpoint_request(&mut self) -> bool {
        std::mem::take(&mut self.needs_checkpoint)
    }

    /// Returns the delay before `task` may run again. Blocks.
    pub fn run_task(
        &mut self,
        task: Task,
        job: &JobContext,
        (arguments, index): (&JobArguments, &Index),
        concurrency: usize,
    ) -> Result<Duration, StorageError> {
        let (chain, pacing) = (job.get_chain(), SharedPacing::new(job.get_storage()));
        let context = VerificationContext {
            chain,
            index,
            checkpoint: &job.checkpoint,
            registration: arguments.registration.as_deref(),
            shard_count: arguments.shard_count,
            blob_digests: &arguments.blob_digests,
        };
        let (pacing, limit, total) = (Some(&pacing), MAX_JOB_AMOUNT, ReadAmount::default());
        let mut reader = ObjectReader { chain, pacing, concurrency, limit, total };
        let damaged_count = self.progress.damaged_objects.len();
        let result = match task {
            Task::ScrubBatches => {
                reader.limit.request_count = SCRUB_REQUESTS_PER_WRITE;
                self.scrub_batches(&context, arguments, &mut reader)
            }
            Task::Verify => self.continue_verification(&context, arguments, &mut reader),
            _ => {
                (reader.pacing, reader.concurrency, reader.limit.request_count) = (None, 1, 1);
                self.continue_pass(&context, arguments, &mut reader)
            }
        };
        self.progress.forget_expired_batches(chain, index);
        self.unstored_request_count += reader.total.request_count;
        let is_write_due = match task {
            Task::Scrub => self.unstored_request_count >= SCRUB_REQUESTS_PER_WRITE,
            _ => result.is_ok() || self.unstored_request_count > 0,
        };
        if is_write_due || damaged_count != self.progress.damaged_objects.len() {
            let write_result = self.store_progress(job, arguments);
            result.and(write_result)?;
        } else {
            result?;
        }
        let rate = job.get_storage().get_config().scrub_bytes_per_second.max(1);
        let size_bytes = reader.total.size_bytes.max(MIN_SCRUB_REQUEST_BYTES);
        Ok(match task {
            Task::Scrub => Duration::from_secs_f64(size_bytes as f64 / rate as f64),
            _ => Duration::ZERO,
        })
    }

    /// Blocks.
    pub fn store_damage(
        &mut self,
        job: &JobContext,
        arguments: &JobArguments,
        object: DamagedObject,
    ) -> Result<(), StorageError> {
        tracing::error!(
            name = object.name,
            reason = object.reason,
            "an object of the backup is lost"
        );
        self.progress.record_damage(arguments.batch.time, object);
        self.store_progress(job, arguments)
    }

    fn store_progress(
        &mut self,
        job: &JobContext,
        arguments: &JobArguments,
    ) -> Result<(), StorageError> {
        self.progress.override_count = arguments.override_count;
        if job.checkpoint.get_version() >= FormatVersion::V5 {
            job.get_chain().write_progress(&self.get_progress())?;
        }
        self.unstored_request_count = 0;
        Ok(())
    }

    fn continue_verification(
        &mut self,
        context: &VerificationContext<'_>,
        arguments: &JobArguments,
        reader: &mut ObjectReader<'_>,
    ) -> Result<(), StorageError> {
        self.verifier.take_if(|verifier| {
            let time = verifier.position.result.started_at;
            time < arguments.verification_time && Some(time) != self.requested_pass_time
        });
        let verifier = self.verifier.as_ref();
        self.requested_pass_time = Some(
            verifier.map_or(arguments.batch.time, |verifier| verifier.position.result.started_at),
        );
        let size_bytes = verifier.map_or(0, Verifier::estimate_total_bytes) / JOBS_PER_VERIFICATION;
        reader.limit.size_bytes = size_bytes.clamp(MIN_BYTES_PER_JOB, MAX_JOB_AMOUNT.size_bytes);
        self.continue_pass(context, arguments, reader)
    }

    /// Starts a pass unless one is in progress.
    fn continue_pass(
        &mut self,
        context: &VerificationContext<'_>,
        arguments: &JobArguments,
        reader: &mut ObjectReader<'_>,
    ) -> Result<(), StorageError> {
        let create_verifier = || Verifier::new(PassPosition::new(arguments.batch));
        let verifier = self.verifier.get_or_insert_with(create_verifier);
        let result = verifier.verify_objects(context, reader);
        self.needs_checkpoint |= std::mem::take(&mut verifier.needs_checkpoint);
        for object in &verifier.position.result.damaged_objects {
            self.progress.record_damage(arguments.batch.time, object.clone());
        }
        let is_complete = |verifier: &mut Verifier| verifier.position.is_complete(context.index);
        if let Some(verifier) = self.verifier.take_if(is_complete) {
            self.progress.record_complete_pass(verifier.position.result);
        }
        result
    }

    /// Reads the oldest batches that this task has not read. A pass over a long history reaches its
    /// batches only after they have expired.
    fn scrub_batches(
        &mut self,
        context: &VerificationContext<'_>,
        arguments: &JobArguments,
        reader: &mut ObjectReader<'_>,
    ) -> Result<(), StorageError> {
        let (progress, last) = (&mut self.progress, arguments.batch);
        progress.scrubbed_batch_count =
            progress.scrubbed_batch_count.max(context.index.get_first_batch());
        while !reader.is_exhausted() && progress.scrubbed_batch_count <= last.number {
            reader.check_batches(
                progress.scrubbed_batch_count..=last.number,
                |number, _, result| {
                    match context.confirm_damage(result, || Ok(false))? {
                        Ok(header) => progress.scrubbed_time = header.time,
                        Err(object) => progress.record_damage(last.time, object),
                    }
                    progress.scrubbed_batch_count = number + 1;
                    Ok(())
                },
            )?;
        }
        Ok(())
    }
}

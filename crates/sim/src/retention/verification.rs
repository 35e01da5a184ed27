//! Compares the accounts and the disks with what the cluster has acknowledged.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures_util::FutureExt;
use tailfold_client::{Client, FaultSelection};
use tailfold_protocol::{
    DeploymentId, Error, GroupId, InputOffset, Role,
    deletion::DELETION_REASON,
    metadata::Change,
    records::{OutputBody, OutputRecord},
    shard::{ShardResponse, WorkloadInfo, WorkloadQuery},
};
use tailfold_runtime::Workload;
use tailfold_storage::{
    fs::{FileSystem, WriteMode},
    inspect_store,
};
use tokio::task::JoinHandle;

use super::{APP, APP_NAME, INBOXES, MODULE, POLL_INTERVAL, WorkloadModel};
use crate::{
    check::{Violation, ensure, fail},
    guest::Guests,
    simulation::Simulation,
};

const SETTLEMENT_TIMEOUT: Duration = Duration::from_secs(120);

/// A failed request, or a difference from the model. A difference that lasts is a violation.
type Mismatch = Box<dyn std::error::Error + Send + Sync>;

/// Replays the workload from its latest snapshot at or before `start`, and compares each input with `model`.
async fn replay_history(
    client: &Client,
    (info, model): (&WorkloadInfo, &WorkloadModel),
    start: InputOffset,
) -> Result<(), Mismatch> {
    let read = |query| client.read_workload(APP, &info.key, query);
    let deployments = client.list_deployments(client.locate_shard(APP, &info.key), APP).await?;
    let load_program = |id: DeploymentId| {
        Guests::get_shared().runtime.load_program(&deployments[id.0 as usize - 1], &MODULE.bytes)
    };
    let mut instance = match read(WorkloadQuery::SnapshotAtOrBefore { offset: start }).await? {
        ShardResponse::Snapshot(Some(snapshot)) => {
            let mut chunks = Vec::new();
            for &offset in &snapshot.chunk_offsets {
                if let ShardResponse::Bytes(chunk) = read(WorkloadQuery::Chunk { offset }).await? {
                    chunks.push(chunk);
                }
            }
            let manifest = &snapshot.manifest;
            Workload::restore(&load_program(manifest.running_deployment)?, manifest, &chunks)?
        }
        _ => Workload::new(&load_program(info.initial_deployment)?)?,
    };
    let passed = instance.get_position().deployment;
    let passed_count = info.boundaries.partition_point(|boundary| boundary.deployment <= passed);
    let mut boundaries = info.boundaries[passed_count..].iter().peekable();
    while let from = instance.get_position().next_input_offset
        && from < info.input_tail
        && let ShardResponse::Inputs(batch) =
            read(WorkloadQuery::Inputs { from, limit: 64 }).await?
    {
        for input in batch.iter().flatten() {
            let sent = model.inputs.iter().find(|sent| sent.offset == input.offset);
            if sent.is_some_and(|sent| sent.data.as_bytes() != input.data) {
                return Err(format!("{input:?} is not {sent:?}").into());
            }
            while instance.get_position().next_input_offset == input.offset {
                while let Some(boundary) =
                    boundaries.next_if(|next| instance.is_at_boundary(next, &input))
                {
                    instance.replay_migration(&load_program(boundary.deployment)?)?;
                    instance.adopt_timers(boundary.starts_at, &input);
                }
                instance.run_transaction(&input, 0, &mut Vec::new())?;
            }
        }
    }
    let position = instance.get_position();
    (position == info.position).then_some(()).ok_or(format!("a replay ends at {position:?}").into())
}

async fn check_workload(
    client: &Client,
    info: &WorkloadInfo,
    model: &WorkloadModel,
) -> Result<(), Mismatch> {
    if model.deletion.is_some_and(|deletion| Some(deletion) != info.deletion) {
        return Err("the deletion differs".into());
    } else if model.inputs.iter().any(|input| input.offset >= info.input_tail) {
        return Err("an acknowledged input is missing".into());
    }
    let start = client.find_offset_at_time(APP, &info.key, None).await?;
    if model.holds.values().any(|(held_start, _)| *held_start < start) {
        return Err(format!("the history starts at offset {start}, after a hold").into());
    }
    replay_history(client, (info, model), start.min(info.input_tail)).await?;
    let Some(deletion) = info.deletion else { return Ok(()) };
    let mut pages =
        vec![client.read_outputs_of_inputs(APP, &info.key, deletion.offset, 1024).await?];
    // A read from the archive can end early.
    while let Some(last) = pages[pages.len() - 1].iter().flatten().last()
        && let query =
            (WorkloadQuery::Outputs { from: last.offset + 1, limit: 1024, wait: Duration::ZERO })
        && let ShardResponse::Outputs(page) = client.read_workload(APP, &info.key, query).await?
    {
        pages.push(page);
    }
    // The timers that are due at the deletion precede it.
    let is_late =
        |output: &OutputRecord| output.timer_id.is_none() || output.input_offset > deletion.offset;
    let outputs =
        Vec::from_iter(pages.iter().flat_map(|page| page.iter().flatten()).filter(is_late));
    let is_rejection =
        |body| matches!(body, OutputBody::Rejected { reason } if reason.ends_with(DELETION_REASON));
    let mut late_inputs =
        model.inputs.iter().filter(|input| input.offset >= deletion.offset.max(start));
    let is_rejected = outputs.iter().all(|output| is_rejection(output.body))
        && late_inputs
            .all(|input| outputs.iter().any(|output| output.input_offset == input.offset));
    is_rejected
        .then_some(())
        .ok_or(format!("the outputs after the deletion are {outputs:?}").into())
}

/// Returns the keys of the deleted workloads.
async fn check_accounts(
    client: Client,
    mut models: BTreeMap<String, WorkloadModel>,
) -> Result<Vec<String>, Mismatch> {
    client.dismiss_faults(APP_NAME, &FaultSelection::default(), None).await?;
    let status = client.describe_application(APP).await?;
    let (mut timer_count, mut deleted_keys) = (0, Vec::new());
    let mut message_counts = BTreeMap::from(INBOXES.map(|inbox| (inbox, 0)));
    models.extend(
        INBOXES.map(|inbox| (inbox.into(), models.get(inbox).cloned().unwrap_or_default())),
    );
    // Each account precedes the inboxes.
    let (inboxes, accounts): (Vec<_>, _) = models.iter().partition(|(key, _)| key.len() == 1);
    for (key, model) in accounts.into_iter().chain(inboxes) {
        let message_count = message_counts.get(key.as_str()).copied();
        let Some(info) = client.describe_workload(APP, key).await? else {
            if model.inputs.is_empty()
                && model.deletion.is_none()
                && message_count.unwrap_or(0) == 0
            {
                continue;
            }
            return Err(format!("{key} does not exist: {model:?}").into());
        };
        let result = check_workload(&client, &info, model).await;
        result.map_err(|mismatch| format!("{mismatch}: {info:?}, {model:?}"))?;
        // The inputs of a deleted inbox include its deletion and the copies of its faults.
        let (tail, is_deleted) = (info.input_tail.0, info.deletion.is_some());
        if message_count.is_some_and(|count| tail < count || tail > count && !is_deleted) {
            return Err(format!(
                "{key} has {tail} inputs, and was sent {message_count:?} messages"
            )
            .into());
        }
        let end = info.deletion.map_or(info.input_tail, |deletion| deletion.offset);
        let applied =
            model.inputs.iter().filter(|input| input.offset < end && !input.data.starts_with('!'));
        for input in applied.clone().filter(|input| input.data.starts_with('s')) {
            *message_counts.get_mut(&input.data[1..2]).expect("it names an inbox") += 1;
        }
        timer_count += u64::from(!is_deleted && applied.count() > 0);
        deleted_keys.extend((is_deleted && message_count.is_none()).then(|| key.clone()));
    }
    let effects = &status.effects;
    let is_settled =
        (effects.pending_timer_count, effects.pending_message_count) == (timer_count, 0);
    is_settled
        .then_some(deleted_keys)
        .ok_or(format!("expected {timer_count} timers: {status:?}").into())
}

async fn remove_holds(client: Client) -> Result<(), Error> {
    for hold in &client.fetch_legal_holds().await?.legal_holds.holds {
        let (app, key, reason) = (APP_NAME.into(), hold.key.clone(), hold.reason.clone());
        client.apply_change(Change::RemoveLegalHold { app, key, reason }, None).await?;
    }
    Ok(())
}

impl Simulation {
    pub(super) fn wait_for_account_tasks(&mut self) -> Result<(), Violation> {
        let are_finished =
            |simulation: &Self| simulation.accounts.tasks.iter().all(JoinHandle::is_finished);
        let have_finished = self.run_until(SETTLEMENT_TIMEOUT, are_finished)?;
        ensure!(have_finished, Liveness, "an operation on an account does not end");
        self.accounts.tasks.clear();
        Ok(())
    }

    /// Repeats the task until it succeeds.
    fn require_task_success<T: Send + 'static, E: std::fmt::Display + Send + 'static, F>(
        &mut self,
        start_task: impl Fn(Client) -> F,
    ) -> Result<T, Violation>
    where
        F: Future<Output = Result<T, E>> + Send + 'static,
    {
        let deadline = self.world.scheduler.now + SETTLEMENT_TIMEOUT;
        loop {
            let task = self.spawn_client_task(&start_task);
            self.run_until(SETTLEMENT_TIMEOUT, |_| task.is_finished())?;
            match task.now_or_never() {
                Some(Ok(Ok(value))) => return Ok(value),
                Some(Ok(Err(_))) if self.world.scheduler.now < deadline => {
                    self.run_for(POLL_INTERVAL)?
                }
                Some(Ok(Err(mismatch))) => fail!(Audit, "{mismatch}"),
                _ => fail!(Liveness, "a check of the accounts does not end"),
            }
        }
    }

    /// Returns the keys of the deleted accounts.
    pub fn verify_accounts(&mut self) -> Result<Vec<String>, Violation> {
        self.wait_for_account_tasks()?;
        let models = self.accounts.models.lock().clone();
        let hold_count: usize = models.values().map(|model| model.holds.len()).sum();
        *self.accounts.counts.entry("verified holds").or_default() += hold_count as u64;
        self.require_task_success(|client| check_accounts(client, models.clone()))
    }

    /// Removes every hold, and requires that each deleted account then leaves the disks of the log nodes.
    pub fn verify_erasure(&mut self) -> Result<(), Violation> {
        self.stop_faults()?;
        self.require_convergence()?;
        let keys = self.verify_accounts()?;
        self.accounts.counts.insert("erased accounts", keys.len() as u64);
        self.require_task_success(remove_holds)?;
        let deadline = self.world.scheduler.now + SETTLEMENT_TIMEOUT;
        while let Some(finding) = self.search_disks(&keys) {
            ensure!(self.world.scheduler.now < deadline, Audit, "{finding}");
            self.run_for(10 * POLL_INTERVAL)?;
        }
        Ok(())
    }

    /// An account's data has its key in upper case.
    fn search_disks(&mut self, keys: &[String]) -> Option<String> {
        let length = keys.first()?.len();
        for node in self.world.list_nodes(Role::Log) {
            let disk = &self.world.get_host(node).disk;
            for (path, size_bytes) in disk.list_files() {
                let mut bytes = vec![0; size_bytes as usize];
                let file = disk.open_file(&path, WriteMode::Buffered);
                file.and_then(|file| file.read_exact_at(&mut bytes, 0))
                    .expect("the disk has no fault");
                let mut candidates = bytes.windows(length).filter(|text| text[7] == b'-');
                let is_deleted =
                    |text: &&[u8]| keys.iter().any(|key| text.eq_ignore_ascii_case(key.as_bytes()));
                if let Some(text) = candidates.find(is_deleted) {
                    let directory = path.parent().expect("a file has a directory");
                    let store =
                        inspect_store(Arc::new(disk.clone()), directory, GroupId(0), false, drop);
                    let text = text.escape_ascii();
                    return Some(format!("{path:?} of {node} has {text}: {store:?}"));
                }
            }
        }
        None
    }
}

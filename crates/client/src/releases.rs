//! Deploys, promotes and rolls back an application's modules.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures_util::future::join_all;
use tailfold_protocol::{
    AppId, DeploymentId, Digest, Error, GroupId, Role,
    deployment::{Deployment, GuestLimits},
    limits::MAX_MODULE_BYTES,
    metadata::Change,
    release::{AllowedChanges, ReleaseOptions},
    shard::{ShardRequest, ShardResponse},
};

use crate::{
    Client,
    changes::{ChangeContext, get_latest_id},
};

const MAX_UPLOAD_COUNT: u32 = 5;
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A lane with a shorter send queue transfers no module.
const MIN_TRANSFER_BYTES: u64 = 64 << 10;
/// The queues grow when shards fetch a module and when they replicate it. Other traffic makes them
/// grow without end.
const MAX_QUEUE_GROWTH_COUNT: u32 = 8;

/// The settings of a promotion or a rollback.
#[derive(Clone, Debug, Default)]
pub struct CopyOptions {
    /// See [`Deployment::allows_state_change`].
    pub allows_state_change: bool,
    /// See [`Deployment::allowed_changes`].
    pub allowed_changes: AllowedChanges,
    /// The name of the token that a gateway acts for.
    pub actor: Option<String>,
}

impl Client {
    /// Deploys an instrumented module and waits until every shard has installed it, so that it
    /// governs every input appended afterward, except in a workload whose migration fails. The
    /// cluster refuses any other module. This is the
    /// last step of `tailfold_deploy::deploy_source`, which first runs the dry run.
    pub async fn deploy_module(
        &self,
        app_name: &str,
        module: Bytes,
        source_hash: Digest,
        limits: GuestLimits,
        actor: Option<String>,
    ) -> Result<(AppId, Deployment), Error> {
        self.release_module(app_name, module, source_hash, limits, ReleaseOptions::default(), actor)
            .await
    }

    /// Like [`Self::deploy_module`], with a fault policy or as a canary.
    pub async fn release_module(
        &self,
        app_name: &str,
        module: Bytes,
        source_hash: Digest,
        limits: GuestLimits,
        options: ReleaseOptions,
        actor: Option<String>,
    ) -> Result<(AppId, Deployment), Error> {
        let context = self.begin_change(actor);
        self.finish_release(app_name, module, source_hash, limits, options, context).await
    }

    /// Like [`Self::release_module`], for a release that [`Self::begin_release`] has started.
    pub async fn finish_release(
        &self,
        app_name: &str,
        module: Bytes,
        source_hash: Digest,
        limits: GuestLimits,
        options: ReleaseOptions,
        mut context: ChangeContext,
    ) -> Result<(AppId, Deployment), Error> {
        Error::check_size("the module", module.len(), MAX_MODULE_BYTES)?;
        let module_hash = Digest::from_content(&module);
        let install_module = async |context: ChangeContext| {
            let mut upload_count = 0;
            loop {
                let change = Change::Deploy {
                    app: app_name.to_owned(),
                    module: self.upload_module(app_name, &module, module_hash).await?,
                    source_hash,
                    limits,
                    options: options.clone().into(),
                };
                upload_count += 1;
                match self.install_deployment(app_name, change, context.clone()).await {
                    // The upload is lost with its leader.
                    Err(Error::NotFound(_)) if upload_count < MAX_UPLOAD_COUNT => {}
                    Err(Error::NotFound(name)) => {
                        return Err(Error::Unavailable(format!(
                            "the metadata leader lacks {name}"
                        )));
                    }
                    result => return result,
                }
            }
        };
        let mut result = install_module(context.clone()).await;
        // Repeating a concurrent deployment undoes nothing.
        if let (Err(Error::InvalidRequest(_)), Some(checked_id)) =
            (&result, context.checked_deployment)
        {
            let later = self.list_later_deployments(app_name, checked_id).await?;
            let is_repeated = |other: &Deployment| {
                let policy = other.fault_policy.unwrap_or_default();
                (other.module_hash, other.limits, &other.canary, other.is_rollback)
                    == (module_hash, limits, &options.canary, false)
                    && options.fault_policy.inherit_from(policy) == policy
                    && options.send_to.as_ref().is_none_or(|receivers| {
                        receivers.iter().filter(|name| *name != app_name).eq(&other.send_to)
                    })
            };
            if let Some(latest) = later.last().filter(|_| later.iter().all(is_repeated)) {
                context.checked_deployment = Some(latest.id);
                result = install_module(context).await;
            }
        }
        let (app, deployment) = result?;
        if deployment.module_hash != module_hash {
            return Err(Error::OutcomeUnknown(format!(
                "the shards have module {} as deployment {} of {app_name:?}, from a concurrent \
                 deployment or one that preceded a recovery of the metadata group",
                deployment.module_hash, deployment.id
            )));
        }
        Ok((app, deployment))
    }

    /// Returns the latest deployment of `app_name`. `read` is the latest one that shard 0 has returned.
    /// If the cluster map has a later one, waits until that shard has installed it.
    pub async fn wait_for_latest_deployment(
        &self,
        app_name: &str,
        read: Option<Deployment>,
    ) -> Result<Option<Deployment>, Error> {
        let read_id = read.as_ref().map(|read| read.id).unwrap_or_default();
        if get_latest_id(&self.get_cluster_map(), app_name) <= read_id {
            return Ok(read);
        }
        match self.list_later_deployments(app_name, read_id).await {
            Err(Error::OutcomeUnknown(reason)) => Err(Error::Unavailable(reason)),
            later => Ok(later?.pop().or(read)),
        }
    }

    /// Returns the deployments that the metadata group has committed after `id`.
    async fn list_later_deployments(
        &self,
        app_name: &str,
        id: DeploymentId,
    ) -> Result<Vec<Deployment>, Error> {
        let map = self.fetch_cluster_map().await?;
        let latest_id = get_latest_id(&map, app_name);
        if latest_id <= id {
            return Ok(Vec::new());
        }
        let find_deployments = |response| {
            let all = expect_variant!(response, ShardResponse::Deployments)?;
            let later: Vec<_> = all.into_iter().filter(|deployment| deployment.id > id).collect();
            Ok(later.last().is_some_and(|last| last.id >= latest_id).then_some(later))
        };
        let subject = format!("the concurrent deployment {latest_id} of {app_name:?}");
        let request =
            ShardRequest::ListDeployments { app: map.find_application(app_name)?, after: Some(id) };
        self.wait_for_shards(&subject, vec![GroupId(0)], request, find_deployments).await
    }

    /// Deploys the application's canary to every workload, and returns the new deployment.
    /// `tailfold_deploy::promote_canary` first runs the dry run.
    pub async fn promote_canary(
        &self,
        app_name: &str,
        actor: Option<String>,
    ) -> Result<Deployment, Error> {
        self.promote_canary_with(app_name, CopyOptions { actor, ..CopyOptions::default() }).await
    }

    pub async fn promote_canary_with(
        &self,
        app_name: &str,
        CopyOptions { allows_state_change, allowed_changes, actor }: CopyOptions,
    ) -> Result<Deployment, Error> {
        let change =
            Change::Promote { app: app_name.to_owned(), allows_state_change, allowed_changes };
        Ok(self.install_deployment(app_name, change, self.begin_change(actor)).await?.1)
    }

    /// Like [`Self::promote_canary_with`], and fails unless `checked_id` is the latest deployment.
    pub async fn promote_deployment(
        &self,
        app_name: &str,
        checked_id: DeploymentId,
        CopyOptions { allows_state_change, allowed_changes, actor }: CopyOptions,
    ) -> Result<Deployment, Error> {
        self.fetch_cluster_map().await?.find_application(app_name)?;
        let change =
            Change::Promote { app: app_name.to_owned(), allows_state_change, allowed_changes };
        let mut context = self.begin_change(actor);
        context.checked_deployment = Some(checked_id);
        Ok(self.install_deployment(app_name, change, context).await?.1)
    }

    /// Withdraws the application's canaries, or else its latest deployment. Returns the new
    /// deployment, which copies the one before them. A workload that would lose a value pauses.
    pub async fn roll_back(
        &self,
        app_name: &str,
        actor: Option<String>,
    ) -> Result<Deployment, Error> {
        self.roll_back_with(app_name, CopyOptions { actor, ..CopyOptions::default() }).await
    }

    /// Directly after a rollback that allows less than `options`, repeats that rollback.
    pub async fn roll_back_with(
        &self,
        app_name: &str,
        CopyOptions { allows_state_change, allowed_changes, actor }: CopyOptions,
    ) -> Result<Deployment, Error> {
        let change =
            Change::Rollback { app: app_name.to_owned(), allows_state_change, allowed_changes };
        Ok(self.install_deployment(app_name, change, self.begin_change(actor)).await?.1)
    }

    /// Applies `change` and waits until every shard has its deployment.
    async fn install_deployment(
        &self,
        app_name: &str,
        change: Change,
        context: ChangeContext,
    ) -> Result<(AppId, Deployment), Error> {
        // An older connection would omit the paths.
        if change.check_release_options(self.get_cluster_map().active_version).is_err() {
            change.check_release_options(self.fetch_cluster_map().await?.active_version)?;
        }
        // The metadata group answers a deployment once its replicas have the module.
        let has_timed_out = AtomicBool::new(false);
        let send_change = || async {
            match self.send_change(&context, &change).await {
                Err(error @ Error::OutcomeUnknown(_)) => {
                    has_timed_out.store(true, Ordering::Relaxed);
                    Err(error)
                }
                Err(Error::Unavailable(cause)) if has_timed_out.load(Ordering::Relaxed) => {
                    Err(Error::OutcomeUnknown(cause))
                }
                result => Ok(result),
            }
        };
        let map = repeat_while_transferring(send_change, || self.measure_transfers()).await??;
        let app = map.find_application(app_name)?;
        // After a retry, `map` can have later deployments.
        let result = self.fetch_change_result(&context, &change).await.map_err(|error| {
            Error::OutcomeUnknown(format!(
                "the deployment is saved, but its id is unknown: {error}"
            ))
        })?;
        let latest = map.applications[app.0 as usize].latest_deployment;
        let id = result.map_or(latest, |result| result.deployment);
        if id == DeploymentId::default() {
            return Err(Error::OutcomeUnknown(format!(
                "the deployment of {app_name:?} is saved, but its id is unknown, because it \
                 preceded format version 4 and a restart of the metadata leader"
            )));
        }
        Ok((app, self.wait_for_deployment(app_name, app, id).await?))
    }

    async fn wait_for_deployment(
        &self,
        app_name: &str,
        app: AppId,
        id: DeploymentId,
    ) -> Result<Deployment, Error> {
        let find_deployment = |response| {
            let deployments = expect_variant!(response, ShardResponse::Deployments)?;
            Ok(deployments.into_iter().find(|deployment| deployment.id == id))
        };
        let subject = format!("deployment {id} of {app_name:?}");
        let after = Some(DeploymentId(id.0.saturating_sub(1)));
        let request = ShardRequest::ListDeployments { app, after };
        let shards = Vec::from_iter(self.shared.layout.list_shards());
        let wait =
            || self.wait_for_shards(&subject, shards.clone(), request.clone(), find_deployment);
        repeat_while_transferring(wait, || self.measure_transfers()).await
    }

    /// Returns the bytes of large transfers that the log nodes have yet to send to each other.
    async fn measure_transfers(&self) -> u64 {
        let (client, map) = (self.with_status_timeout(), self.get_cluster_map());
        let responses =
            map.list_nodes(Role::Log).map(|(node, _)| client.fetch_log_node_status(node));
        let lanes = join_all(responses).await.into_iter().flatten().flat_map(|status| status.lanes);
        lanes.map(|lane| lane.queued_bytes).filter(|bytes| *bytes >= MIN_TRANSFER_BYTES).sum()
    }

    /// Repeats `request` until `find_change` has a result for each of `shards`, and returns
    /// one. `subject` names a change that the metadata group has committed.
    pub(crate) async fn wait_for_shards<T>(
        &self,
        subject: &str,
        shards: Vec<GroupId>,
        request: ShardRequest,
        find_change: impl Fn(ShardResponse) -> Result<Option<T>, Error>,
    ) -> Result<T, Error> {
        let find_change = &find_change;
        let poll_shard = |shard| {
            let response = self.request_shard(shard, request.clone());
            async move {
                match response.await {
                    Err(Error::UnknownApplication(_)) => Ok(None),
                    response => find_change(response?),
                }
            }
        };
        poll_shards(shards, self.retry_policy.timeout, poll_shard).await.map_err(|error| {
            Error::OutcomeUnknown(format!(
                "{subject} is saved, and each shard installs it when it is available, but not all \
                 have yet: {error}"
            ))
        })
    }
}

/// Repeats a failed `wait` while the result of `measure_transfers` changes and is not 0.
/// That a shard answers is no progress, because one with a full disk answers and never installs a module.
async fn repeat_while_transferring<T, W, M>(
    wait: impl Fn() -> W,
    measure_transfers: impl Fn() -> M,
) -> Result<T, Error>
where
    W: Future<Output = Result<T, Error>>,
    M: Future<Output = u64>,
{
    let (mut previous_bytes, mut growth_count) = (0, 0);
    loop {
        let error = match wait().await {
            Ok(result) => return Ok(result),
            Err(error) => error,
        };
        let queued_bytes = measure_transfers().await;
        growth_count += u32::from(queued_bytes > previous_bytes);
        if [0, previous_bytes].contains(&queued_bytes) || growth_count > MAX_QUEUE_GROWTH_COUNT {
            return Err(error);
        }
        previous_bytes = queued_bytes;
    }
}

/// Calls `poll_shard` for each of `pending_shards` until it has a result, and returns one. `timeout`
/// restarts with each result, because the shards' copies of a module share the links.
async fn poll_shards<T, F: Future<Output = Result<Option<T>, Error>>>(
    mut pending_shards: Vec<GroupId>,
    timeout: Duration,
    poll_shard: impl Fn(GroupId) -> F,
) -> Result<T, Error> {
    let mut deadline = Instant::now() + timeout;
    loop {
        let is_last_round = Instant::now() >= deadline;
        let responses = Vec::from_iter(pending_shards.drain(..).map(|id| (id, poll_shard(id))));
        let mut last_result = None;
        for (shard, response) in responses {
            match response.await? {
                None => pending_shards.push(shard),
                result => last_result = result,
            }
        }
        match last_result {
            Some(result) if pending_shards.is_empty() => return Ok(result),
            Some(_) => deadline = Instant::now() + timeout,
            None if is_last_round => {
                return Err(Error::Unavailable(format!("pending_shards={pending_shards:?}")));
            }
            None => {}
        }
        futures_timer::Delay::new(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(100);

    /// Shard N has the change after N times `interval`. `measure_transfers` takes the elapsed time.
    fn wait_for_installation(
        interval: Duration,
        measure_transfers: impl Fn(Duration) -> u64,
    ) -> Result<(), Error> {
        let start = Instant::now();
        let poll_shard =
            |GroupId(index)| ready(Ok((start.elapsed() >= index * interval).then_some(())));
        let wait = || poll_shards((1..=8).map(GroupId).collect(), TIMEOUT, poll_shard);
        crate::block_on(repeat_while_transferring(wait, || {
            ready(measure_transfers(start.elapsed()))
        }))
    }

    #[test]
    fn waits_while_further_shards_install_a_change() {
        assert_eq!(wait_for_installation(TIMEOUT / 2, |_| 0), Ok(()));
    }

    #[test]
    fn waits_for_a_transfer_that_outlasts_the_timeout() {
        let measure_transfers = |elapsed: Duration| u64::MAX - elapsed.as_micros() as u64;
        assert_eq!(wait_for_installation(TIMEOUT * 5, measure_transfers), Ok(()));
    }

    #[test]
    fn fails_without_a_transfer_or_with_a_stalled_one() {
        for queued_bytes in [0, 1 << 20] {
            let result = wait_for_installation(Duration::from_hours(1), |_| queued_bytes);
            assert!(matches!(result, Err(Error::Unavailable(_))), "queued_bytes={queued_bytes}");
        }
    }

    #[test]
    fn fails_if_other_traffic_keeps_changing_the_queues() {
        let call_count = std::cell::Cell::new(0);
        let measure_transfers = |_| (1 + call_count.replace(call_count.get() + 1) % 2) << 20;
        let result = wait_for_installation(Duration::from_hours(1), measure_transfers);
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    }
}

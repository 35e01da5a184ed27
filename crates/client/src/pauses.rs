//! Pauses and resumes workloads, and finds those that need an operator.

use futures_util::future::try_join_all;
use tailfold_protocol::{
    AppId, Error, WorkloadIndex,
    effect::InputCause,
    metadata::Change,
    pause::{ApplicationStatus, Directive, DirectiveAction, Incident, Pause, PauseCause},
    shard::{ShardRequest, ShardResponse, WorkloadInfo},
};

use crate::{Client, changes::ChangeContext};

fn build_change(app_name: &str, key: Option<&str>, action: DirectiveAction) -> Change {
    let directive = Directive { key: key.map(str::to_owned), action };
    Change::IssueDirective { app: app_name.to_owned(), directive }
}

impl Client {
    /// Pauses the workload `key`, or every present and future one of the application. No output of
    /// theirs commits after the call returns. Inputs are still saved.
    pub async fn pause_workloads(
        &self,
        app_name: &str,
        key: Option<&str>,
        actor: Option<String>,
    ) -> Result<(), Error> {
        self.issue_directive(app_name, key, DirectiveAction::Pause, self.begin_change(actor)).await
    }

    /// Resumes the workload `key`, or every paused one of the application, on its latest deployment.
    /// One that no operator had paused pauses again while its cause remains.
    pub async fn resume_workloads(
        &self,
        app_name: &str,
        key: Option<&str>,
        actor: Option<String>,
    ) -> Result<(), Error> {
        self.issue_directive(app_name, key, DirectiveAction::Resume, self.begin_change(actor)).await
    }

    /// Like [`Self::resume_workloads`], and rejects the input or timer at which `key` is paused.
    /// Without a key, rejects each one whose fault caused a pause.
    pub async fn skip_inputs(
        &self,
        app_name: &str,
        key: Option<&str>,
        actor: Option<String>,
    ) -> Result<(), Error> {
        let context = self.begin_change(actor);
        let (mut expected_offset, mut expected_timer_index) = (None, None);
        if let Some(key) = key {
            let app = self.find_application(app_name).await?;
            let info = self.describe_workload(app, key).await?;
            let refusal = match info.and_then(|info| Some((info.pause?, info.input_tail))) {
                None => Some("it is not paused".to_owned()),
                Some((pause, tail)) if pause.offset == tail => {
                    Some("no input is waiting".to_owned())
                }
                Some((Pause { cause: cause @ PauseCause::Restore, .. }, _)) => {
                    Some(cause.to_string())
                }
                Some((pause, _)) => {
                    expected_offset = Some(pause.offset);
                    expected_timer_index = self.find_skipped_timer(app, key, &pause).await?;
                    (!pause.cause.is_skippable())
                        .then(|| format!("it needs another deployment, because {}", pause.cause))
                }
            };
            let action = DirectiveAction::SkipInput { expected_offset, expected_timer_index };
            let change = build_change(app_name, Some(key), action);
            // An earlier attempt with the same idempotency key can have ended the pause.
            if let Some(refusal) = refusal
                && self.fetch_change_result(&context, &change).await?.is_none()
            {
                return Err(Error::InvalidRequest(format!(
                    "cannot skip an input of workload {key:?}: {refusal}"
                )));
            }
        }
        self.issue_directive(
            app_name,
            key,
            DirectiveAction::SkipInput { expected_offset, expected_timer_index },
            context,
        )
        .await
    }

    /// Returns the index of the timer at which the workload is paused, or `None` if that is an input.
    /// Skipping an input that only stands for a timer would not stop that timer.
    async fn find_skipped_timer(
        &self,
        app: AppId,
        key: &str,
        pause: &Pause,
    ) -> Result<Option<u32>, Error> {
        if pause.cause != PauseCause::Operator {
            return Ok(pause.find_timer_index());
        }
        let inputs = match self.read_inputs(app, key, pause.offset, 1).await {
            // A waiting input past the audit horizon cannot be read, and can still be skipped.
            Err(Error::Trimmed { .. }) => return Ok(None),
            result => result?,
        };
        let Some(input) = inputs.iter().next() else { return Ok(None) };
        Ok(input?
            .cause
            .decode()?
            .is_some_and(InputCause::fires_timers)
            .then_some(pause.timer_count))
    }

    pub(crate) async fn issue_directive(
        &self,
        app_name: &str,
        key: Option<&str>,
        action: DirectiveAction,
        context: ChangeContext,
    ) -> Result<(), Error> {
        let map = self.send_change(&context, &build_change(app_name, key, action)).await?;
        let app = map.find_application(app_name)?;
        let id = map.applications[app.0 as usize].latest_directive;
        let shards = map.select_shards(app, key);
        let find_directive = |response| {
            let status = expect_variant!(response, ShardResponse::Application)?;
            Ok((status.latest_directive >= id).then_some(()))
        };
        self.wait_for_shards(
            "the request",
            shards,
            ShardRequest::DescribeApplication { app },
            find_directive,
        )
        .await
    }

    /// Returns the sums over all shards.
    pub async fn describe_application(&self, app: AppId) -> Result<ApplicationStatus, Error> {
        let send_request =
            |shard| self.request_shard(shard, ShardRequest::DescribeApplication { app });
        let mut total = ApplicationStatus::default();
        for response in self.shared.layout.list_shards().map(send_request).collect::<Vec<_>>() {
            total.add_shard(&*expect_variant!(response.await?, ShardResponse::Application)?);
        }
        Ok(total)
    }

    /// Returns the workloads of `app` that have `incident`. It takes no scan of the others.
    pub async fn list_incidents(
        &self,
        app: AppId,
        incident: Incident,
    ) -> Result<Vec<WorkloadInfo>, Error> {
        let list_shard = |shard| async move {
            let mut workloads: Vec<WorkloadInfo> = Vec::new();
            loop {
                let start = workloads.last().map_or(WorkloadIndex(0), |last| last.index + 1);
                let request = ShardRequest::ListIncidents { app, incident, start, limit: u32::MAX };
                let page = expect_variant!(
                    self.request_shard(shard, request).await?,
                    ShardResponse::Workloads
                )?;
                if page.is_empty() {
                    return Ok::<_, Error>(workloads);
                }
                workloads.extend(page);
            }
        };
        let lists = try_join_all(self.shared.layout.list_shards().map(list_shard)).await?;
        Ok(lists.into_iter().flatten().collect())
    }
}

//! An operator who pauses, resumes, skips, stages and rolls back at random, and who ends the
//! remaining pauses before a history is verified.

use rand::RngExt;
use tailfold_client::core::Recipient;
use tailfold_protocol::{
    DeploymentId, Error, GroupId,
    deployment::{GuestLimits, MigrationVerdict},
    fault::{FaultAction, FaultPolicy},
    message::Response,
    metadata::Change,
    pause::{Directive, DirectiveAction, Pause, PauseCause},
    release::{AllowedChanges, Canary, ReleaseOptions, Releases},
    shard::{ShardResponse, WorkloadInfo, WorkloadQuery},
};

use crate::{
    check::{Violation, ensure, fail},
    guest::{Behavior, ExportForm, Guests, RESERVE_PATH, VERSION_COUNT, has_reserve},
    simulation::{MAX_STALL, Simulation},
    traffic::APP,
};

const APP_NAME: &str = "app";
const DESCRIBE_TIMEOUT: std::time::Duration = std::time::Duration::from_millis(100);

pub fn build_deployment(version: u32, options: ReleaseOptions) -> Change {
    let module = Guests::get_shared().get_module(version);
    let (module, source_hash) = (module.bytes.clone(), module.source_hash);
    let (limits, options) = (GuestLimits::default(), options.into());
    Change::Deploy { app: APP_NAME.into(), module, source_hash, limits, options }
}

fn build_directive(key: Option<String>, action: DirectiveAction) -> Change {
    Change::IssueDirective { app: APP_NAME.into(), directive: Directive { key, action } }
}

fn build_options(on_trap: FaultAction, canary: Option<Canary>) -> ReleaseOptions {
    ReleaseOptions {
        fault_policy: FaultPolicy { on_limit: None, on_trap: Some(on_trap) },
        canary,
        ..ReleaseOptions::default()
    }
}

fn parse_paths(path: Option<&str>) -> AllowedChanges {
    AllowedChanges::parse(path).expect("the path is valid")
}

impl Simulation {
    /// Submits a few changes without waiting for their results.
    pub fn start_operator_actions(&mut self) {
        for _ in 0..self.world.scheduler.draw_item(&[1, 2, 4]) {
            let change = self.draw_operator_action();
            let request = self.build_change_request(change);
            self.submit_change(request);
        }
    }

    fn draw_operator_action(&mut self) -> Change {
        let (scheduler, keys) = (&mut self.world.scheduler, &self.traffic.keys);
        let key = keys[scheduler.random.random_range(0..keys.len())].clone();
        let key = scheduler.random.random_bool(0.5).then_some(key);
        let allows_state_change = scheduler.random.random_bool(0.2);
        let form = self.profile.export_form;
        let allowed_changes = match form {
            ExportForm::Json => {
                parse_paths(scheduler.draw_item(&[None, Some(RESERVE_PATH), Some("/other")]))
            }
            _ => AllowedChanges::default(),
        };
        match scheduler.random.random_range(0..10) {
            0..2 => {
                self.history.has_manual_pauses = true;
                build_directive(key, DirectiveAction::Pause)
            }
            2 => build_directive(key, DirectiveAction::Resume),
            3..5 => build_directive(
                key,
                DirectiveAction::SkipInput { expected_offset: None, expected_timer_index: None },
            ),
            5 => Change::Rollback { app: APP_NAME.into(), allows_state_change, allowed_changes },
            6 => Change::Promote { app: APP_NAME.into(), allows_state_change, allowed_changes },
            _ => {
                let canary = Canary { parts_per_million: 300_000, keys: key.into_iter().collect() };
                let canary = scheduler.random.random_bool(0.5).then_some(canary);
                let on_trap = scheduler.draw_item(&[FaultAction::Pause, FaultAction::Reject]);
                build_deployment(
                    form.get_first_version() + scheduler.random.random_range(0..VERSION_COUNT),
                    ReleaseOptions {
                        allows_state_change,
                        allowed_changes,
                        ..build_options(on_trap, canary)
                    },
                )
            }
        }
    }

    /// Returns whether the workload's leader reports a pause, which exempts it from promise 3.
    pub fn is_reported_paused(&mut self, workload: usize) -> Result<bool, Violation> {
        let (_, request) = self.prepare_read(workload, WorkloadQuery::Describe);
        let leader = Recipient::Leader(self.locate_shard(workload));
        let result = self.send_request(leader, request, DESCRIBE_TIMEOUT)?;
        Ok(
            matches!(result, Ok(Response::Shard(ShardResponse::Workload(Some(info)))) if info.pause.is_some()),
        )
    }

    /// Requires that the pause has a real cause, and takes one step toward its end.
    pub fn remedy_pause(
        &mut self,
        workload: usize,
        info: &WorkloadInfo,
        pause: &Pause,
    ) -> Result<(), Violation> {
        let history = &mut self.history;
        *history.pause_counts.entry(pause.cause.get_name()).or_default() += 1;
        let input = history.workloads[workload].inputs.get(&pause.offset);
        let can_trap = input
            .is_none_or(|(id, _)| history.appends[*id as usize].input.behavior == Behavior::Trap);
        let deployments = self.fetch_deployments(workload)?;
        let entered = info
            .boundaries
            .iter()
            .rfind(|boundary| boundary.verdict == Some(MigrationVerdict::Migrated));
        let running = entered.map_or(info.initial_deployment, |boundary| boundary.deployment);
        let key = Some(info.key.clone());
        let find_version = |id: DeploymentId| {
            Guests::get_shared().find_version(deployments[id.0 as usize - 1].module_hash)
        };
        let has_cause = match pause.cause {
            PauseCause::Operator => self.history.has_manual_pauses,
            PauseCause::Fault { .. } => can_trap,
            PauseCause::Migration { .. } => {
                deployments.iter().any(|later| later.withdraws.contains(&running))
            }
            PauseCause::Restore | PauseCause::MessageLoop => false,
            PauseCause::StateChange { deployment, .. } => {
                self.history.workloads[workload]
                    .state_change_offsets
                    .push((pause.offset, deployment));
                // The pause discards the migrations before it, one of which can have added a suffix.
                let has_added_suffix = self.profile.export_form == ExportForm::Suffix
                    && (info.boundaries.iter())
                        .filter(|boundary| {
                            boundary.verdict.is_none() && boundary.deployment < deployment
                        })
                        .any(|boundary| has_reserve(find_version(boundary.deployment)));
                (has_reserve(find_version(running)) || has_added_suffix)
                    && !has_reserve(find_version(deployment))
                    && !deployments[deployment.0 as usize - 1].allows_state_change
            }
            PauseCause::WrongState => fail!(States, "a refold has paused {info:?}"),
            PauseCause::Module { .. } => fail!(Liveness, "a valid module paused {info:?}"),
        };
        ensure!(has_cause, Liveness, "workload {workload} is paused without a cause: {info:?}");
        let change = match pause.cause {
            PauseCause::Operator => build_directive(key, DirectiveAction::Resume),
            PauseCause::Fault { .. } if self.world.scheduler.random.random_bool(0.5) => {
                build_directive(
                    key,
                    DirectiveAction::SkipInput {
                        expected_offset: Some(pause.offset),
                        expected_timer_index: None,
                    },
                )
            }
            PauseCause::StateChange { .. } if self.world.scheduler.random.random_bool(0.7) => {
                self.accept_state_change(Releases(&deployments), &info.key)
            }
            // A canary of the running module needs no migration and withdraws nothing.
            _ => {
                let canary = Canary { parts_per_million: 0, keys: key.into_iter().collect() };
                build_deployment(
                    find_version(running),
                    build_options(FaultAction::Reject, Some(canary)),
                )
            }
        };
        let is_rollback = matches!(change, Change::Rollback { .. });
        let request = self.build_change_request(change);
        match self.send_request(Recipient::Leader(GroupId::METADATA), request, MAX_STALL)? {
            Ok(_) => Ok(()),
            // The rollback was chosen from the shard's deployments, which lacked a newer one.
            Err(Error::InvalidRequest(_))
                if is_rollback
                    && self.fetch_cluster_map()?.is_some_and(|map| {
                        map.applications[APP.0 as usize].latest_deployment.0 as usize
                            > deployments.len()
                    }) =>
            {
                Ok(())
            }
            Err(error) => fail!(
                Liveness,
                "the remedy for {pause:?} failed: {error}; {:?}",
                self.list_replica_problems()?
            ),
        }
    }

    /// Repeats the rollback or the deployment that paused the workload `key`, and allows the change.
    fn accept_state_change(&mut self, releases: Releases<'_>, key: &str) -> Change {
        let declares_path = self.profile.export_form == ExportForm::Json;
        let (allows_state_change, allowed_changes) =
            (!declares_path, parse_paths(declares_path.then_some(RESERVE_PATH)));
        if releases.find_restricted_rollback(allows_state_change, &allowed_changes).is_some() {
            return Change::Rollback { app: APP_NAME.into(), allows_state_change, allowed_changes };
        }
        let version = Guests::get_shared().find_version(releases.select_target(key).module_hash);
        let canary = Canary { parts_per_million: 0, keys: [key.to_owned()].into() };
        let canary = self.world.scheduler.random.random_bool(0.5).then_some(canary);
        let options = build_options(FaultAction::Reject, canary);
        build_deployment(
            version,
            ReleaseOptions { allows_state_change, allowed_changes, ..options },
        )
    }
}

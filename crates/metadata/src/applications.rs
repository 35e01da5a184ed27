//! Each application's deployments and directives, in the order in which every shard applies them.

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, DeploymentId, DirectiveId, Error, Timestamp,
    cluster::{Application, ClusterMap},
    deployment::Deployment,
    fault::FaultKind,
    limits::MAX_KEY_BYTES,
    metadata::{Change, ExpectedState, LostDirective, format_redrive_start, format_workloads},
    pause::{ANY_TIMER_INDEX, Directive, DirectiveAction},
    release::{
        AllowedChanges, Canary, ReleaseOptions, Releases, measure_deployment, measure_names,
    },
    version::{FormatVersion, since_v2},
};

const MAX_DIRECTIVES_PER_RESPONSE: usize = 256;
/// Every replica keeps an application's deployments in memory, for ever. Above this size, a new one
/// may have only [`SMALL_NAME_BYTES`] of canary keys, receivers and paths.
const MAX_HISTORY_BYTES: usize = 32 << 20;
const SMALL_NAME_BYTES: usize = 4 << 10;

#[derive(Debug, Serialize, Deserialize)]
pub struct IssuedDirective {
    pub id: DirectiveId,
    pub directive: Directive,
    latest_deployment: DeploymentId,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Applications {
    /// By application id, then by deployment id minus 1.
    deployments: Vec<Vec<Deployment>>,
    /// By application id, oldest first.
    #[serde(default, with = "since_v2")]
    directives: Vec<Vec<IssuedDirective>>,
}

impl Applications {
    pub fn get_deployment(&self, app: AppId, id: DeploymentId) -> Option<&Deployment> {
        self.deployments.get(app.0 as usize)?.get((id.0 as usize).checked_sub(1)?)
    }

    pub(crate) fn list_module_hashes(&self) -> impl Iterator<Item = tailfold_protocol::Digest> {
        self.deployments.iter().flatten().map(|deployment| deployment.module_hash)
    }

    /// Returns whether an earlier deployment of `app` has the module of `deployment`.
    pub(crate) fn repeats_module(&self, app: AppId, deployment: &Deployment) -> bool {
        self.get_releases(app).repeats_module(deployment)
    }

    /// Returns some of the directives after `previous` that precede the successor of `deployment`.
    pub fn list_directives(
        &self,
        app: AppId,
        deployment: DeploymentId,
        previous: DirectiveId,
    ) -> &[IssuedDirective] {
        let all = self.directives.get(app.0 as usize).map_or(&[][..], Vec::as_slice);
        let newer = &all[all.partition_point(|issued| issued.id <= previous)..];
        let due_count = newer.partition_point(|issued| issued.latest_deployment <= deployment);
        &newer[..due_count.min(MAX_DIRECTIVES_PER_RESPONSE)]
    }

    pub(crate) fn replace_directive_key(&mut self, app: AppId, key: &str, replacement: &str) {
        let issued = self.directives.get_mut(app.0 as usize).into_iter().flatten();
        let keys = issued.filter_map(|issued| issued.directive.key.as_mut());
        keys.filter(|stored| *stored == key).for_each(|stored| replacement.clone_into(stored));
    }

    /// Makes `map`, which can know changes that a rewind lost, name only what the group has.
    pub fn reconcile_map(&mut self, map: &mut ClusterMap) {
        self.deployments.resize_with(map.applications.len(), Vec::new);
        for index in 0..map.applications.len() {
            let application = &mut map.applications[index];
            application.latest_deployment = DeploymentId(self.deployments[index].len() as u32);
            let latest = self.directives.get(index).and_then(|all| all.last());
            application.latest_directive = latest.map(|issued| issued.id).unwrap_or_default();
        }
    }

    /// Refuses a change before it is proposed. Unlike a refusal in apply, it needs no format version.
    pub(crate) fn check_proposal(&self, map: &ClusterMap, change: &Change) -> Result<(), Error> {
        let Some(app) = change.find_application(map) else { return Ok(()) };
        let releases = self.get_releases(app);
        let Some(latest) = releases.0.last() else {
            let name = &map.applications[app.0 as usize].name;
            return match change {
                Change::Deploy { options, .. } => check_first_deployment(name, options),
                _ => Err(Error::UnknownApplication(name.clone())),
            };
        };
        match change {
            Change::Deploy { app, options, .. } => {
                let send_to = options.send_to.as_ref().unwrap_or(&latest.send_to);
                let name_bytes = measure_names(options.canary.as_ref(), send_to)
                    + options.allowed_changes.measure_paths();
                let history_bytes: usize = releases.0.iter().map(measure_deployment).sum();
                if history_bytes > MAX_HISTORY_BYTES && name_bytes > SMALL_NAME_BYTES {
                    return Err(Error::QuotaExceeded(format!(
                        "the deployments of {app:?} exceed {MAX_HISTORY_BYTES} bytes, so the canary \
                         keys, send_to names and paths of a new one are limited: size_bytes={name_bytes}, \
                         limit_bytes={SMALL_NAME_BYTES}"
                    )));
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Returns whether `change` could undo or repeat one that took effect after `expected`.
    pub(crate) fn is_superseded(
        &self,
        map: &ClusterMap,
        change: &Change,
        expected: ExpectedState,
    ) -> bool {
        let Change::IssueDirective { directive: Directive { key, action }, .. } = change else {
            return ExpectedState::from_map(map, change).is_some_and(|actual| {
                actual.deployment != expected.deployment
                    || (expected.lacks_repetition(map, change) && !self.is_repetition(map, change))
            });
        };
        // A deployment can end the pause that the skip was meant for.
        if matches!(action, DirectiveAction::SkipInput { .. })
            && ExpectedState::from_map(map, change)
                .is_some_and(|actual| actual.deployment != expected.deployment)
        {
            return true;
        }
        let all = change.find_application(map).and_then(|app| self.directives.get(app.0 as usize));
        let mut newer =
            all.into_iter().flatten().rev().take_while(|issued| issued.id > expected.directive);
        newer.any(|issued| {
            key.is_none() || issued.directive.key.is_none() || issued.directive.key == *key
        })
    }

    /// Returns whether `change` is a deployment that equals the latest one.
    fn is_repetition(&self, map: &ClusterMap, change: &Change) -> bool {
        let (Change::Deploy { module, limits, options, .. }, Some(app)) =
            (change, change.find_application(map))
        else {
            return false;
        };
        let module_hash = tailfold_protocol::blob::resolve_digest(module);
        let deployment = Deployment { module_hash, limits: *limits, ..Deployment::default() };
        self.complete_deployment(map, app, deployment, options).is_none()
    }

    /// Completes `deployment`, which has its module, limits and time, and adds it unless it equals
    /// the latest one. The description is then empty.
    pub fn deploy_module(
        &mut self,
        map: &mut ClusterMap,
        name: &str,
        deployment: Deployment,
        options: &ReleaseOptions,
    ) -> Result<String, Error> {
        options.canary.as_ref().map_or(Ok(()), Canary::check_limits)?;
        let app = match map.find_application(name) {
            Ok(app) => {
                if options.starts_import
                    && !self.get_releases(app).0.is_empty()
                    && self.find_cutover_time(app) != Some(None)
                {
                    return Err(Error::InvalidRequest(format!(
                        "{name:?} already accepts live inputs, and only a new application can take an import; choose another name"
                    )));
                }
                if self.get_releases(app).0.is_empty() && map.active_version >= FormatVersion::V4 {
                    check_first_deployment(name, options)?;
                }
                app
            }
            Err(_) => {
                check_first_deployment(name, options)?;
                map.applications.push(Application { name: name.into(), ..Application::default() });
                self.deployments.push(Vec::new());
                AppId(self.deployments.len() as u32 - 1)
            }
        };
        let created_at = deployment.created_at;
        let Some(deployment) = self.complete_deployment(map, app, deployment, options) else {
            if map.active_version >= FormatVersion::V4 {
                map.applications[app.0 as usize].repeated_at = Some(created_at);
            }
            return Ok(String::new());
        };
        Ok(self.add_deployment(map, app, deployment))
    }

    /// Returns `None` if the completed `deployment` equals the latest one.
    fn complete_deployment(
        &self,
        map: &ClusterMap,
        app: AppId,
        mut deployment: Deployment,
        options: &ReleaseOptions,
    ) -> Option<Deployment> {
        let (name, releases) = (&map.applications[app.0 as usize].name, self.get_releases(app));
        // Repeating a version 1 deployment, as a client of release 0.1 can, keeps its policy.
        let repeats_v1 = *options == ReleaseOptions::default()
            && releases.0.last().is_some_and(|last| {
                (last.module_hash, last.limits, last.fault_policy)
                    == (deployment.module_hash, deployment.limits, None)
            });
        if map.active_version >= FormatVersion::V2 && !repeats_v1 {
            deployment.limits = deployment.limits.adopt_rules(map.active_version);
            let earlier = releases.0.last().and_then(|last| last.fault_policy).unwrap_or_default();
            deployment.fault_policy = Some(options.fault_policy.inherit_from(earlier));
            deployment.canary = options.canary.clone();
            deployment.allows_state_change = options.allows_state_change;
            deployment.allowed_changes = options.allowed_changes.clone();
            deployment.starts_import = options.starts_import && releases.0.is_empty();
            deployment.app_name = name.to_owned();
            let earlier = releases.0.last().map(|last| &last.send_to);
            deployment.send_to = options.send_to.as_ref().or(earlier).cloned().unwrap_or_default();
            deployment.send_to.remove(name);
            releases.complete_release(&mut deployment, map.active_version);
        }
        let is_unchanged = releases.0.last().is_some_and(|last| {
            let Deployment {
                id,
                source_hash,
                created_at,
                withdraws,
                is_rollback,
                has_earlier_module,
                starts_import,
                ..
            } = last.clone();
            let allows_state_change = last.allows_state_change || deployment.allows_state_change;
            *last
                == Deployment {
                    id,
                    source_hash,
                    created_at,
                    withdraws,
                    allows_state_change,
                    is_rollback,
                    has_earlier_module,
                    starts_import,
                    ..deployment.clone()
                }
        });
        (!is_unchanged).then_some(deployment)
    }

    pub fn promote_canary(
        &mut self,
        map: &mut ClusterMap,
        name: &str,
        allows_state_change: bool,
        allowed_changes: &AllowedChanges,
        created_at: Timestamp,
    ) -> Result<String, Error> {
        let app = self.find_deployed_application(map, name)?;
        let releases = self.get_releases(app);
        let Some(canary) = releases.0.last().filter(|last| last.canary.is_some()) else {
            return Err(Error::InvalidRequest(format!(
                "{name:?} has no canary to promote: deployment {} governs every workload",
                releases.get_stable().id
            )));
        };
        let (id, mut copy) = (canary.id, copy_deployment(canary, map, name, created_at));
        copy.allows_state_change =
            releases.is_allowance_promoted(canary, map.active_version) || allows_state_change;
        copy.allowed_changes = releases.select_promoted_changes(canary);
        copy.allowed_changes.add_paths(allowed_changes);
        releases.complete_release(&mut copy, map.active_version);
        Ok(format!("promoted deployment {id}: {}", self.add_deployment(map, app, copy)))
    }

    pub fn roll_back(
        &mut self,
        map: &mut ClusterMap,
        name: &str,
        allows_state_change: bool,
        allowed_changes: &AllowedChanges,
        created_at: Timestamp,
    ) -> Result<String, Error> {
        let app = self.find_deployed_application(map, name)?;
        let releases = self.get_releases(app);
        let unfinished = releases.find_restricted_rollback(allows_state_change, allowed_changes);
        let source = unfinished.or_else(|| releases.find_rollback_source(map.active_version));
        let source = source.ok_or_else(|| {
            Error::InvalidRequest(format!("{name:?} has no earlier deployment to roll back to"))
        })?;
        let (id, mut copy) = (source.id, copy_deployment(source, map, name, created_at));
        copy.fault_policy = Some(source.fault_policy.unwrap_or_default());
        copy.withdraws = releases.list_remaining_after(id).collect();
        copy.is_rollback = copy.has_v3_rules();
        // The source's allowance was given for another migration.
        copy.allows_state_change = allows_state_change;
        copy.allowed_changes = allowed_changes.clone();
        unfinished
            .iter()
            .for_each(|earlier| copy.allowed_changes.add_paths(&earlier.allowed_changes));
        copy.has_earlier_module = map.active_version >= FormatVersion::V5;
        Ok(format!("rolled back to deployment {id}: {}", self.add_deployment(map, app, copy)))
    }

    pub fn add_directive(
        &mut self,
        map: &mut ClusterMap,
        name: &str,
        directive: &Directive,
        time: Timestamp,
    ) -> Result<String, Error> {
        let app = map.find_application(name)?.0 as usize;
        let workloads = describe_workloads(name, directive.key.as_deref())?;
        let mut directive = directive.clone();
        if let DirectiveAction::FinishImport { cutover_time } = &mut directive.action {
            if !self.check_cutover(name, AppId(app as u32), *cutover_time, time)? {
                return Ok(String::new());
            }
            (*cutover_time, directive.key) = (cutover_time.or(Some(time)), None);
        }
        let application = &mut map.applications[app];
        let id = DirectiveId(time.get_unsigned_micros()).max(application.latest_directive + 1);
        application.latest_directive = id;
        let latest_deployment = application.latest_deployment;
        self.directives.resize_with(self.directives.len().max(app + 1), Vec::new);
        self.directives[app].push(IssuedDirective {
            id,
            directive: directive.clone(),
            latest_deployment,
        });
        Ok(match directive.action {
            DirectiveAction::Pause => format!("paused {workloads}"),
            DirectiveAction::Resume => format!("resumed {workloads}"),
            DirectiveAction::FinishImport { cutover_time } => {
                format!(
                    "finished the import of {name} with cutover_time={}",
                    cutover_time.unwrap_or(time)
                )
            }
            DirectiveAction::SkipInput {
                expected_offset: Some(offset),
                expected_timer_index: Some(ANY_TIMER_INDEX),
            } => {
                format!("resumed {workloads} and skipped input {offset} or a timer before it")
            }
            DirectiveAction::SkipInput {
                expected_offset: Some(offset),
                expected_timer_index: Some(_),
            } => {
                format!("resumed {workloads} and skipped a timer before input {offset}")
            }
            DirectiveAction::SkipInput { expected_offset: Some(offset), .. } => {
                format!("resumed {workloads} and skipped input {offset}")
            }
            DirectiveAction::SkipInput { expected_offset: None, .. } => {
                format!("resumed {workloads} and skipped each input that caused a pause")
            }
        })
    }

    /// Returns `None` if `app` did not begin with an import, and `Some(None)` while that is open.
    fn find_cutover_time(&self, app: AppId) -> Option<Option<Timestamp>> {
        let mut issued = self.directives.get(app.0 as usize).into_iter().flatten();
        let cutover_time = issued.find_map(|issued| match issued.directive.action {
            DirectiveAction::FinishImport { cutover_time } => cutover_time,
            _ => None,
        });
        self.get_releases(app).0.first()?.starts_import.then_some(cutover_time)
    }

    /// Returns whether the import of `app` is open and can end at `requested`, and false if it has ended there.
    fn check_cutover(
        &self,
        name: &str,
        app: AppId,
        requested: Option<Timestamp>,
        time: Timestamp,
    ) -> Result<bool, Error> {
        let message = match (self.find_cutover_time(app), requested) {
            (None, _) => format!("{name:?} was not deployed with --import"),
            (Some(Some(actual)), Some(requested)) if actual != requested => {
                format!("the import of {name:?} is already finished, with cutover_time={actual}")
            }
            (Some(None), Some(requested)) if requested > time => {
                format!("cutover_time={requested} is in the future; the cluster's time is {time}")
            }
            (Some(actual), _) => return Ok(actual.is_none()),
        };
        Err(Error::InvalidRequest(message))
    }

    /// Pauses or resumes the whole application if `lost` is its latest directive and left it in the other
    /// state. The id is kept, so that the shards which have applied `lost` skip it.
    pub(crate) fn restore_directive(
        &mut self,
        map: &mut ClusterMap,
        LostDirective { app, id, is_paused }: LostDirective,
    ) -> Option<String> {
        let application = map.applications.get(app.0 as usize)?;
        let issued = self.directives.get(app.0 as usize).into_iter().flatten();
        let last = issued.map(|issued| &issued.directive).rfind(|last| {
            last.key.is_none() && !matches!(last.action, DirectiveAction::FinishImport { .. })
        });
        let was_paused = last.is_some_and(|last| last.action == DirectiveAction::Pause);
        if id <= application.latest_directive || is_paused == was_paused {
            return None;
        }
        let action = if is_paused { DirectiveAction::Pause } else { DirectiveAction::Resume };
        let (name, time) = (application.name.clone(), Timestamp(id.0 as i64));
        self.add_directive(map, &name, &Directive { key: None, action }, time).ok()
    }

    /// A recovery keeps the name and the id of an application whose deployments it has lost.
    fn find_deployed_application(&self, map: &ClusterMap, name: &str) -> Result<AppId, Error> {
        let app = map.find_application(name)?;
        if self.get_releases(app).0.is_empty() {
            return Err(Error::UnknownApplication(name.into()));
        }
        Ok(app)
    }

    fn get_releases(&self, app: AppId) -> Releases<'_> {
        Releases(&self.deployments[app.0 as usize])
    }

    /// Gives `deployment` the next id, and returns its description.
    pub fn add_deployment(
        &mut self,
        map: &mut ClusterMap,
        app: AppId,
        deployment: Deployment,
    ) -> String {
        let Application { name, latest_deployment: id, .. } = &mut map.applications[app.0 as usize];
        *id = *id + 1;
        let mut description =
            format!("deployed module {} to {name} as deployment {id}", deployment.module_hash);
        if deployment.fault_policy.is_some() {
            let [on_limit, on_trap] =
                [FaultKind::Limit, FaultKind::Trap].map(|kind| deployment.get_fault_action(kind));
            description += &format!(" with on_limit={on_limit} and on_trap={on_trap}");
        }
        if let Some(canary) = &deployment.canary {
            description += &format!(", for {canary}");
        }
        if !deployment.send_to.is_empty() {
            description += &format!("; it may send to {:?}", deployment.send_to);
        }
        if deployment.starts_import {
            description += "; it starts an import";
        }
        if deployment.allows_state_change {
            description += "; it allows state changes";
        }
        if !deployment.allowed_changes.is_empty() {
            let paths = Vec::from_iter(deployment.allowed_changes.iter());
            description += &format!("; it allows changes at {paths:?}");
        }
        for withdrawn in &deployment.withdraws {
            description += &format!("; withdrew deployment {withdrawn}");
        }
        self.deployments[app.0 as usize].push(Deployment { id: *id, ..deployment });
        description
    }
}

fn check_first_deployment(name: &str, options: &ReleaseOptions) -> Result<(), Error> {
    if options.canary.is_some() {
        return Err(Error::InvalidRequest(format!(
            "the first deployment of {name:?} cannot be a canary: the other keys would have no module"
        )));
    }
    Ok(())
}

/// Returns a new deployment of the module and the settings of `source` to every workload.
fn copy_deployment(
    source: &Deployment,
    map: &ClusterMap,
    name: &str,
    created_at: Timestamp,
) -> Deployment {
    let mut copy = Deployment {
        canary: None,
        created_at,
        is_rollback: false,
        starts_import: false,
        ..source.clone()
    };
    copy.limits = copy.limits.adopt_rules(map.active_version);
    if copy.has_v3_rules() {
        // A source of format version 1 has no name.
        copy.app_name = name.to_owned();
    }
    copy
}

pub fn describe_redrive(
    map: &ClusterMap,
    name: &str,
    key: Option<&str>,
    is_dismissal: bool,
) -> Result<String, Error> {
    map.find_application(name)?;
    Ok(format_redrive_start(&describe_workloads(name, key)?, is_dismissal))
}

pub(crate) fn describe_workloads(name: &str, key: Option<&str>) -> Result<String, Error> {
    if key == Some("") {
        return Err(Error::InvalidRequest("the workload key is empty".into()));
    }
    Error::check_size("the workload key", key.map_or(0, str::len), MAX_KEY_BYTES)?;
    Ok(format_workloads(name, key))
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::{
        Digest,
        cluster::Retention,
        codec::{decode_value_in, encode_into_in, encode_stored_in},
        deployment::GuestLimits,
    };

    use super::*;

    /// The metadata of one application, `app`.
    struct TestApplication {
        applications: Applications,
        map: ClusterMap,
    }

    impl TestApplication {
        /// Deploys modules 1 and 2 in format version 2, and then activates version 3.
        fn start_upgraded() -> Self {
            let mut map = ClusterMap::new(1, 3, Retention::default());
            map.active_version = FormatVersion::V2;
            let mut application = Self { applications: Applications::default(), map };
            for module in [1, 2] {
                assert!(
                    !application.deploy_module(module, ReleaseOptions::default()).has_v3_rules()
                );
            }
            application.map.active_version = FormatVersion::V3;
            application
        }

        fn get_latest(&self) -> Deployment {
            self.applications.get_releases(AppId(0)).0.last().unwrap().clone()
        }

        /// Sends the limits of a client of release 0.2.
        fn deploy_module(&mut self, module: u8, options: ReleaseOptions) -> Deployment {
            let limits = GuestLimits { sandbox_version: FormatVersion::V2, ..Default::default() };
            let module_hash = Digest([module; 32]);
            let deployment = Deployment { module_hash, limits, ..Deployment::default() };
            self.applications.deploy_module(&mut self.map, "app", deployment, &options).unwrap();
            self.get_latest()
        }

        fn roll_back(&mut self, allows_state_change: bool) -> Option<Deployment> {
            self.applications
                .roll_back(
                    &mut self.map,
                    "app",
                    allows_state_change,
                    &AllowedChanges::default(),
                    Timestamp(0),
                )
                .ok()?;
            Some(self.get_latest())
        }
    }

    /// Returns an application whose name a recovery has kept, in `version`.
    fn recover_lost_application(version: FormatVersion) -> TestApplication {
        let mut map = TestApplication::start_upgraded().map;
        map.active_version = version;
        let mut applications = Applications::default();
        applications.reconcile_map(&mut map);
        TestApplication { applications, map }
    }

    fn create_canary_options() -> ReleaseOptions {
        let canary = Canary::parse(None, &["selected".into()]).unwrap();
        ReleaseOptions { canary, ..ReleaseOptions::default() }
    }

    #[test]
    fn a_lost_application_accepts_only_a_deployment_to_every_key() {
        for version in [FormatVersion::V3, FormatVersion::V4] {
            let TestApplication { applications, map } = &mut recover_lost_application(version);
            let unknown = Error::UnknownApplication("app".into());
            assert_eq!(
                applications.roll_back(map, "app", false, &AllowedChanges::default(), Timestamp(0)),
                Err(unknown.clone())
            );
            let promotion = applications.promote_canary(
                map,
                "app",
                false,
                &AllowedChanges::default(),
                Timestamp(0),
            );
            assert_eq!(promotion, Err(unknown.clone()));
            let directive = Directive { key: None, action: DirectiveAction::Pause };
            let pause = Change::IssueDirective { app: "app".into(), directive };
            assert_eq!(applications.check_proposal(map, &pause), Err(unknown));

            let (module, source_hash, limits) = Default::default();
            let options = create_canary_options();
            let canary = Change::Deploy {
                app: "app".into(),
                module,
                source_hash,
                limits,
                options: options.clone().into(),
            };
            assert!(applications.check_proposal(map, &canary).is_err());
            // A committed entry of version 3 replays as it ran.
            let result = applications.deploy_module(map, "app", Deployment::default(), &options);
            assert_eq!(result.is_ok(), version == FormatVersion::V3);
        }
    }

    #[test]
    fn a_canary_that_became_the_first_deployment_governs_every_key() {
        let mut application = recover_lost_application(FormatVersion::V3);
        let canary = application.deploy_module(3, create_canary_options());
        let releases = application.applications.get_releases(AppId(0));
        assert_eq!([releases.select_target("other"), releases.get_stable()], [&canary; 2]);
        assert_eq!(application.roll_back(false), None);
        assert_eq!(application.deploy_module(4, ReleaseOptions::default()).id, DeploymentId(2));
    }

    #[test]
    fn every_deployment_after_the_activation_has_its_rules() {
        assert!(TestApplication::start_upgraded().roll_back(false).unwrap().has_v3_rules());

        let mut application = TestApplication::start_upgraded();
        let repeated = application.deploy_module(2, ReleaseOptions::default());
        assert_eq!((repeated.id, repeated.has_v3_rules()), (DeploymentId(3), true));
        assert_eq!(application.deploy_module(2, ReleaseOptions::default()), repeated);
        // Deployment 2 differs from deployment 3 only in its rules.
        assert_eq!(application.roll_back(false).unwrap().module_hash, Digest([1; 32]));

        application.map.active_version = FormatVersion::V2;
        let canary = Canary::parse(Some("1%"), &[]).unwrap();
        let options = ReleaseOptions { canary, ..ReleaseOptions::default() };
        assert!(!application.deploy_module(3, options).has_v3_rules());
        let TestApplication { applications, map } = &mut application;
        map.active_version = FormatVersion::V3;
        applications
            .promote_canary(map, "app", false, &AllowedChanges::default(), Timestamp(0))
            .unwrap();
        assert!(application.get_latest().has_v3_rules());
    }

    #[test]
    fn a_rollback_allows_state_changes_only_on_request() {
        let mut application = TestApplication::start_upgraded();
        let options = ReleaseOptions { allows_state_change: true, ..ReleaseOptions::default() };
        let allowing = application.deploy_module(3, options);
        assert_eq!(application.deploy_module(3, ReleaseOptions::default()), allowing);
        assert!(!application.deploy_module(4, ReleaseOptions::default()).allows_state_change);
        // The second request repeats the first one, and each other one goes further back.
        for (allows_state_change, expected_module) in [(false, 3), (true, 3), (true, 2), (false, 1)]
        {
            let copy = application.roll_back(allows_state_change).unwrap();
            assert_eq!(copy.module_hash, Digest([expected_module; 32]));
            assert_eq!(copy.allows_state_change, allows_state_change);
        }
    }

    #[test]
    fn paths_pass_only_to_a_repetition_and_from_the_canaries_of_a_new_module() {
        let parse_paths = |paths: &str| AllowedChanges::parse(paths.split_whitespace()).unwrap();
        let build_options = |share: &str, paths| {
            let canary = match share {
                "all" => None,
                "key" => create_canary_options().canary,
                share => Canary::parse(Some(share), &[]).unwrap(),
            };
            ReleaseOptions { canary, allowed_changes: parse_paths(paths), ..Default::default() }
        };
        let start_application = || {
            let mut application = TestApplication::start_upgraded();
            application.map.active_version = FormatVersion::V5;
            application
        };
        for (module, canaries, expected) in [
            (3, &[("1%", "/a /b")][..], "/a /b /given"),
            (3, &[("key", "/a")], "/given"),
            (3, &[("1%", "/a"), ("key", "/a /b")], "/a /given"),
            (3, &[("1%", "/a"), ("2%", "/a /b")], "/a /given"),
            (2, &[("1%", "/a")], "/given"),
        ] {
            let mut application = start_application();
            for (share, paths) in canaries {
                application.deploy_module(module, build_options(share, paths));
            }
            let TestApplication { applications, map } = &mut application;
            applications
                .promote_canary(map, "app", false, &parse_paths("/given"), Timestamp(0))
                .unwrap();
            assert_eq!(
                application.get_latest().allowed_changes,
                parse_paths(expected),
                "{canaries:?}"
            );
        }

        let mut application = start_application();
        let first = application.deploy_module(3, build_options("all", "/a"));
        assert!(!first.returns_to_earlier_module());
        assert_eq!(application.deploy_module(3, build_options("all", "")), first);
        assert_eq!(
            application.deploy_module(3, build_options("all", "/b")).allowed_changes,
            parse_paths("/a /b")
        );
        assert!(application.deploy_module(4, build_options("all", "")).allowed_changes.is_empty());
        // Further paths repeat a rollback, and any other one goes further back.
        for (paths, expected_module, expected) in
            [("", 3, ""), ("/c", 3, "/c"), ("/d", 3, "/c /d"), ("", 2, "")]
        {
            let TestApplication { applications, map } = &mut application;
            applications.roll_back(map, "app", false, &parse_paths(paths), Timestamp(0)).unwrap();
            let copy = application.get_latest();
            assert!(copy.returns_to_earlier_module());
            assert_eq!(
                (copy.module_hash, copy.allowed_changes),
                (Digest([expected_module; 32]), parse_paths(expected))
            );
        }
        assert!(
            application.deploy_module(2, build_options("key", "/e")).returns_to_earlier_module()
        );
        assert!(
            !application.deploy_module(4, build_options("all", "")).returns_to_earlier_module()
        );
    }

    #[test]
    fn only_a_promotion_of_version_3_inherits_the_allowance_of_one_key() {
        for version in [FormatVersion::V3, FormatVersion::V4] {
            let mut application = TestApplication::start_upgraded();
            let canary = Canary::parse(None, &["key".into()]).unwrap();
            let options =
                ReleaseOptions { canary, allows_state_change: true, ..ReleaseOptions::default() };
            application.deploy_module(3, options);
            let TestApplication { applications, map } = &mut application;
            map.active_version = version;
            // Such an entry replays as it ran.
            applications
                .promote_canary(map, "app", false, &AllowedChanges::default(), Timestamp(0))
                .unwrap();
            let is_inherited = application.get_latest().allows_state_change;
            assert_eq!(is_inherited, version == FormatVersion::V3);
        }
    }

    #[test]
    fn an_older_client_can_list_a_deployment_and_cannot_replay_it() {
        let deployment = TestApplication::start_upgraded().roll_back(false).unwrap();
        let mut bytes = Vec::new();
        encode_into_in(FormatVersion::V2, &deployment, &mut bytes).unwrap();
        let listed: Deployment = decode_value_in(FormatVersion::V2, &bytes).unwrap();
        assert_eq!(listed.limits.sandbox_version, FormatVersion::V2);
        assert!(encode_stored_in(FormatVersion::V2, &deployment.clone_for_replay()).is_err());
    }
}

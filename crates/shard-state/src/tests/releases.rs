//! Withdrawals, rollbacks and canaries, with the metadata group's own choice of deployments.

use tailfold_metadata::Applications;
use tailfold_protocol::{
    cluster::ClusterMap,
    fault::{FaultAction, FaultKind, FaultPolicy},
    pause::PauseCause,
    release::{Canary, ReleaseOptions},
};

use super::*;

/// A shard that installs each deployment of a metadata group at once.
pub(super) struct TestCluster {
    pub shard: TestShard,
    applications: Applications,
    map: ClusterMap,
}

impl TestCluster {
    /// Deploys module 1.
    pub fn new() -> Self {
        let mut map = ClusterMap::new(1, 3, Retention::default());
        map.active_version = FormatVersion::V2;
        let mut cluster =
            Self { shard: TestShard::new(), applications: Applications::default(), map };
        cluster.shard.state.deployments.clear();
        cluster.deploy_module(1);
        cluster
    }

    fn apply_change(
        &mut self,
        change: impl FnOnce(&mut Applications, &mut ClusterMap) -> Result<String, Error>,
    ) -> Result<Deployment, Error> {
        change(&mut self.applications, &mut self.map)?;
        let latest = self
            .applications
            .get_deployment(APP, self.map.applications[0].latest_deployment)
            .unwrap();
        self.shard.apply_command(Command::Deploy {
            app: APP,
            deployment: latest.clone(),
            module: Bytes::new(),
        });
        Ok(latest.clone())
    }

    pub fn release_module(&mut self, module: u8, options: ReleaseOptions) -> Deployment {
        let deployment = Deployment { module_hash: Digest([module; 32]), ..Deployment::default() };
        self.apply_change(|applications, map| {
            applications.deploy_module(map, "app", deployment, &options)
        })
        .unwrap()
    }

    pub fn deploy_module(&mut self, module: u8) -> Deployment {
        self.release_module(module, ReleaseOptions::default())
    }

    fn deploy_canary(&mut self, module: u8, key: &str) {
        let canary = Canary::parse(None, &[key.to_owned()]).unwrap();
        self.release_module(module, ReleaseOptions { canary, ..ReleaseOptions::default() });
    }

    /// Returns the module that the rollback deploys.
    fn roll_back(&mut self) -> Option<u8> {
        let result = self.apply_change(|applications, map| {
            applications.roll_back(map, "app", false, &Default::default(), Timestamp(0))
        });
        Some(result.ok()?.module_hash.0[0])
    }

    /// Returns the deployment and the offset of each pending boundary.
    pub fn list_pending(&self) -> Vec<(u32, u64)> {
        let pending = self.shard.state.workloads[WORKLOAD].get_pending_boundaries();
        pending.iter().map(|boundary| (boundary.deployment.0, boundary.input_offset.0)).collect()
    }

    /// Returns a step in which every migration has `verdict`.
    pub fn build_step(&self, input_count: u32, verdict: MigrationVerdict) -> Step<'static> {
        let offset = self.shard.get_position().next_input_offset.0;
        let count = self.list_pending().iter().filter(|(_, other)| *other == offset).count();
        Step { migrations: vec![verdict; count], ..self.shard.build_step(input_count) }
    }

    pub fn fold_inputs(&mut self, input_count: u32) -> StepVerdict {
        self.shard.get_verdict(&self.build_step(input_count, MigrationVerdict::Migrated))
    }

    pub fn process_new_input(&mut self) {
        self.shard.append_inputs(1);
        assert_eq!(self.fold_inputs(1), StepVerdict::Committed);
    }

    pub fn get_pause_cause(&self) -> Option<PauseCause> {
        self.shard.state.find_pause(WORKLOAD).map(|pause| pause.cause)
    }

    fn fail_migration(&mut self) -> StepVerdict {
        self.shard
            .get_verdict(&self.build_step(1, MigrationVerdict::Failed { reason: "no".into() }))
    }

    fn report_invalid_module(&mut self, deployment: u32) {
        let (revision, deployment) =
            (self.shard.state.workloads[WORKLOAD].revision, DeploymentId(deployment));
        self.shard.apply_command(Command::InvalidModule {
            workload: WORKLOAD,
            revision,
            deployment,
            reason: "no".into(),
        });
    }
}

#[test]
fn a_dormant_workload_migrates_through_the_needed_deployments_only() {
    let cases: [(&[u8], &[u32]); 6] = [
        (&[2, 3], &[2, 3]),
        (&[2, 1], &[3]),
        (&[2, 3, 2], &[2, 4]),
        (&[2, 1, 2], &[3, 4]),
        (&[2, 3, 2, 3, 2], &[2, 4, 6]),
        (&[2, 3, 1, 2, 3], &[4, 5, 6]),
    ];
    for (modules, expected) in cases {
        let mut cluster = TestCluster::new();
        cluster.process_new_input();
        modules.iter().for_each(|module| drop(cluster.deploy_module(*module)));
        cluster.shard.append_inputs(1);
        let expected: Vec<_> = expected.iter().map(|id| (*id, 1)).collect();
        assert_eq!(cluster.list_pending(), expected, "modules={modules:?}");
    }
}

#[test]
fn a_withdrawal_refuses_a_step_in_flight_that_enters_or_continues_on_the_deployment() {
    for entered_count in [0, 1] {
        let mut cluster = TestCluster::new();
        cluster.process_new_input();
        cluster.deploy_module(2);
        (0..entered_count).for_each(|_| cluster.process_new_input());
        cluster.shard.append_inputs(2);
        let in_flight = cluster.build_step(2, MigrationVerdict::Migrated);
        cluster.roll_back();
        assert_eq!(cluster.shard.get_verdict(&in_flight), StepVerdict::Superseded);
        assert_eq!(cluster.shard.get_verdict(&in_flight), StepVerdict::Superseded);
        assert_eq!(cluster.list_pending(), [(3, 1 + entered_count)]);
        assert_eq!(cluster.fold_inputs(2), StepVerdict::Committed);
        assert_eq!(cluster.shard.state.counters.divergence_count, 0);
    }
}

#[test]
fn a_failed_migration_pauses_only_on_a_withdrawn_deployment() {
    let mut cluster = TestCluster::new();
    let count_unmigrated = |cluster: &TestCluster| {
        cluster.shard.state.describe_application(APP).unmigrated_workload_count
    };
    cluster.deploy_module(2);
    cluster.process_new_input();
    cluster.deploy_module(3);
    cluster.shard.append_inputs(1);
    assert_eq!(cluster.fail_migration(), StepVerdict::Committed);
    assert_eq!(count_unmigrated(&cluster), 1);
    assert_eq!((cluster.roll_back(), count_unmigrated(&cluster)), (Some(2), 0));
    assert_eq!((cluster.roll_back(), cluster.roll_back()), (Some(1), None));
    cluster.shard.append_inputs(1);
    assert_eq!(cluster.fail_migration(), StepVerdict::Superseded);
    let expected = PauseCause::Migration { withdrawn: DeploymentId(2), reason: "no".into() };
    assert_eq!(cluster.get_pause_cause(), Some(expected));
    cluster.deploy_module(2);
    assert_eq!((cluster.get_pause_cause(), cluster.list_pending()), (None, vec![(6, 2)]));
}

#[test]
fn waiting_inputs_leave_a_withdrawn_module_on_which_a_failed_migration_kept_them() {
    let mut cluster = TestCluster::new();
    cluster.deploy_module(2);
    cluster.process_new_input();
    cluster.deploy_canary(1, "merchant");
    cluster.shard.append_inputs(3);
    assert_eq!(cluster.fail_migration(), StepVerdict::Committed);
    assert_eq!(cluster.deploy_module(1).withdraws, [DeploymentId(2)]);
    assert_eq!(cluster.fold_inputs(2), StepVerdict::Superseded);
    assert_eq!(cluster.list_pending(), [(4, 2)]);
    assert_eq!(cluster.fail_migration(), StepVerdict::Superseded);
    let expected = PauseCause::Migration { withdrawn: DeploymentId(2), reason: "no".into() };
    assert_eq!(cluster.get_pause_cause(), Some(expected));
}

#[test]
fn a_canary_governs_its_keys_until_it_is_promoted_or_rolled_back() {
    let mut cluster = TestCluster::new();
    cluster.deploy_canary(2, "other");
    cluster.process_new_input();
    assert_eq!(cluster.shard.get_position().deployment, DeploymentId(1));
    cluster.deploy_canary(2, "merchant");
    cluster.process_new_input();
    assert_eq!(cluster.shard.get_position().deployment, DeploymentId(3));
    assert_eq!(cluster.roll_back(), Some(1));
    cluster.deploy_canary(3, "other");
    let mut promote_canary = || {
        cluster.apply_change(|applications, map| {
            applications.promote_canary(map, "app", false, &Default::default(), Timestamp(0))
        })
    };
    assert_eq!(promote_canary().unwrap().module_hash, Digest([3; 32]));
    assert!(promote_canary().is_err());
    cluster.shard.append_inputs(1);
    assert_eq!(cluster.list_pending(), [(4, 2), (6, 2)]);
}

#[test]
fn an_invalid_module_is_left_out_once_a_newer_one_exists() {
    let mut cluster = TestCluster::new();
    cluster.shard.append_inputs(1);
    cluster.report_invalid_module(1);
    assert_eq!(cluster.get_pause_cause().unwrap().get_name(), "module");
    let replacement = cluster.deploy_module(2);
    assert_eq!(cluster.shard.get_position(), Position::new_initial(&replacement));
    assert_eq!(cluster.fold_inputs(1), StepVerdict::Committed);
    (3..=5).for_each(|module| drop(cluster.deploy_module(module)));
    cluster.shard.append_inputs(1);
    (3..=4).for_each(|deployment| cluster.report_invalid_module(deployment));
    assert_eq!((cluster.get_pause_cause(), cluster.list_pending()), (None, vec![(5, 1)]));
}

#[test]
fn an_absent_action_keeps_the_earlier_explicit_one() {
    use FaultAction::{Pause, Reject};
    let mut cluster = TestCluster::new();
    for (on_limit, on_trap, expected) in [
        (None, None, [Pause, Reject]),
        (Some(Reject), None, [Reject, Reject]),
        (None, Some(Pause), [Reject, Pause]),
        (None, None, [Reject, Pause]),
    ] {
        let options = ReleaseOptions {
            fault_policy: FaultPolicy { on_limit, on_trap },
            ..Default::default()
        };
        let deployment = cluster.release_module(1, options);
        assert_eq!(
            [FaultKind::Limit, FaultKind::Panic].map(|kind| deployment.get_fault_action(kind)),
            expected
        );
    }
    assert_eq!(cluster.map.applications[0].latest_deployment, DeploymentId(3));
}

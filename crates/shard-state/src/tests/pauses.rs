//! Pauses, skips and redrives.

use tailfold_protocol::{
    origin::Redrive,
    pause::{Directive, DirectiveAction, PauseCause},
    records::InputBatch,
};

use super::{releases::TestCluster, *};

const GAS_REASON: &str = "gas limit exceeded: limit=5";

impl TestCluster {
    /// Returns the counts of appended inputs and of open faults.
    fn redrive_inputs(&mut self, offsets: &[u64], end: u64, scans_history: bool) -> (u64, u64) {
        let mut inputs = InputBatch::default();
        for offset in offsets.iter().copied().map(InputOffset) {
            inputs.push(&InputRecord {
                offset,
                timestamp: Timestamp(0),
                data: b"input",
                cause: Default::default(),
            });
        }
        let redrive = Redrive {
            app: APP,
            key: "merchant".into(),
            inputs,
            end: InputOffset(end),
            scans_history,
            dismissed_counts: Vec::new(),
            call: None,
            undismissed_end: InputOffset(0),
            author: None,
        };
        let appended_count = self.shard.state.counters.input_count;
        self.shard.apply_command(Command::Redrive(redrive));
        let state = &self.shard.state;
        (
            state.counters.input_count - appended_count,
            state.describe_application(APP).open_fault_count,
        )
    }

    fn reject_input(&mut self, input_index: u32, reason: &str) -> StepVerdict {
        let outputs = &encode_value(&StepOutput {
            input_index,
            timer_id: None,
            body: OutputBody::Rejected { reason },
        });
        self.shard.get_verdict(&Step {
            outputs,
            ..self.build_step(input_index + 1, MigrationVerdict::Migrated)
        })
    }

    /// Returns the command, which it has applied once.
    fn apply_directive(&mut self, key: Option<&str>, action: DirectiveAction) -> Command {
        let previous = self.shard.state.get_latest_directive(APP);
        let directives = vec![Directive { key: key.map(str::to_owned), action }];
        let command = Command::Directives { app: APP, previous, last: previous + 1, directives };
        self.shard.apply_command(command.clone());
        command
    }

    /// Returns the counts of paused workloads, paused inputs and runnable inputs.
    fn count_paused(&self) -> [u64; 3] {
        let status = self.shard.state.describe_application(APP);
        [
            status.paused_workload_count,
            status.paused_input_count,
            self.shard.state.count_runnable_inputs(),
        ]
    }
}

#[test]
fn a_limit_pauses_at_its_input_until_a_newer_deployment_governs_it() {
    let mut cluster = TestCluster::new();
    cluster.shard.append_inputs(4);
    assert_eq!(cluster.reject_input(0, "insufficient funds"), StepVerdict::Committed);
    assert_eq!(cluster.reject_input(0, "trap: integer overflow"), StepVerdict::Committed);
    assert_eq!(cluster.reject_input(1, GAS_REASON), StepVerdict::Invalid);
    assert_eq!(cluster.reject_input(0, GAS_REASON), StepVerdict::Superseded);
    cluster.shard.append_inputs(1);
    assert_eq!(cluster.fold_inputs(1), StepVerdict::Superseded);
    assert_eq!(cluster.count_paused(), [1, 3, 0]);
    cluster.deploy_module(2);
    assert_eq!((cluster.count_paused(), cluster.list_pending()), ([0, 0, 3], vec![(2, 2)]));
    assert_eq!(cluster.fold_inputs(1), StepVerdict::Committed);

    // A newer deployment that already exists is tried without a pause.
    cluster.deploy_module(3);
    assert_eq!(cluster.reject_input(0, GAS_REASON), StepVerdict::Superseded);
    assert_eq!((cluster.get_pause_cause(), cluster.list_pending()), (None, vec![(3, 3)]));
    let status = cluster.shard.state.describe_application(APP);
    assert_eq!((status.rejection_count, status.open_fault_count), (1, 1));
}

#[test]
fn a_restore_pause_holds_steps_and_keys_until_it_ends_and_ends_no_other_pause() {
    let mut cluster = TestCluster::new();
    cluster.shard.set_horizon(1, 100 * HOUR);
    cluster.shard.append_record("merchant", b"first", b"input");
    cluster.deploy_module(2);
    cluster.shard.append_inputs(1);
    let mut map = cluster::ClusterMap::new(1, 1, cluster.shard.state.retention);
    map.start_restore_pause(cluster.shard.state.time, restore_pause::RestorePhase::Paused);
    // A checkpoint of version 2, as in a backup of release 0.2, cannot hold the pause.
    cluster.shard.state.active_version = FormatVersion::V2;
    cluster.shard.state.adopt_cluster(&map);
    cluster.shard.restart_from_checkpoint();
    cluster.shard.clock = cluster.shard.clock.saturating_add(HOUR * 3 / 4);

    assert_eq!(cluster.fold_inputs(1), StepVerdict::Superseded);
    let resend = cluster.shard.append_record("merchant", b"first", b"input");
    assert!(matches!(resend, AppendOutcome::Duplicate { .. }), "{resend:?}");
    cluster.apply_directive(None, DirectiveAction::Resume);
    cluster.apply_directive(Some("merchant"), DirectiveAction::Resume);
    assert_eq!(cluster.get_pause_cause(), Some(PauseCause::Restore));
    cluster.shard.append_record("other", b"", b"input");
    cluster.apply_directive(Some("other"), DirectiveAction::Pause);
    assert_eq!(cluster.count_paused(), [2, 3, 0]);

    cluster.shard.apply_command(Command::StartRestoreDrain { map_version: 2 });
    cluster.shard.restart_from_checkpoint();
    assert_eq!((cluster.count_paused(), cluster.list_pending()), ([1, 1, 2], vec![(2, 1)]));
    assert_eq!(cluster.fold_inputs(1), StepVerdict::Committed);
    assert_eq!(cluster.shard.append_record("merchant", b"first", b"input"), resend);

    cluster.shard.apply_command(Command::EndRestorePause { map_version: 3 });
    let reuse = cluster.shard.append_record("merchant", b"first", b"input");
    assert_eq!(reuse, AppendOutcome::Saved { offset: InputOffset(2) });
}

#[test]
fn a_restore_expires_no_history_in_its_pause_and_then_applies_its_own_horizon() {
    for (audit_horizon, expected_advance) in [(1000 * HOUR, Default::default()), (HOUR, 10 * HOUR)]
    {
        let mut cluster = TestCluster::new();
        let shard = &mut cluster.shard;
        shard.set_horizon(1, HOUR);
        shard.clock = shard.clock.saturating_add(1000 * 24 * HOUR);
        shard.apply_command(Command::AdvanceTime);
        let (restored_time, horizon_start) = (shard.state.time, shard.state.horizon_start);
        let retention = cluster::Retention { audit_horizon, ..shard.state.retention };
        let mut map = cluster::ClusterMap::new(1, 1, retention);
        map.version = 2;
        // The backup is of release 0.3.
        shard.state.active_version = FormatVersion::V3;
        map.start_restore_pause(restored_time, restore_pause::RestorePhase::Paused);
        shard.state.adopt_cluster(&map);
        shard.restart_from_checkpoint();
        assert_eq!(shard.state.retention, retention);

        shard.clock = restored_time.saturating_add(10 * HOUR);
        assert_eq!(shard.state.compute_horizon_start(shard.clock), horizon_start);
        shard.apply_command(Command::StartRestoreDrain { map_version: 3 });
        shard.apply_command(Command::EndRestorePause { map_version: 4 });
        assert_eq!(shard.state.horizon_start, horizon_start);
        shard.apply_command(Command::AdvanceTime);
        let advance = shard.state.horizon_start.duration_since(horizon_start);
        assert!(advance.abs_diff(expected_advance) < HOUR / 60, "advance={advance:?}");
    }
}

#[test]
fn a_deployment_of_version_1_rejects_at_a_limit() {
    let mut cluster = TestCluster::new();
    cluster.shard.deploy_module();
    cluster.shard.append_inputs(2);
    assert_eq!(cluster.reject_input(1, GAS_REASON), StepVerdict::Committed);
}

#[test]
fn a_skip_applies_once_and_refuses_a_step_in_flight() {
    let mut cluster = TestCluster::new();
    cluster.shard.append_inputs(2);
    let in_flight = cluster.shard.build_step(1);
    cluster.reject_input(0, GAS_REASON);
    let command = cluster.apply_directive(
        None,
        DirectiveAction::SkipInput { expected_offset: None, expected_timer_index: None },
    );
    assert_eq!(cluster.shard.get_verdict(&in_flight), StepVerdict::Superseded);
    let reason = cluster.shard.state.workloads[WORKLOAD].list_skips()[0].reason.clone();
    assert_eq!(reason, "skipped by an operator: gas limit exceeded: limit=5");
    assert_eq!(cluster.reject_input(0, &reason), StepVerdict::Committed);
    cluster.reject_input(0, GAS_REASON);
    cluster.shard.apply_command(command);
    cluster.deploy_module(2);
    assert_eq!(cluster.shard.state.workloads[WORKLOAD].list_skips().len(), 1);
}

#[test]
fn the_skip_of_a_faulted_timer_stores_its_id_from_version_5() {
    use tailfold_protocol::{effect::TimerId, fault::FaultKind, version::FormatVersion};

    for version in [FormatVersion::V4, FormatVersion::V5] {
        let mut cluster = TestCluster::new();
        cluster.shard.append_inputs(1);
        cluster.shard.state.active_version = version;
        // The second timer takes the index of the first.
        for timer_id in [Some(TimerId(7)), Some(TimerId(8))] {
            let (kind, reason) = (FaultKind::Trap, String::new());
            let cause = PauseCause::Fault { kind, reason, migration_failure: None, timer_id };
            let revision = cluster.shard.state.workloads[WORKLOAD].revision;
            cluster.shard.state.halt_revision((WORKLOAD, revision), cause, &mut ());
            // An entry of the test shard would activate the latest version.
            let action =
                DirectiveAction::SkipInput { expected_offset: None, expected_timer_index: None };
            let directives = [Directive { key: Some("merchant".into()), action }];
            let previous = cluster.shard.state.get_latest_directive(APP);
            cluster.shard.state.apply_directives(
                APP,
                (previous, previous + 1),
                &directives,
                &mut (),
            );
        }
        let skips = cluster.shard.state.workloads[WORKLOAD].list_skips();
        let timer_ids = Vec::from_iter(skips.iter().map(|skip| skip.timer_id.map(|id| id.0)));
        let expected =
            if version == FormatVersion::V5 { vec![Some(7), Some(8)] } else { vec![None] };
        assert_eq!(timer_ids, expected);
    }
}

#[test]
fn an_operators_pause_covers_future_keys_and_outlasts_a_deployment_and_a_restart() {
    let mut cluster = TestCluster::new();
    cluster.shard.append_inputs(1);
    cluster.apply_directive(None, DirectiveAction::Pause);
    assert_eq!(cluster.get_pause_cause(), Some(PauseCause::Operator));
    assert_eq!(cluster.fold_inputs(1), StepVerdict::Superseded);
    for key in 1..1000 {
        cluster.shard.append_record(&key.to_string(), b"", b"input");
    }
    cluster.deploy_module(2);
    cluster.apply_directive(Some("merchant"), DirectiveAction::Resume);
    assert_eq!(cluster.fold_inputs(1), StepVerdict::Committed);
    cluster.shard.restart_from_checkpoint();
    assert_eq!(cluster.count_paused(), [999, 999, 0]);

    cluster.apply_directive(None, DirectiveAction::Resume);
    cluster.apply_directive(Some("999"), DirectiveAction::Pause);
    cluster.apply_directive(Some("future"), DirectiveAction::Pause);
    assert_eq!(cluster.count_paused(), [743, 743, 256]);
    while let Some(app) = cluster.shard.state.find_pending_review() {
        cluster.shard.apply_command(Command::ReviewPauses { app });
    }
    cluster.shard.append_record("future", b"", b"input");
    assert_eq!(cluster.count_paused(), [2, 2, 998]);
}

#[test]
fn overlapping_redrives_append_each_input_once() {
    let mut cluster = TestCluster::new();
    cluster.shard.append_inputs(6);
    (0..3)
        .for_each(|_| assert_eq!(cluster.reject_input(1, "panicked: no"), StepVerdict::Committed));
    let mut redrive_inputs = |offsets: &[u64], end| cluster.redrive_inputs(offsets, end, false);
    assert_eq!(redrive_inputs(&[3, 1], 4), (0, 3));
    assert_eq!(redrive_inputs(&[1], 7), (0, 3));
    assert_eq!(redrive_inputs(&[1, 3], 4), (2, 1));
    assert_eq!(redrive_inputs(&[1, 3, 5], 6), (1, 0));
    assert_eq!(redrive_inputs(&[1, 3], 4), (0, 0));
}

#[test]
fn faults_of_version_1_stay_open_when_a_later_fault_is_redriven() {
    let mut cluster = TestCluster::new();
    cluster.shard.append_inputs(6);
    // Like faults of version 1, the rejections of inputs 1 and 3 leave no trace in the ledger.
    for reason in ["untracked", "untracked", "panicked: no"] {
        assert_eq!(cluster.reject_input(1, reason), StepVerdict::Committed);
    }
    assert_eq!(cluster.redrive_inputs(&[5], 6, false), (1, 0));
    assert_eq!(cluster.redrive_inputs(&[1], 2, true), (1, 0));
    assert_eq!(cluster.redrive_inputs(&[1, 3, 5], 6, true), (1, 0));
    assert_eq!(cluster.redrive_inputs(&[1, 3, 5], 6, true), (0, 0));
}

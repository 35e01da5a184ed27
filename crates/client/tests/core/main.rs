//! The client core against a model shard, in virtual time.

mod idle_positions;
mod model;
mod shared_sessions;

use std::{
    sync::mpsc::{self, Receiver},
    time::Duration,
};

use model::{Model, SHARD, TIMEOUT};
use proptest::{collection::vec, prelude::*};
use tailfold_client::{
    AppendError, OutputChunk, Receipt,
    core::{FailureFlag, Recipient, ShardAppend, ShardSubscription, SubscriptionId},
};
use tailfold_protocol::{
    AppId, Error, GroupId, NodeId, Role,
    message::Request,
    metadata::{Change, MetadataRequest},
    records::{AppendBatch, AppendRecord},
    shard::{AppendResult, ShardRequest, SubscriptionStart},
};

const SHORT_TIME: Duration = Duration::from_millis(50);
const SUBSCRIPTION: SubscriptionId = SubscriptionId(1);

/// Receives the offset of the record.
type AppendReceiver = Receiver<Result<u64, AppendError>>;

fn submit_record(model: &mut Model, data: &[u8], flag: Option<&FailureFlag>) -> AppendReceiver {
    let mut records = AppendBatch::default();
    records.push(&AppendRecord { app: AppId(0), key: "key", idempotency_key: b"", data });
    let (sender, receiver) = mpsc::channel();
    let callback = Box::new(move |result: Result<AppendResult, AppendError>| {
        let receipt =
            result.and_then(|result| Receipt::from_outcome(result.outcomes[0], result.timestamp));
        drop(sender.send(receipt.map(|receipt| receipt.offset.0)));
    });
    let append = ShardAppend {
        author: None,
        app: AppId(0),
        records,
        record_count: 1,
        failure_flag: flag.cloned(),
        callback,
    };
    model.core.submit_append(model.now, SHARD, append);
    receiver
}

fn subscribe(model: &mut Model, credit_bytes: u32) -> Receiver<Result<OutputChunk, Error>> {
    let (sender, receiver) = mpsc::channel();
    let subscription = ShardSubscription {
        includes_imported: false,
        shard: SHARD,
        app: AppId(0),
        key_prefix: String::new(),
        start: SubscriptionStart::Earliest,
        credit_bytes,
        sink: Box::new(move |result| drop(sender.send(result))),
    };
    model.core.subscribe(SUBSCRIPTION, subscription);
    receiver
}

/// Returns a model with an open session and one saved record.
fn start_model() -> Model {
    let mut model = Model::new();
    let result = submit_record(&mut model, b"first", None);
    model.run_for(SHORT_TIME);
    assert_eq!(result.try_recv(), Ok(Ok(0)));
    model
}

fn build_disk_full_error() -> Error {
    Error::DiskFull { node: NodeId::new(Role::Log, 0) }
}

#[test]
fn sends_a_lone_append_at_once_and_merges_concurrent_ones() {
    let mut model = start_model();
    let results: Vec<_> = (0..100).map(|_| submit_record(&mut model, b"", None)).collect();
    model.run_for(Duration::from_millis(1));
    assert_eq!((model.log.len(), model.append_request_count), (101, 2));
    model.run_for(SHORT_TIME);
    assert!(results.iter().zip(1..).all(|(result, offset)| result.try_recv() == Ok(Ok(offset))));
}

#[test]
fn resends_at_the_announcement_while_the_old_leader_is_frozen() {
    let mut model = start_model();
    model.frozen_nodes[0] = true;
    let result = submit_record(&mut model, b"second", None);
    model.run_for(SHORT_TIME);
    model.elect_leader(1, true);
    model.run_for(Duration::from_millis(2));
    assert_eq!(result.try_recv(), Ok(Ok(1)));
}

#[test]
fn finds_the_leader_without_an_announcement() {
    let mut model = start_model();
    model.frozen_nodes[0] = true;
    model.elect_leader(2, false);
    let (sender, response) = mpsc::channel();
    let callback = Box::new(move |result: Result<_, _>| sender.send(result.is_ok()).unwrap());
    let request = Request::Shard(ShardRequest::GetStatus);
    model.core.submit_request(model.now, Recipient::Leader(SHARD), request, TIMEOUT, callback);
    model.run_for(TIMEOUT / 2);
    assert_eq!(response.try_recv(), Ok(true));
}

#[test]
fn leaves_a_frozen_follower_although_every_timeout_is_below_that_of_an_attempt() {
    /// Runs one operation for `SHORT_TIME`, and returns whether it has succeeded.
    type Operation = fn(&mut Model) -> bool;
    const CLIENT_TIMEOUT: Duration = Duration::from_millis(40);
    let run_request: Operation = |model| {
        let (sender, response) = mpsc::channel();
        let callback = Box::new(move |result: Result<_, _>| sender.send(result.is_ok()).unwrap());
        let (recipient, request) =
            (Recipient::Leader(SHARD), Request::Shard(ShardRequest::GetStatus));
        model.core.submit_request(model.now, recipient, request, CLIENT_TIMEOUT, callback);
        model.run_for(SHORT_TIME);
        response.try_recv().unwrap()
    };
    let run_append: Operation = |model| {
        let result = submit_record(model, b"", None);
        model.run_for(SHORT_TIME);
        result.try_recv().unwrap().is_ok()
    };
    let run_subscription: Operation = |model| {
        let chunks = subscribe(model, 100);
        model.run_for(SHORT_TIME);
        chunks.try_recv().unwrap().is_ok()
    };
    let operations =
        [("request", run_request), ("append", run_append), ("subscription", run_subscription)];
    let results = operations.map(|(name, run_operation)| {
        let config =
            tailfold_client::core::CoreConfig { timeout: CLIENT_TIMEOUT, ..Default::default() };
        let mut model = Model::with_config(config);
        model.run_for(SHORT_TIME);
        model.frozen_nodes[1] = true;
        // The refusal routes the shard to node 1, while node 0 stays its leader.
        let leader = Some(NodeId::new(Role::Log, 1));
        model.request_refusal = Some(Error::NotLeader { group: SHARD, leader });
        assert!(!run_operation(&mut model), "the frozen node has answered the {name}");
        (name, (0..3).any(|_| run_operation(&mut model)))
    });
    assert_eq!(results, [("request", true), ("append", true), ("subscription", true)]);
}

#[test]
fn a_request_is_retried_after_a_freeze_of_its_own_process() {
    for (omits_freezes, is_shard_healthy) in [(true, true), (true, false), (false, true)] {
        let config = tailfold_client::core::CoreConfig {
            timeout: TIMEOUT,
            omits_freezes,
            ..Default::default()
        };
        let mut model = Model::with_config(config);
        submit_record(&mut model, b"first", None);
        model.run_for(SHORT_TIME);
        model.frozen_nodes = [true; 3];
        let (sender, response) = mpsc::channel();
        let callback = Box::new(move |result: Result<_, _>| sender.send(result.is_ok()).unwrap());
        let request = Request::Shard(ShardRequest::GetStatus);
        model.core.submit_request(model.now, Recipient::Leader(SHARD), request, TIMEOUT, callback);
        let append = submit_record(&mut model, b"second", None);
        model.run_for(SHORT_TIME);
        model.frozen_nodes = [!is_shard_healthy; 3];
        model.now.monotonic = model.now.monotonic + TIMEOUT;
        model.run_for(TIMEOUT + SHORT_TIME);
        let is_retried = omits_freezes && is_shard_healthy;
        assert_eq!(response.try_recv(), Ok(is_retried), "omits_freezes={omits_freezes}");
        assert!(append.try_recv().unwrap().is_ok() || !is_retried);
    }
}

#[test]
fn a_module_is_sent_once_and_times_out_only_without_progress() {
    let mut model = start_model();
    model.frozen_nodes = [true; 3];
    let (module, (source_hash, limits, options)) = (vec![0; 1 << 20].into(), Default::default());
    let change =
        Box::new(Change::Deploy { app: "app".into(), module, source_hash, limits, options });
    let request = MetadataRequest::Change { change_id: 1, actor: None, change, expected: None };
    let (sender, response) = mpsc::channel();
    let callback = Box::new(move |result: Result<_, _>| sender.send(result.is_ok()).unwrap());
    let recipient = Recipient::Leader(GroupId::METADATA);
    model.core.submit_request(model.now, recipient, Request::Metadata(request), TIMEOUT, callback);
    for queued_bytes in (1..=3 * TIMEOUT.as_secs() as usize).rev() {
        model.set_queued_bytes(queued_bytes);
        model.run_for(Duration::from_secs(1));
    }
    assert_eq!((response.try_recv().ok(), model.count_unread_requests()), (None, 1));
    model.run_for(2 * TIMEOUT);
    assert_eq!(response.try_recv(), Ok(false));
}

#[test]
fn saves_once_after_a_lost_response() {
    let mut model = start_model();
    model.lost_response_count = 2;
    let result = submit_record(&mut model, b"second", None);
    model.run_for(SHORT_TIME * 2);
    assert_eq!((result.try_recv(), model.log.len(), model.append_request_count), (Ok(Ok(1)), 2, 4));
}

#[test]
fn a_refusal_is_not_saved_and_stops_only_its_own_producer() {
    let mut model = start_model();
    let flag = FailureFlag::default();
    model.refusals.push_back(build_disk_full_error());
    let refused = submit_record(&mut model, b"refused", Some(&flag));
    model.run_for(SHORT_TIME);
    let dependent = submit_record(&mut model, b"dependent", Some(&flag));
    let independent = submit_record(&mut model, b"independent", None);
    model.run_for(SHORT_TIME);
    assert_eq!(refused.try_recv(), Ok(Err(AppendError::NotSaved(build_disk_full_error()))));
    assert!(matches!(dependent.try_recv(), Ok(Err(AppendError::NotSaved(_)))));
    assert_eq!(independent.try_recv(), Ok(Ok(1)));
}

#[test]
fn a_resent_batch_is_not_saved_once_each_transmission_is_refused() {
    let mut model = start_model();
    model.frozen_nodes[0] = true;
    let result = submit_record(&mut model, b"second", None);
    model.run_for(SHORT_TIME);
    model.refusals.extend(vec![build_disk_full_error(); 1000]);
    model.elect_leader(1, true);
    model.run_for(SHORT_TIME);
    assert!(result.try_recv().is_err(), "the first transmission is still unanswered");
    model.frozen_nodes[0] = false;
    model.run_for(TIMEOUT / 10);
    assert_eq!(result.try_recv(), Ok(Err(AppendError::NotSaved(build_disk_full_error()))));
}

#[test]
fn an_unknown_outcome_of_an_earlier_transmission_outlasts_later_refusals() {
    let mut model = start_model();
    model.frozen_nodes[0] = true;
    let result = submit_record(&mut model, b"second", None);
    model.run_for(SHORT_TIME);
    model.elect_leader(0, true);
    model.run_for(SHORT_TIME);
    assert_eq!(model.count_unread_requests(), 2);
    model.refusals.push_back(Error::OutcomeUnknown("model".into()));
    model.refusals.extend(vec![build_disk_full_error(); 1000]);
    model.frozen_nodes[0] = false;
    model.run_for(TIMEOUT);
    assert!(matches!(result.try_recv(), Ok(Err(AppendError::OutcomeUnknown(_)))));
}

#[test]
fn a_timeout_after_a_transmission_is_an_unknown_outcome() {
    let mut model = start_model();
    model.frozen_nodes = [true; 3];
    let result = submit_record(&mut model, b"second", None);
    model.run_for(TIMEOUT + SHORT_TIME);
    assert!(matches!(result.try_recv(), Ok(Err(AppendError::OutcomeUnknown(_)))));
    model.frozen_nodes = [false; 3];
    model.run_for(SHORT_TIME);
    assert_eq!(model.log.len(), 2);
}

#[test]
fn an_expired_session_is_reopened_unless_a_response_was_lost() {
    let mut model = start_model();
    model.sessions.clear();
    let result = submit_record(&mut model, b"second", None);
    model.run_for(SHORT_TIME);
    assert_eq!(result.try_recv(), Ok(Ok(1)));

    model.lost_response_count = 1;
    let result = submit_record(&mut model, b"third", None);
    model.run_for(Duration::from_millis(1));
    model.sessions.clear();
    model.run_for(SHORT_TIME);
    assert_eq!(result.try_recv(), Ok(Err(AppendError::OutcomeUnknown(Error::ProducerExpired))));
    assert_eq!(model.log.len(), 3);
}

#[test]
fn a_subscription_pauses_without_credit_and_fails_without_a_leader() {
    let mut model = start_model();
    model.log.extend(vec![vec![0; 100]; 10]);
    let chunks = subscribe(&mut model, 150);
    model.run_for(SHORT_TIME);
    assert_eq!(chunks.try_iter().last().unwrap().unwrap().next_sequence.0, 3);

    model.frozen_nodes = [true; 3];
    model.break_connections(0);
    model.run_for(TIMEOUT + SHORT_TIME);
    assert!(matches!(chunks.try_recv(), Ok(Err(Error::Unavailable(_)))));
}

#[test]
fn a_subscription_backs_off_and_fails_while_its_outputs_stay_unreadable() {
    let mut model = start_model();
    let error = Error::ArchiveUnavailable("model".into());
    let chunks = subscribe(&mut model, 1000);
    // Each advance restarts the timeout.
    for expected_sequence in 1..=2 {
        model.read_error = Some(error.clone());
        model.run_for(TIMEOUT * 3 / 4);
        model.read_error = None;
        model.run_for(SHORT_TIME * 2);
        assert_eq!(chunks.try_iter().last().unwrap().unwrap().next_sequence.0, expected_sequence);
        model.log.push(b"next".to_vec());
    }

    (model.read_error, model.subscribe_request_count) = (Some(error.clone()), 0);
    model.run_for(TIMEOUT + SHORT_TIME * 2);
    let request_count = model.subscribe_request_count;
    assert_eq!(
        chunks.try_iter().find_map(Result::err),
        Some(error),
        "request_count={request_count}"
    );
    assert!(request_count < 200, "request_count={request_count}");
}

#[derive(Clone, Debug)]
enum Action {
    Append { producer_index: usize },
    Elect { node: u32, is_announced: bool },
    SetFrozen { node: usize, is_frozen: bool },
    BreakConnections { node: u32 },
    LoseResponse,
    Refuse(Error),
    ExpireSessions,
    Wait { duration_ms: u64 },
}

fn generate_action() -> impl Strategy<Value = Action> {
    let errors = vec![
        build_disk_full_error(),
        Error::Overloaded("model".into()),
        Error::OutcomeUnknown("model".into()),
        Error::PermissionDenied("model".into()),
    ];
    prop_oneof![
        20 => (0..4usize).prop_map(|producer_index| Action::Append { producer_index }),
        3 => (0..3u32, any::<bool>()).prop_map(|(node, is_announced)| Action::Elect { node, is_announced }),
        3 => (0..3usize, any::<bool>()).prop_map(|(node, is_frozen)| Action::SetFrozen { node, is_frozen }),
        2 => (0..3u32).prop_map(|node| Action::BreakConnections { node }),
        2 => Just(Action::LoseResponse),
        2 => prop::sample::select(errors).prop_map(Action::Refuse),
        1 => Just(Action::ExpireSessions),
        20 => prop_oneof![30 => 1..4u64, 5 => 50..300u64, 1 => 3000..11_000u64]
            .prop_map(|duration_ms| Action::Wait { duration_ms }),
    ]
}

/// Consumes the received chunks and returns their credit. Returns false after an error.
fn consume_chunks(
    model: &mut Model,
    chunks: &Receiver<Result<OutputChunk, Error>>,
    sequences: &mut Vec<u64>,
) -> bool {
    chunks.try_iter().all(|chunk| {
        let Ok(OutputChunk { outputs, .. }) = chunk else { return false };
        sequences.extend(outputs.iter().map(|output| output.unwrap().sequence.0));
        model.core.add_credit(SUBSCRIPTION, outputs.get_size_bytes() as u32);
        true
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(500))]

    #[test]
    fn results_are_true_under_any_faults(actions in vec(generate_action(), 1..120)) {
        let mut model = Model::new();
        let flags: [FailureFlag; 4] = Default::default();
        let chunks = subscribe(&mut model, 30);
        let (mut appends, mut sequences, mut is_subscribed) = (Vec::new(), Vec::new(), true);
        for action in actions {
            match action {
                Action::Append { producer_index } => {
                    let data = vec![appends.len() as u8];
                    let result = submit_record(&mut model, &data, Some(&flags[producer_index]));
                    appends.push((producer_index, data, result));
                }
                Action::Elect { node, is_announced } => model.elect_leader(node, is_announced),
                Action::SetFrozen { node, is_frozen } => model.frozen_nodes[node] = is_frozen,
                Action::BreakConnections { node } => model.break_connections(node),
                Action::LoseResponse => model.lost_response_count += 1,
                Action::Refuse(error) => model.refusals.push_back(error),
                Action::ExpireSessions => model.sessions.clear(),
                Action::Wait { duration_ms } => model.run_for(Duration::from_millis(duration_ms)),
            }
            is_subscribed &= consume_chunks(&mut model, &chunks, &mut sequences);
        }
        model.frozen_nodes = [false; 3];
        for _ in 0..=TIMEOUT.div_duration_f64(SHORT_TIME) as u32 {
            model.run_for(SHORT_TIME);
            is_subscribed &= consume_chunks(&mut model, &chunks, &mut sequences);
        }

        // By producer: the offset of its last record, and whether one is missing from the log.
        let mut progress = [(None, false); 4];
        for (producer_index, data, result) in appends {
            let offsets: Vec<_> = (0..).zip(&model.log).filter(|(_, saved)| **saved == data).map(|(offset, _)| offset).collect();
            match result.try_recv().expect("every append has a result") {
                Ok(offset) => prop_assert_eq!(&offsets, &[offset]),
                Err(AppendError::OutcomeUnknown(_)) => prop_assert!(offsets.len() <= 1),
                Err(_) => prop_assert!(offsets.is_empty(), "{:?} is reported as not saved", data),
            }
            let (last_offset, has_gap) = &mut progress[producer_index];
            let offset = offsets.first().copied();
            prop_assert!(offset.is_none() || (!*has_gap && offset > *last_offset), "{:?} overtook a record", data);
            (*last_offset, *has_gap) = (offset, offset.is_none());
        }
        let expected_count = if is_subscribed { model.log.len() } else { sequences.len() };
        prop_assert_eq!(sequences, (0..expected_count as u64).collect::<Vec<_>>());
    }
}

//! Timers and messages in the replicated state. The shard sends to itself.

use tailfold_protocol::{
    effect::{Effect, InputCause, TimerId},
    pause::{Directive, DirectiveAction},
    relay::{Delivery, InboundChannel, MessageBatch, MessageId},
    step::StepEffects,
};
use tailfold_storage::{PieceId, Query, ReadResult};

use super::*;
use crate::effects::{Directory, OutboundChannel};

impl TestShard {
    fn commit_effects(&mut self, effects: &[Effect<'_>]) -> StepVerdict {
        self.append_inputs(1);
        let encoded: Vec<_> =
            effects.iter().flat_map(|effect| encode_value(&(0u32, effect))).collect();
        self.get_verdict(&Step { effects: StepEffects(&encoded), ..self.build_step(1) })
    }

    fn install_directory(&mut self) {
        self.apply_command(Command::SetDirectory {
            is_partial: false,
            map_version: 1,
            directory: Directory { shard_count: 1, applications: [("app".into(), APP)].into() },
        });
    }

    /// Delivers the messages after `id` to `receiver`, commits its receipt, and returns that.
    fn relay_messages(&mut self, receiver: &mut Self, id: MessageId) -> MessageId {
        let key = OutboundChannel { sender: APP, receiver: APP, target: GroupId(0) };
        let delivery = self.state.build_delivery((GroupId(0), key), id, usize::MAX);
        let channel = delivery.channel;
        receiver.apply_command(Command::DeliverMessages(delivery));
        let last_id = receiver.state.channels.get_last_saved(channel);
        let receipts = [(key, last_id)].into();
        self.apply_command(Command::RemoveMessages { receipts, receipt_time: self.clock });
        [self, receiver].into_iter().for_each(Self::restart_from_checkpoint);
        last_id
    }

    fn list_message_data(&self) -> Vec<u8> {
        self.list_caused_inputs().into_iter().flat_map(|(_, data)| data).collect()
    }

    fn build_delivery(&self) -> Delivery {
        let (_, channel) = self.state.channels.outbox.list_channels().next().unwrap();
        let (chunks, mut messages) =
            (&self.state.workloads.effect_rows.messages, MessageBatch::default());
        channel
            .list_messages_after(chunks, MessageId::default())
            .for_each(|message| messages.push(&message));
        Delivery {
            channel: InboundChannel { source: GroupId(0), sender: APP, receiver: APP },
            last_id: channel.last_id,
            messages,
            previous_id: None,
            sender_history: None,
        }
    }

    /// Returns the cause and the data of each stored input that has a cause.
    fn list_caused_inputs(&self) -> Vec<(Vec<u8>, Vec<u8>)> {
        let query = Query::Inputs { workload: WORKLOAD, from: InputOffset(0), limit: u32::MAX };
        let Ok(ReadResult::Inputs(inputs)) = self.store.plan_read(query).execute() else {
            panic!("the read failed")
        };
        let caused = inputs.iter().flatten().filter(|input| !input.cause.0.is_empty());
        caused.map(|input| (input.cause.0.to_vec(), input.data.to_vec())).collect()
    }
}

fn build_message(data: &[u8]) -> Effect<'_> {
    Effect::Send { app: "app", key: "merchant", data }
}

#[test]
fn a_timer_fires_once_and_not_early_and_a_checkpoint_stores_only_changes() {
    let mut shard = TestShard::new();
    let (deadline, timer_ids) = (shard.clock.saturating_add(HOUR), [1, 2].map(TimerId));
    let fire_timers =
        Command::FireTimers { app: APP, timers: timer_ids.map(|id| (WORKLOAD, id)).into() };
    shard.commit_effects(&timer_ids.map(|timer_id| Effect::SetTimer { timer_id, deadline }));
    shard.restart_from_checkpoint();
    shard.commit_effects(&[Effect::CancelTimer { timer_id: TimerId(2) }]);
    assert_eq!(shard.state.workloads.effect_rows.count_changes(), 1);
    shard.apply_command(fire_timers.clone());
    assert_eq!(shard.list_caused_inputs(), []);
    shard.clock = deadline;
    let cause =
        encode_value(&InputCause::Timer { timer_id: TimerId(1), deadline, set_by: InputOffset(0) });
    for _ in 0..2 {
        shard.restart_from_checkpoint();
        shard.apply_command(fire_timers.clone());
        assert_eq!(shard.list_caused_inputs(), [(cause.clone(), Vec::new())]);
    }
}

#[test]
fn messages_wait_for_their_application_and_overlapping_deliveries_save_each_once() {
    let (mut shard, payloads) = (TestShard::new(), [1, 2, 3, 4].map(|byte| vec![byte; 3000]));
    shard.commit_effects(&[0, 1, 2].map(|index| build_message(&payloads[index])));
    shard.restart_from_checkpoint();
    shard.install_directory();
    let first = shard.build_delivery();
    shard.commit_effects(&[build_message(&payloads[3])]);
    let second = shard.build_delivery();
    for delivery in [&first, &second, &first, &second] {
        shard.apply_command(Command::DeliverMessages(delivery.clone()));
        shard.restart_from_checkpoint();
    }
    assert!(shard.list_caused_inputs().into_iter().map(|(_, data)| data).eq(payloads));

    for (delivery, remaining_count) in [(first, Some(1)), (second, None)] {
        let receipts = [(
            OutboundChannel { sender: APP, receiver: APP, target: GroupId(0) },
            delivery.last_id,
        )]
        .into();
        shard.apply_command(Command::RemoveMessages { receipts, receipt_time: shard.clock });
        shard.restart_from_checkpoint();
        assert_eq!(
            shard
                .state
                .channels
                .outbox
                .list_channels()
                .next()
                .map(|(_, channel)| channel.message_count),
            remaining_count
        );
    }
    assert_eq!(shard.state.channels.outbox.get_size_bytes(), 0);
}

#[test]
fn the_messages_of_a_rewound_sender_are_not_taken_for_duplicates() {
    let mut receiver = TestShard::new();
    for (delay, data) in [(Duration::ZERO, b"a"), (HOUR, b"b")] {
        let mut sender = TestShard::new();
        sender.install_directory();
        sender.clock = sender.clock.saturating_add(delay);
        sender.commit_effects(&[build_message(data)]);
        receiver.apply_command(Command::DeliverMessages(sender.build_delivery()));
    }
    assert_eq!(receiver.list_caused_inputs().len(), 2);
}

#[test]
fn a_rewound_receiver_saves_its_lost_messages_before_later_ones() {
    let [mut sender, mut receiver, mut rewound] = [(); 3].map(|()| TestShard::new());
    sender.install_directory();
    sender.commit_effects(&[build_message(b"a")]);
    let first_id = sender.relay_messages(&mut receiver, MessageId::default());
    sender.relay_messages(&mut rewound, MessageId::default());
    sender.commit_effects(&[build_message(b"b"), build_message(b"c")]);
    let lost_id = sender.relay_messages(&mut receiver, first_id);
    sender.commit_effects(&[build_message(b"d")]);

    assert_eq!(sender.relay_messages(&mut rewound, lost_id), first_id);
    sender.relay_messages(&mut rewound, first_id);
    assert_eq!(rewound.list_message_data(), b"abcd");
    assert_eq!(rewound.state.describe_application(APP).effects.loss, None);
}

#[test]
fn the_later_messages_of_an_abandoned_sender_hide_none_of_its_survivor() {
    let [mut abandoned, mut survivor, mut receiver] = [(); 3].map(|()| TestShard::new());
    for sender in [&mut abandoned, &mut survivor] {
        sender.install_directory();
        sender.commit_effects(&[build_message(b"a")]);
    }
    let shared_id = abandoned.relay_messages(&mut receiver, MessageId::default());
    survivor.apply_command(Command::BeginEpoch { override_count: 1 });
    survivor.commit_effects(&[build_message(b"b")]);
    abandoned.clock = abandoned.clock.saturating_add(HOUR);
    abandoned.commit_effects(&[build_message(b"x")]);
    let abandoned_id = abandoned.relay_messages(&mut receiver, shared_id);

    let id = survivor.relay_messages(&mut receiver, MessageId::default());
    abandoned.commit_effects(&[build_message(b"y")]);
    abandoned.relay_messages(&mut receiver, abandoned_id);
    survivor.commit_effects(&[build_message(b"c")]);
    survivor.relay_messages(&mut receiver, id);
    assert_eq!(receiver.list_message_data(), b"axbc");
}

#[test]
fn a_receiver_reports_discarded_messages_until_a_later_resumption() {
    let [mut sender, mut receiver, mut rewound] = [(); 3].map(|()| TestShard::new());
    sender.install_directory();
    let ids = [b"a", b"b"].map(|data| {
        sender.commit_effects(&[build_message(data)]);
        if data == b"a" {
            sender.relay_messages(&mut rewound, MessageId::default());
        }
        sender.relay_messages(&mut receiver, MessageId::default())
    });
    sender.set_horizon(1, Duration::from_secs(1));
    sender.clock = sender.clock.saturating_add(Duration::from_secs(2));
    sender.apply_command(Command::AdvanceTime);
    rewound.clock = sender.clock;
    let get_loss = |shard: &TestShard| shard.state.describe_application(APP).effects.loss;

    assert_eq!(sender.relay_messages(&mut rewound, ids[0]), ids[1]);
    let loss = get_loss(&rewound).unwrap();
    assert_eq!([loss.first_sent_at, loss.last_sent_at], ids.map(|id| id.sent_at));
    for (delay_us, expected) in [(-1, Some(loss)), (1, None)] {
        rewound.apply_command(Command::Directives {
            app: APP,
            previous: rewound.state.get_latest_directive(APP),
            last: DirectiveId((loss.detected_at.0 + delay_us) as u64),
            directives: vec![Directive { key: None, action: DirectiveAction::Resume }],
        });
        sender.relay_messages(&mut rewound, ids[0]);
        assert_eq!(get_loss(&rewound), expected);
    }
    sender.commit_effects(&[build_message(b"c")]);
    for shard in [&mut rewound, &mut receiver] {
        sender.relay_messages(shard, ids[1]);
        assert_eq!(get_loss(shard), None);
    }
    assert_eq!(rewound.list_message_data(), b"ac");
}

#[test]
fn a_receiver_saves_only_the_new_messages_of_a_rewound_sender() {
    let mut receiver = TestShard::new();
    for (delay, history) in [(0, "ab"), (1, "axb"), (2, "abb")] {
        let (mut sender, mut id) = (TestShard::new(), MessageId::default());
        sender.install_directory();
        sender.clock = sender.clock.saturating_add(Duration::from_secs(delay));
        for data in history.as_bytes().chunks(1) {
            sender.commit_effects(&[build_message(data)]);
            id = sender.relay_messages(&mut receiver, id);
        }
    }
    assert_eq!(receiver.list_message_data(), b"abxb");
}

#[test]
fn delivered_messages_expire_at_the_horizon() {
    let mut shard = TestShard::new();
    shard.install_directory();
    shard.commit_effects(&[build_message(b"a")]);
    shard.relay_messages(&mut TestShard::new(), MessageId::default());
    assert_ne!(shard.state.channels.delivered.get_size_bytes(), 0);
    shard.clock = shard.clock.saturating_add(shard.state.retention.audit_horizon + HOUR);
    shard.apply_command(Command::AdvanceTime);
    assert_eq!(shard.state.channels.delivered.get_size_bytes(), 0);
}

/// A known issue: the sender keeps a bounded size of delivered messages.
#[test]
#[should_panic(expected = "the rewound receiver lacks messages")]
fn a_receiver_that_is_rewound_far_gets_every_message() {
    let [mut sender, mut receiver, mut rewound] = [(); 3].map(|()| TestShard::new());
    sender.install_directory();
    let (data, mut id) = (vec![0; 512 << 10], MessageId::default());
    for _ in 0..33 {
        sender.commit_effects(&[build_message(&data)]);
        id = sender.relay_messages(&mut receiver, id);
    }
    sender.relay_messages(&mut rewound, MessageId::default());
    let counts = [rewound, receiver].map(|shard| shard.state.counters.input_count);
    assert_eq!(counts[0], counts[1], "the rewound receiver lacks messages");
}

/// A known issue: a message that differs from the lost input's is a new one for its receiver.
#[test]
#[should_panic(expected = "the message was saved twice")]
fn an_input_that_is_resent_at_another_offset_sends_its_message_once() {
    let mut receiver = TestShard::new();
    for (delay, history) in [(0, "a"), (1, "xa")] {
        let mut sender = TestShard::new();
        sender.install_directory();
        sender.clock = sender.clock.saturating_add(Duration::from_secs(delay));
        for data in history.as_bytes().chunks(1) {
            sender.commit_effects(&[build_message(data)]);
        }
        sender.relay_messages(&mut receiver, MessageId::default());
    }
    assert_eq!(receiver.list_message_data(), b"ax", "the message was saved twice");
}

#[test]
fn a_step_with_an_invalid_effect_has_none() {
    let mut shard = TestShard::new();
    let effects = [build_message(b"a"), Effect::Send { app: "app", key: "", data: b"" }];
    assert_eq!(shard.commit_effects(&effects), StepVerdict::Invalid);
    assert_eq!(shard.state.channels.outbox.get_size_bytes(), 0);
}

#[test]
fn the_checkpoint_after_a_damaged_workload_run_has_every_unchanged_row() {
    let disk = MemoryFileSystem::new();
    let mut shard = TestShard::with_disk(disk.clone());
    let (timer_id, deadline) = (TimerId(1), shard.clock.saturating_add(HOUR));
    shard.install_directory();
    shard.commit_effects(&[Effect::SetTimer { timer_id, deadline }, build_message(b"a")]);
    shard.write_checkpoint();
    let mut paths = disk.list_files().into_iter().map(|(path, _)| path);
    disk.flip_bit(&paths.find(|path| path.extension() == Some("workloads".as_ref())).unwrap(), 200);
    let export = shard.store.export_checkpoint().unwrap();
    (0..).find(|&file_index| export.read_piece(PieceId { file_index, piece_index: 0 }).is_err());
    assert!(shard.store.needs_workload_rewrite());

    shard.restart_from_checkpoint();
    assert_eq!(shard.state.workloads.len(), 1);
    assert!(shard.state.workloads.effect_rows.timers.find_timer(WORKLOAD, timer_id).is_some());
    assert_eq!(shard.build_delivery().messages.iter().count(), 1);
}

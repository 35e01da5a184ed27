//! Consumer groups of an application that is often idle beside busy ones. Their members crash,
//! restart, take long over a batch, and stay closed while the clocks jump.
//!
//! A group must skip no output, and a member that sends heartbeats must keep its partitions.

mod coordinator;
mod fetcher;
mod member;
mod recording;
mod seeks;

use std::{sync::Arc, time::Duration};

use futures_util::future::{join_all, try_join_all};
use kafka_protocol::messages::{FindCoordinatorRequest, TopicName};
use parking_lot::Mutex;
use tailfold_kafka::OUTPUT_TOPIC_SUFFIX;
use tailfold_protocol::{AppId, records::AppendRecord};
use tokio::time::{Instant, sleep};

use self::{member::Member, recording::GroupRecording};
use super::{
    CONSUMER_APP, ClientContext, ClientModel, GATEWAYS, OutputLog, connection::REQUEST_TIMEOUT,
    context::SharedState,
};
use crate::check::Violation;

/// The default `retry.backoff.ms`.
const RETRY_DELAY: Duration = Duration::from_millis(100);
const KEYS: [&str; 4] = ["a", "b", "c", "d"];
/// The first byte of an input that the guest rejects.
const REJECTED_BYTE: u8 = 255;

pub fn get_topic_name() -> TopicName {
    TopicName(format!("{}{OUTPUT_TOPIC_SUFFIX}", CONSUMER_APP.1).into())
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Library {
    Java,
    Librdkafka,
}

/// The settings of a group's members, and what they have received.
struct Group {
    context: ClientContext,
    name: String,
    library: Library,
    partition_count: u8,
    session_timeout: Duration,
    commit_interval: Duration,
    partition_max_bytes: i32,
    resets_to_earliest: bool,
    history: Mutex<GroupRecording>,
}

impl Group {
    fn generate(context: &ClientContext, name: String) -> Self {
        let map = context.client.get_cluster_map();
        Self {
            context: context.clone(),
            library: context.draw_item(&[Library::Java, Library::Librdkafka]),
            partition_count: map.shards.len() as u8,
            session_timeout: Duration::from_secs(context.draw_item(&[6, 6, 6, 10, 10, 45])),
            commit_interval: Duration::from_secs(context.draw_item(&[0, 1, 5])),
            partition_max_bytes: context.draw_item(&[100, 1 << 20]),
            resets_to_earliest: context.draw_bool(0.5),
            history: GroupRecording::new(name.clone(), map.retention.audit_horizon).into(),
            name,
        }
    }

    fn get_heartbeat_interval(&self) -> Duration {
        Duration::from_secs(3).min(self.session_timeout / 6)
    }

    fn update_history<T>(&self, update: impl FnOnce(&mut GroupRecording, &SharedState) -> T) -> T {
        let state = self.context.lock_state();
        update(&mut self.history.lock(), &state)
    }

    /// Runs the members, which in some rounds close once the traffic has ended.
    async fn run(self: Arc<Self>) -> Result<(), Violation> {
        let context = &self.context;
        loop {
            context.wait_for_activity(true).await;
            self.history.lock().is_closed = false;
            let members = (0..context.draw_item(&[1, 2, 3])).map(|_| self.run_member());
            let close_group = async {
                loop {
                    context.wait_for_activity(false).await;
                    if context.draw_bool(0.3) {
                        self.history.lock().is_closed = true;
                        return Ok(());
                    }
                    context.wait_for_activity(true).await;
                }
            };
            tokio::try_join!(try_join_all(members), close_group)?;
        }
    }

    /// Restarts one member until the group closes.
    async fn run_member(&self) -> Result<(), Violation> {
        let (context, is_closed) = (&self.context, || self.history.lock().is_closed);
        while !is_closed() {
            let lifetime = context.draw_duration(Duration::from_secs(2), Duration::from_secs(60));
            let (started_at, is_crash) = (Instant::now(), context.draw_bool(0.3));
            let has_ended = || started_at.elapsed() >= lifetime && context.is_active();
            let crash = async {
                sleep(lifetime).await;
                context.wait_for_activity(true).await;
            };
            tokio::select! {
                biased;
                () = crash, if is_crash => context.count_event("consumer crashes"),
                result = Member::new(self).run(|| is_closed() || has_ended()) => result?,
            }
            sleep(context.draw_duration(RETRY_DELAY, Duration::from_secs(2))).await;
        }
        Ok(())
    }
}

/// In each round, appends to some of the keys, so that the other partitions stay idle.
async fn append_inputs(context: ClientContext) -> Result<(), Violation> {
    let mut input_count = 0u32;
    loop {
        context.wait_for_activity(true).await;
        let keys = Vec::from_iter(KEYS.into_iter().filter(|_| context.draw_bool(0.6)));
        let max_gap = Duration::from_millis(context.draw_item(&[200, 2_000]));
        while context.is_active() && !keys.is_empty() {
            input_count += 1;
            let first_byte = if context.draw_bool(0.1) { REJECTED_BYTE } else { 0 };
            let data = &[[first_byte].as_slice(), &input_count.to_le_bytes()].concat();
            let (app, key) = (CONSUMER_APP.0, context.draw_item(&keys));
            let _ =
                context.client.append(&AppendRecord { app, key, idempotency_key: &[], data }).await;
            sleep(context.draw_duration(Duration::from_millis(10), max_gap)).await;
        }
        context.wait_for_activity(false).await;
    }
}

/// Creates groups in the shard of `groups[0]` until it refuses one, which must not harm `groups`.
async fn fill_group_table(
    context: ClientContext,
    groups: Vec<Arc<Group>>,
) -> Result<(), Violation> {
    const CONNECTION_COUNT: usize = 64;
    /// Exceeds the table. An isolated gateway names a substitute for every group, and never refuses one.
    const MAX_REQUEST_COUNT: usize = 2100;
    let exists = |group: &Arc<Group>| {
        group.update_history(|history, state| history.is_recently_used(state.true_time))
    };
    while !groups.iter().all(exists) {
        sleep(RETRY_DELAY).await;
    }
    let (context, locate_group) =
        (&context, |name: &str| context.client.locate_shard(AppId(0), name));
    let (shard, skipped_time) = (locate_group(&groups[0].name), context.lock_state().skipped_time);
    let create_groups = async |connection_index| {
        let mut connection = context.connect(context.draw_item(&GATEWAYS)).await?;
        let names = (0..).map(|index| format!("unused-{connection_index}-{index}"));
        for name in names.filter(|name| locate_group(name) == shard).take(MAX_REQUEST_COUNT) {
            let request = FindCoordinatorRequest::default().with_key(name.into());
            let response = connection.exchange_request(2, &request, REQUEST_TIMEOUT).await?;
            // A jump of the clocks can remove one of `groups`, which then needs a free slot.
            if response.error_code != 0 || context.lock_state().skipped_time > skipped_time {
                break;
            }
            context.count_event("unused groups");
        }
        anyhow::Ok(())
    };
    join_all((0..CONNECTION_COUNT).map(create_groups)).await;
    Ok(())
}

pub struct Consumers(Vec<Arc<Group>>);

impl Consumers {
    pub fn start(context: &ClientContext) -> Self {
        let groups = (0..context.draw_item(&[1, 2]))
            .map(|index| Arc::new(Group::generate(context, format!("group-{index}"))));
        let groups: Vec<_> = groups.collect();
        groups.iter().for_each(|group| drop(context.spawn_task(group.clone().run())));
        context.spawn_task(append_inputs(context.clone()));
        context.spawn_task(seeks::seek_random_times(context.clone()));
        if context.draw_bool(0.03) {
            context.spawn_task(fill_group_table(context.clone(), groups.clone()));
        }
        Self(groups)
    }
}

impl ClientModel for Consumers {
    fn find_pending_work(&self, outputs: &OutputLog) -> Option<String> {
        let histories = self.0.iter().map(|group| group.history.lock());
        histories
            .filter(|history| !history.is_closed)
            .find_map(|history| history.find_unread_output(outputs))
    }

    fn verify_outputs(&self, outputs: &OutputLog) -> Result<(), Violation> {
        self.0.iter().try_for_each(|group| group.history.lock().verify_records(outputs))
    }
}

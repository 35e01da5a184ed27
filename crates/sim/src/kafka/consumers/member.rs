//! One consumer process under the classic group protocol with eager rebalancing.
//!
//! As in the Java client and librdkafka, heartbeats continue in the background while the application
//! processes a batch, and the member commits and rejoins only between two batches.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use kafka_protocol::{
    ResponseError::*,
    messages::{
        HeartbeatRequest, JoinGroupRequest, JoinGroupResponse, LeaveGroupRequest,
        OffsetCommitRequest, OffsetCommitResponse, OffsetFetchRequest, SyncGroupRequest,
        join_group_request::JoinGroupRequestProtocol,
        offset_commit_request::{OffsetCommitRequestPartition, OffsetCommitRequestTopic},
        offset_fetch_request::OffsetFetchRequestTopic,
        sync_group_request::SyncGroupRequestAssignment,
    },
    protocol::StrBytes,
};
use tokio::time::{Instant, sleep};

use super::{Group, Library, coordinator::CoordinatorClient, fetcher::Fetcher, get_topic_name};
use crate::{
    check::{Violation, ensure, fail},
    kafka::{MAX_JUMP_DELAY, connection::REQUEST_TIMEOUT},
};

/// The default `max.poll.interval.ms`.
const REBALANCE_TIMEOUT: Duration = Duration::from_secs(300);
const MAX_BATCH_DURATION: Duration = Duration::from_secs(75);

/// The membership of one generation.
struct Assignment {
    member_id: StrBytes,
    generation_id: i32,
    partitions: Vec<i32>,
    /// When the request that returned it was first sent.
    requested_at: Instant,
    must_rejoin: AtomicBool,
}

pub struct Member<'a> {
    group: &'a Group,
    coordinator: CoordinatorClient<'a>,
    id: StrBytes,
}

impl<'a> Member<'a> {
    pub fn new(group: &'a Group) -> Self {
        Self { group, coordinator: CoordinatorClient::new(group), id: StrBytes::default() }
    }

    /// Consumes until `must_close`, then commits and leaves the group.
    pub async fn run(mut self, must_close: impl Fn() -> bool + Sync) -> Result<(), Violation> {
        while !must_close() {
            let Some(assignment) = self.join_group().await? else { continue };
            let heartbeats = send_heartbeats(self.group, &assignment);
            tokio::select! {
                biased;
                result = heartbeats => result?,
                result = self.consume_partitions(&assignment, &must_close) => result?,
            }
        }
        let request = LeaveGroupRequest::default()
            .with_group_id(self.coordinator.get_group_id())
            .with_member_id(self.id);
        self.coordinator.try_request((2, &request), REQUEST_TIMEOUT, |r| r.error_code).await;
        Ok(())
    }

    /// Returns `None` if the member must join again.
    async fn join_group(&mut self) -> Result<Option<Assignment>, Violation> {
        let protocol = JoinGroupRequestProtocol::default().with_name("roundrobin".into());
        let request = JoinGroupRequest::default()
            .with_group_id(self.coordinator.get_group_id())
            .with_member_id(self.id.clone())
            .with_session_timeout_ms(self.group.session_timeout.as_millis() as i32)
            .with_rebalance_timeout_ms(REBALANCE_TIMEOUT.as_millis() as i32)
            .with_protocol_type("consumer".into())
            .with_protocols(vec![protocol]);
        let join_timeout = REBALANCE_TIMEOUT + Duration::from_secs(5);
        match self.coordinator.send_request((4, &request), join_timeout, |r| r.error_code).await {
            (response, None) => return self.sync_group(response).await,
            (response, Some(MemberIdRequired)) => self.id = response.member_id,
            (_, Some(UnknownMemberId)) => self.id = StrBytes::default(),
            (_, Some(error)) => fail!(Liveness, "JoinGroup returned {error}"),
        }
        Ok(None)
    }

    async fn sync_group(
        &mut self,
        join: JoinGroupResponse,
    ) -> Result<Option<Assignment>, Violation> {
        // A gateway does not decode assignments, so each partition is simply one byte.
        let assignments = join.members.iter().enumerate().map(|(index, member)| {
            let partitions =
                (0..self.group.partition_count).skip(index).step_by(join.members.len());
            SyncGroupRequestAssignment::default()
                .with_member_id(member.member_id.clone())
                .with_assignment(Bytes::from_iter(partitions))
        });
        let request = SyncGroupRequest::default()
            .with_group_id(self.coordinator.get_group_id())
            .with_member_id(self.id.clone())
            .with_generation_id(join.generation_id)
            .with_assignments(assignments.collect());
        let requested_at = Instant::now();
        match self.coordinator.try_request((2, &request), REQUEST_TIMEOUT, |r| r.error_code).await {
            Some((response, None)) => {
                self.group.context.count_event("assignments");
                Ok(Some(Assignment {
                    member_id: self.id.clone(),
                    generation_id: join.generation_id,
                    partitions: response.assignment.iter().map(|byte| i32::from(*byte)).collect(),
                    requested_at,
                    must_rejoin: false.into(),
                }))
            }
            None | Some((_, Some(RebalanceInProgress | IllegalGeneration | UnknownMemberId))) => {
                Ok(None)
            }
            Some((_, Some(error))) => fail!(Liveness, "SyncGroup returned {error}"),
        }
    }

    async fn fetch_offsets(
        &mut self,
        partitions: &[i32],
    ) -> Result<BTreeMap<i32, Option<i64>>, Violation> {
        let topic = OffsetFetchRequestTopic::default()
            .with_name(get_topic_name())
            .with_partition_indexes(partitions.into());
        let request = OffsetFetchRequest::default()
            .with_group_id(self.coordinator.get_group_id())
            .with_topics(Some(vec![topic]));
        loop {
            let (response, error) = self
                .coordinator
                .send_request((5, &request), REQUEST_TIMEOUT, |r| r.error_code)
                .await;
            ensure!(error.is_none(), Liveness, "OffsetFetch returned {error:?}");
            let partitions = &response.topics[0].partitions;
            // A gateway that has just started does not know the topic yet.
            if partitions.iter().all(|partition| partition.error_code == 0) {
                let offsets = partitions.iter().map(|partition| {
                    (
                        partition.partition_index,
                        Some(partition.committed_offset).filter(|offset| *offset >= 0),
                    )
                });
                return Ok(offsets.collect());
            }
        }
    }

    /// Returns when the member must rejoin or close.
    async fn consume_partitions(
        &mut self,
        assignment: &Assignment,
        must_close: &impl Fn() -> bool,
    ) -> Result<(), Violation> {
        let (group, context) = (self.group, &self.group.context);
        let offsets = self.fetch_offsets(&assignment.partitions).await?;
        let mut fetcher = Fetcher::new(group, offsets)?;
        let mut committed_at = Instant::now();
        while !assignment.must_rejoin.load(Relaxed) && !must_close() {
            if fetcher.poll_records().await? > 0 && context.is_active() && context.draw_bool(0.03) {
                context.count_event("long batches");
                let max_duration = MAX_BATCH_DURATION.min(3 * group.session_timeout);
                sleep(context.draw_duration(group.session_timeout / 2, max_duration)).await;
            }
            if committed_at.elapsed() >= group.commit_interval {
                self.commit_offsets(assignment, &fetcher).await;
                committed_at = Instant::now();
            }
        }
        self.commit_offsets(assignment, &fetcher).await;
        Ok(())
    }

    /// Makes one attempt, as an automatic commit does. The heartbeats detect a lost membership.
    async fn commit_offsets(&mut self, assignment: &Assignment, fetcher: &Fetcher<'_>) {
        let partitions = fetcher.list_committable_offsets().map(|(partition, offset)| {
            OffsetCommitRequestPartition::default()
                .with_partition_index(partition)
                .with_committed_offset(offset)
        });
        let partitions: Vec<_> = partitions.collect();
        if partitions.is_empty() {
            return;
        }
        let topic = OffsetCommitRequestTopic::default()
            .with_name(get_topic_name())
            .with_partitions(partitions);
        let request = OffsetCommitRequest::default()
            .with_group_id(self.coordinator.get_group_id())
            .with_member_id(assignment.member_id.clone())
            .with_generation_id_or_member_epoch(assignment.generation_id)
            .with_topics(vec![topic]);
        let get_error_code =
            |response: &OffsetCommitResponse| response.topics[0].partitions[0].error_code;
        let result =
            self.coordinator.try_request((6, &request), REQUEST_TIMEOUT, get_error_code).await;
        for partition in result.iter().flat_map(|(response, _)| &response.topics[0].partitions) {
            if partition.error_code == 0 {
                self.group
                    .update_history(|history, _| history.record_commit(partition.partition_index));
            }
        }
    }
}

/// Returns when the member has lost its partitions, which requires that it missed its heartbeats.
async fn send_heartbeats(group: &Group, assignment: &Assignment) -> Result<(), Violation> {
    let (context, mut coordinator) = (&group.context, CoordinatorClient::new(group));
    let request = HeartbeatRequest::default()
        .with_group_id(coordinator.get_group_id())
        .with_member_id(assignment.member_id.clone())
        .with_generation_id(assignment.generation_id);
    let started_at = context.lock_state().true_time;
    // When the last heartbeat that the coordinator accepted was sent.
    let mut accepted_at = assignment.requested_at;
    loop {
        let (sent_at, attempt_timeout) =
            (Instant::now(), group.session_timeout.min(REQUEST_TIMEOUT));
        let result =
            coordinator.try_request((2, &request), attempt_timeout, |r| r.error_code).await;
        let has_timed_out = accepted_at.elapsed() >= group.session_timeout;
        match result.map(|(_, error)| error) {
            None if has_timed_out && group.library == Library::Librdkafka => {
                context.count_event("sessions ended by the client");
                return Ok(());
            }
            None => {}
            Some(error @ (None | Some(RebalanceInProgress))) => {
                assignment.must_rejoin.fetch_or(error.is_some(), Relaxed);
                accepted_at = sent_at;
                sleep(group.get_heartbeat_interval()).await;
            }
            Some(Some(error)) => {
                // A jump of the clocks removes a group that has no offsets.
                let has_clock_jumped =
                    context.lock_state().jumped_at >= started_at.saturating_sub(MAX_JUMP_DELAY);
                let has_missed_heartbeats =
                    has_timed_out && !context.lock_state().is_network_reliable;
                ensure!(
                    matches!(error, UnknownMemberId | IllegalGeneration)
                        && (has_missed_heartbeats || has_clock_jumped),
                    Liveness,
                    "a member of group {} lost its partitions with {error}, {:?} after a heartbeat; \
                     session_timeout={:?}",
                    group.name,
                    accepted_at.elapsed(),
                    group.session_timeout
                );
                context.count_event("evictions");
                return Ok(());
            }
        }
    }
}

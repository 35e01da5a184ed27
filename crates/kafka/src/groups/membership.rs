//! The members of one consumer group under Kafka's classic protocol. It reads no clock.
//!
//! # Invariant
//!
//! A generation starts only after every member of the previous one has rejoined, left or timed out,
//! also if another coordinator started the previous one. A static member's replacement rejoins for it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use kafka_protocol::{
    ResponseError,
    messages::{
        JoinGroupResponse,
        describe_groups_response::{DescribedGroup, DescribedGroupMember},
        join_group_response::JoinGroupResponseMember,
    },
};
use tailfold_protocol::kafka::{Assignments, GroupGeneration};
use tokio::{sync::oneshot, time::Instant};

use super::identity::parse_instance_id;
use crate::records::FieldReader;

pub(super) const PROTOCOL_TYPE: &str = "consumer";
/// See [`GroupGeneration::member_apps`].
pub(super) const MAX_APP_COUNT: usize = 2;
const MAX_MEMBER_COUNT: usize = 1024;
/// A group with larger assignments rebalances when its coordinator changes.
const MAX_STORED_ASSIGNMENT_BYTES: usize = 64 << 10;
/// The clients' default `max.poll.interval.ms`, for a generation that format version 2 stored.
const DEFAULT_REBALANCE_TIMEOUT: Duration = Duration::from_secs(300);

pub(super) type Waiter<T> = oneshot::Sender<Result<T, ResponseError>>;

/// Responses that must not leave before the changes that preceded them are durable.
#[derive(Default)]
pub(super) struct Replies(Vec<Box<dyn FnOnce() + Send>>);

impl Replies {
    pub fn push_reply<T: Send + 'static>(
        &mut self,
        waiter: Waiter<T>,
        result: Result<T, ResponseError>,
    ) {
        self.0.push(Box::new(move || drop(waiter.send(result))));
    }

    pub fn send_all(&mut self) {
        self.0.drain(..).for_each(|send_reply| send_reply());
    }
}

/// What a member states when it joins.
pub(super) struct MemberSettings {
    pub client_id: String,
    pub session_timeout: Duration,
    pub rebalance_timeout: Duration,
    /// The name and the subscription of each assignor, in order of preference.
    pub protocols: Vec<(String, Bytes)>,
    /// Like [`GroupGeneration::member_apps`], for this member.
    pub apps: Vec<String>,
}

impl MemberSettings {
    fn find_subscription(&self, protocol: &str) -> Option<Bytes> {
        self.protocols.iter().find(|(name, _)| name == protocol).map(|(_, bytes)| bytes.clone())
    }

    /// Returns `None` if the subscription is unknown or malformed.
    pub fn list_topics(&self) -> Option<BTreeSet<&str>> {
        let mut fields = FieldReader(&self.protocols.first()?.1);
        let (_version, topic_count) = (fields.read_i16()?, fields.read_i32()?);
        (0..topic_count).map(|_| fields.read_string()).collect()
    }
}

struct Member {
    /// Has no protocols if the member is known only from the stored generation.
    settings: MemberSettings,
    last_seen_at: Instant,
    assignment: Bytes,
    join_waiter: Option<Waiter<JoinGroupResponse>>,
    sync_waiter: Option<Waiter<Bytes>>,
}

impl Member {
    fn new(
        settings: MemberSettings,
        now: Instant,
        join_waiter: Option<Waiter<JoinGroupResponse>>,
    ) -> Self {
        Self {
            settings,
            last_seen_at: now,
            assignment: Bytes::new(),
            join_waiter,
            sync_waiter: None,
        }
    }

    /// Returns `None` if the assignment is malformed.
    fn list_assigned_topics(&self) -> Option<BTreeSet<&str>> {
        let mut fields = FieldReader(&self.assignment);
        let (_version, topic_count) = (fields.read_i16()?, fields.read_i32()?);
        let topics = (0..topic_count).map(|_| {
            let (topic, partition_count) = (fields.read_string()?, fields.read_i32()?);
            fields.read_bytes(i64::from(partition_count) * size_of::<i32>() as i64).map(|_| topic)
        });
        topics.collect()
    }

    /// A member cannot send heartbeats while it waits for a response.
    fn get_deadline(&self, phase: Phase) -> Option<Instant> {
        let session_end = self.last_seen_at + self.settings.session_timeout;
        (self.join_waiter.is_none() && self.sync_waiter.is_none()).then(|| match phase {
            Phase::Joining { since } | Phase::Syncing { since } => {
                session_end.min(since + self.settings.rebalance_timeout)
            }
            Phase::Stable => session_end,
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Joining { since: Instant },
    Syncing { since: Instant },
    Stable,
}

pub(super) struct Membership {
    generation_id: i32,
    phase: Phase,
    protocol: String,
    /// The first one is the group's leader.
    members: BTreeMap<String, Member>,
    /// Ids that were issued and have not joined, with their deadlines.
    reserved_ids: BTreeMap<String, Instant>,
    /// A generation that the coordinator has yet to store.
    pub unsaved_generation: Option<GroupGeneration>,
    pub replies: Replies,
}

impl Membership {
    /// Without stored assignments, the members can commit their offsets and must then rejoin.
    pub fn restore(generation: GroupGeneration, now: Instant) -> Self {
        let is_stable = generation.assignments.is_some() || generation.members.is_empty();
        let Assignments { protocol, members: assignments } =
            generation.assignments.unwrap_or_default();
        let mut assignments = assignments.into_iter();
        let mut rebalance_timeouts = generation.rebalance_timeouts.into_iter();
        let members = generation.members.into_iter().map(|(id, session_timeout)| {
            let (client_id, assignment) = assignments.next().unwrap_or_default();
            let rebalance_timeout =
                rebalance_timeouts.next().unwrap_or(DEFAULT_REBALANCE_TIMEOUT.max(session_timeout));
            let (protocols, apps) = (Vec::new(), generation.member_apps.clone());
            let settings =
                MemberSettings { client_id, session_timeout, rebalance_timeout, protocols, apps };
            (id, Member { assignment, ..Member::new(settings, now, None) })
        });
        let (reserved_ids, unsaved_generation, replies) = Default::default();
        Self {
            generation_id: generation.id,
            phase: if is_stable { Phase::Stable } else { Phase::Joining { since: now } },
            protocol,
            members: members.collect(),
            reserved_ids,
            unsaved_generation,
            replies,
        }
    }

    fn save_generation(&mut self) {
        let members = || self.members.values();
        let size_bytes: usize =
            members().map(|member| member.settings.client_id.len() + member.assignment.len()).sum();
        let has_assignments = self.phase == Phase::Stable && !self.is_empty();
        let assignments =
            (has_assignments && size_bytes <= MAX_STORED_ASSIGNMENT_BYTES).then(|| {
                let members = members()
                    .map(|member| (member.settings.client_id.clone(), member.assignment.clone()));
                Assignments { protocol: self.protocol.clone(), members: members.collect() }
            });
        let session_timeouts = members().map(|member| member.settings.session_timeout);
        self.unsaved_generation = Some(GroupGeneration {
            id: self.generation_id,
            members: self.members.keys().cloned().zip(session_timeouts).collect(),
            rebalance_timeouts: members().map(|member| member.settings.rebalance_timeout).collect(),
            assignments,
            member_apps: self.list_applications(),
        });
    }

    /// Returns the value of [`GroupGeneration::member_apps`].
    pub fn list_applications(&self) -> Vec<String> {
        let apps = self.members.values().flat_map(|member| &member.settings.apps);
        BTreeSet::from_iter(apps).into_iter().take(MAX_APP_COUNT).cloned().collect()
    }

    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    pub fn reserve_id(&mut self, id: String, deadline: Instant) -> Result<(), ResponseError> {
        if self.members.len() + self.reserved_ids.len() >= MAX_MEMBER_COUNT {
            return Err(ResponseError::GroupMaxSizeReached);
        }
        self.reserved_ids.insert(id, deadline);
        Ok(())
    }

    pub fn join_member(
        &mut self,
        now: Instant,
        id: String,
        settings: MemberSettings,
        waiter: Waiter<JoinGroupResponse>,
    ) {
        if self.reserved_ids.remove(&id).is_none() && !self.members.contains_key(&id) {
            return self.replies.push_reply(waiter, Err(self.describe_unknown_member(&id)));
        }
        let previous_id = parse_instance_id(&id).and_then(|instance| self.find_instance(instance));
        if self.select_protocol(previous_id.as_ref().unwrap_or(&id), &settings).is_none() {
            return self.replies.push_reply(waiter, Err(ResponseError::InconsistentGroupProtocol));
        }
        if let Some(previous_id) = previous_id.filter(|previous_id| *previous_id != id) {
            let inherits_assignment = self.can_inherit_assignment(&previous_id, &settings);
            let previous = self.take_member(&previous_id, ResponseError::FencedInstanceId);
            let previous = previous.expect("find_instance returned a member");
            if inherits_assignment {
                // The replacement must not be the leader, whose new assignments would be ignored.
                let response =
                    self.build_join_response(previous_id).with_member_id(id.clone().into());
                let assignment = previous.assignment;
                self.members.insert(id, Member { assignment, ..Member::new(settings, now, None) });
                self.save_generation();
                return self.replies.push_reply(waiter, Ok(response));
            }
        }
        self.begin_rebalance(now);
        self.members.insert(id, Member::new(settings, now, Some(waiter)));
    }

    /// Returns whether a process with `settings` can replace `previous_id` without a rebalance.
    fn can_inherit_assignment(&self, previous_id: &str, settings: &MemberSettings) -> bool {
        let (previous, topics) = (&self.members[previous_id], settings.list_topics());
        // A stored generation has no subscriptions.
        let previous_topics =
            previous.settings.list_topics().or_else(|| previous.list_assigned_topics());
        // Only a leader that has computed the assignments notices that a topic was deployed.
        let is_leader = self.members.keys().next().is_some_and(|leader| leader == previous_id);
        let are_all_topics_assigned = || {
            let assigned = self.members.values().filter_map(Member::list_assigned_topics);
            let assigned = BTreeSet::from_iter(assigned.flatten());
            let others = self.members.values().skip(1).map(|other| other.settings.list_topics());
            (others.chain([topics.clone()]))
                .all(|topics| topics.is_some_and(|topics| topics.is_subset(&assigned)))
        };
        self.phase == Phase::Stable
            && settings.find_subscription(&self.protocol).is_some()
            && previous_topics == topics
            && (!is_leader || are_all_topics_assigned())
    }

    /// Returns the id of the static member that has `instance_id`.
    pub fn find_instance(&self, instance_id: &str) -> Option<String> {
        self.members.keys().find(|id| parse_instance_id(id) == Some(instance_id)).cloned()
    }

    fn describe_unknown_member(&self, id: &str) -> ResponseError {
        match parse_instance_id(id).and_then(|instance_id| self.find_instance(instance_id)) {
            Some(_) => ResponseError::FencedInstanceId,
            None => ResponseError::UnknownMemberId,
        }
    }

    /// Removes a member, and answers its waiting requests with `error`.
    fn take_member(&mut self, id: &str, error: ResponseError) -> Option<Member> {
        let mut member = self.members.remove(id)?;
        if let Some(waiter) = member.join_waiter.take() {
            self.replies.push_reply(waiter, Err(error));
        }
        if let Some(waiter) = member.sync_waiter.take() {
            self.replies.push_reply(waiter, Err(error));
        }
        Some(member)
    }

    /// A member that is known only from the stored generation may subscribe to any topic.
    pub fn may_subscribe_to(&self, topic: &str) -> bool {
        let mut subscriptions = self.members.values().map(|member| member.settings.list_topics());
        subscriptions.any(|topics| topics.is_none_or(|topics| topics.contains(topic)))
    }

    fn build_join_response(&self, leader_id: String) -> JoinGroupResponse {
        JoinGroupResponse::default()
            .with_generation_id(self.generation_id)
            .with_protocol_name(Some(self.protocol.clone().into()))
            .with_leader(leader_id.into())
    }

    /// Returns the first protocol of the member `id` that all other members support.
    fn select_protocol(&self, id: &str, settings: &MemberSettings) -> Option<String> {
        let others = (self.members.iter())
            .filter(|(other, member)| *other != id && !member.settings.protocols.is_empty());
        let is_common = |name: &&String| {
            others.clone().all(|(_, other)| other.settings.find_subscription(name).is_some())
        };
        settings.protocols.iter().map(|(name, _)| name).find(is_common).cloned()
    }

    pub fn sync_member(
        &mut self,
        now: Instant,
        (id, generation_id): (&str, i32),
        mut assignments: BTreeMap<String, Bytes>,
        waiter: Waiter<Bytes>,
    ) {
        if let Err(error) = self.record_heartbeat(now, id, generation_id) {
            return self.replies.push_reply(waiter, Err(error));
        }
        self.members.get_mut(id).expect("the heartbeat found the member").sync_waiter =
            Some(waiter);
        if self.phase != Phase::Stable
            && self.members.keys().next().is_some_and(|leader| leader == id)
        {
            self.phase = Phase::Stable;
            for (id, member) in &mut self.members {
                member.assignment = assignments.remove(id).unwrap_or_default();
            }
            self.save_generation();
        }
        if self.phase == Phase::Stable {
            self.answer_sync_waiters(now, |member| Ok(member.assignment.clone()));
        }
    }

    fn answer_sync_waiters(
        &mut self,
        now: Instant,
        get_result: fn(&Member) -> Result<Bytes, ResponseError>,
    ) {
        for member in self.members.values_mut() {
            if let Some(waiter) = member.sync_waiter.take() {
                member.last_seen_at = now;
                self.replies.push_reply(waiter, get_result(member));
            }
        }
    }

    fn record_activity(
        &mut self,
        now: Instant,
        id: &str,
        generation_id: i32,
    ) -> Result<Phase, ResponseError> {
        let Some(member) = self.members.get_mut(id) else {
            return Err(self.describe_unknown_member(id));
        };
        if generation_id != self.generation_id {
            return Err(ResponseError::IllegalGeneration);
        }
        member.last_seen_at = now;
        Ok(self.phase)
    }

    pub fn record_heartbeat(
        &mut self,
        now: Instant,
        id: &str,
        generation_id: i32,
    ) -> Result<(), ResponseError> {
        match self.record_activity(now, id, generation_id)? {
            Phase::Joining { .. } => Err(ResponseError::RebalanceInProgress),
            Phase::Syncing { .. } | Phase::Stable => Ok(()),
        }
    }

    /// A consumer that assigns its own partitions has no generation, and needs an empty group.
    pub fn authorize_commit(
        &mut self,
        now: Instant,
        id: &str,
        generation_id: i32,
    ) -> Result<(), ResponseError> {
        if generation_id < 0 && self.members.is_empty() {
            return Ok(());
        }
        match self.record_activity(now, id, generation_id)? {
            Phase::Syncing { .. } => Err(ResponseError::RebalanceInProgress),
            Phase::Joining { .. } | Phase::Stable => Ok(()),
        }
    }

    pub fn remove_member(&mut self, now: Instant, id: &str) -> Result<(), ResponseError> {
        self.take_member(id, ResponseError::UnknownMemberId)
            .ok_or_else(|| self.describe_unknown_member(id))?;
        self.begin_rebalance(now);
        Ok(())
    }

    fn begin_rebalance(&mut self, now: Instant) {
        if !matches!(self.phase, Phase::Joining { .. }) {
            self.phase = Phase::Joining { since: now };
            self.answer_sync_waiters(now, |_| Err(ResponseError::RebalanceInProgress));
        }
    }

    /// Removes the members that timed out and completes a rebalance. Returns the next deadline.
    pub fn poll(&mut self, now: Instant) -> Option<Instant> {
        self.reserved_ids.retain(|_, deadline| now < *deadline);
        let (member_count, phase) = (self.members.len(), self.phase);
        self.members
            .retain(|_, member| member.get_deadline(phase).is_none_or(|deadline| now < deadline));
        if self.members.len() < member_count {
            self.begin_rebalance(now);
        }
        if matches!(self.phase, Phase::Joining { .. })
            && self.members.values().all(|member| member.join_waiter.is_some())
        {
            self.begin_generation(now);
        }
        self.members.values().filter_map(|member| member.get_deadline(self.phase)).min()
    }

    fn begin_generation(&mut self, now: Instant) {
        self.generation_id = self.generation_id.checked_add(1).unwrap_or(1);
        self.save_generation();
        let Some((leader_id, leader)) = self.members.first_key_value() else {
            self.phase = Phase::Stable;
            return;
        };
        self.phase = Phase::Syncing { since: now };
        self.protocol = self
            .select_protocol(leader_id, &leader.settings)
            .expect("each join kept a common protocol");
        let response = self.build_join_response(leader_id.clone());
        let subscriptions = self.members.iter().map(|(id, member)| {
            JoinGroupResponseMember::default()
                .with_member_id(id.clone().into())
                .with_group_instance_id(parse_instance_id(id).map(|id| id.to_owned().into()))
                .with_metadata(
                    member.settings.find_subscription(&self.protocol).unwrap_or_default(),
                )
        });
        let mut subscriptions = subscriptions.collect();
        for (id, member) in &mut self.members {
            member.last_seen_at = now;
            let response = response
                .clone()
                .with_member_id(id.clone().into())
                .with_members(std::mem::take(&mut subscriptions));
            self.replies.push_reply(
                member.join_waiter.take().expect("every member has joined"),
                Ok(response),
            );
        }
    }

    pub fn describe_group(&self) -> DescribedGroup {
        let state = match self.phase {
            Phase::Joining { .. } => "PreparingRebalance",
            Phase::Syncing { .. } => "CompletingRebalance",
            Phase::Stable if self.is_empty() => "Empty",
            Phase::Stable => "Stable",
        };
        let members = self.members.iter().map(|(id, member)| {
            DescribedGroupMember::default()
                .with_member_id(id.clone().into())
                .with_group_instance_id(parse_instance_id(id).map(|id| id.to_owned().into()))
                .with_client_id(member.settings.client_id.clone().into())
                .with_member_metadata(
                    member.settings.find_subscription(&self.protocol).unwrap_or_default(),
                )
                .with_member_assignment(member.assignment.clone())
        });
        DescribedGroup::default()
            .with_group_state(state.into())
            .with_protocol_type(PROTOCOL_TYPE.into())
            .with_protocol_data(self.protocol.clone().into())
            .with_members(members.collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::groups::identity::create_member_id;

    const SESSION_TIMEOUT: Duration = Duration::from_secs(10);
    const REBALANCE_TIMEOUT: Duration = Duration::from_secs(100);
    /// Partition 0 of the topic `x`.
    const ASSIGNMENT_OF_X: &[u8] = &[0, 0, 0, 0, 0, 1, 0, 1, b'x', 0, 0, 0, 1, 0, 0, 0, 0];

    fn create_settings(subscription: Bytes) -> MemberSettings {
        MemberSettings {
            apps: Vec::new(),
            client_id: String::new(),
            session_timeout: SESSION_TIMEOUT,
            rebalance_timeout: REBALANCE_TIMEOUT,
            protocols: vec![("range".into(), subscription)],
        }
    }

    fn create_generation(assignment_bytes: usize) -> GroupGeneration {
        let now = Instant::now();
        let mut membership = Membership::restore(GroupGeneration::default(), now);
        let settings = create_settings(Bytes::new());
        membership.reserve_id("member".into(), now).unwrap();
        membership.join_member(now, "member".into(), settings, oneshot::channel().0);
        membership.poll(now);
        let assignments = [("member".into(), vec![0; assignment_bytes].into())].into();
        membership.sync_member(now, ("member", 1), assignments, oneshot::channel().0);
        membership.unsaved_generation.unwrap()
    }

    /// Joins as a new process of the instance `a`, and returns its member id and any response.
    fn join_instance(
        membership: &mut Membership,
        topic: u8,
        random: u128,
    ) -> (String, Option<JoinGroupResponse>) {
        let (now, id) = (Instant::now(), create_member_id(Some("a"), random));
        let subscription = Bytes::from(vec![0, 0, 0, 0, 0, 1, 0, 1, topic]);
        let (waiter, mut response) = oneshot::channel();
        membership.reserve_id(id.clone(), now).unwrap();
        membership.join_member(now, id.clone(), create_settings(subscription), waiter);
        membership.replies.send_all();
        (id, response.try_recv().ok().map(Result::unwrap))
    }

    #[test]
    fn a_static_member_fences_its_predecessor_and_rebalances_only_for_other_topics() {
        let now = Instant::now();
        let membership = &mut Membership::restore(GroupGeneration::default(), now);
        let (first_id, _) = join_instance(membership, b'x', 1);
        membership.poll(now);
        let assignments = [(first_id.clone(), ASSIGNMENT_OF_X.into())].into();
        membership.sync_member(now, (&first_id, 1), assignments, oneshot::channel().0);
        assert!(membership.may_subscribe_to("x") && !membership.may_subscribe_to("y"));
        for random in [2, 3] {
            let (id, response) = join_instance(membership, b'x', random);
            let response = response.unwrap();
            assert_eq!(response.generation_id, 1);
            assert_ne!(response.leader, response.member_id);
            *membership = Membership::restore(membership.unsaved_generation.take().unwrap(), now);
            assert_eq!(membership.members[&id].assignment, ASSIGNMENT_OF_X);
            assert_eq!(membership.record_heartbeat(now, &id, 1), Ok(()));
            let commit = membership.authorize_commit(now, &first_id, 1);
            assert_eq!(commit, Err(ResponseError::FencedInstanceId));
        }
        join_instance(membership, b'x', 4);
        assert_eq!(join_instance(membership, b'y', 5).1, None);
        membership.poll(now);
        assert_eq!((membership.generation_id, membership.members.len()), (2, 1));
    }

    /// Returns a stable group whose only member subscribes to `topic` and has `assignment`.
    fn create_static_group(topic: u8, assignment: &'static [u8]) -> Membership {
        let now = Instant::now();
        let mut membership = Membership::restore(GroupGeneration::default(), now);
        let (id, _) = join_instance(&mut membership, topic, 1);
        membership.poll(now);
        let assignments = [(id.clone(), assignment.into())].into();
        membership.sync_member(now, (&id, 1), assignments, oneshot::channel().0);
        membership
    }

    #[test]
    fn a_static_member_with_another_topic_rebalances_at_a_new_coordinator() {
        let generation = create_static_group(b'x', ASSIGNMENT_OF_X).unsaved_generation.unwrap();
        let membership = &mut Membership::restore(generation, Instant::now());
        assert_eq!(join_instance(membership, b'y', 2).1, None);
        membership.poll(Instant::now());
        assert_eq!(membership.generation_id, 2);
    }

    #[test]
    fn the_replacement_of_a_static_leader_leads_while_a_topic_is_not_deployed() {
        let membership = &mut create_static_group(b'x', &[0; 6]);
        assert_eq!(join_instance(membership, b'x', 2).1, None);
        membership.poll(Instant::now());
        assert_eq!(membership.generation_id, 2);
    }

    /// Returns when a new coordinator evicts a member that only sends heartbeats.
    fn measure_eviction_time(generation: GroupGeneration) -> Option<Duration> {
        let started_at = Instant::now();
        let mut membership = Membership::restore(generation, started_at);
        (0..1000).map(Duration::from_secs).find(|elapsed| {
            let now = started_at + *elapsed;
            membership.poll(now);
            membership.record_heartbeat(now, "member", 1) == Err(ResponseError::UnknownMemberId)
        })
    }

    #[test]
    fn a_new_coordinator_evicts_no_live_member_before_its_rebalance_timeout() {
        assert_eq!(measure_eviction_time(create_generation(MAX_STORED_ASSIGNMENT_BYTES)), None);
        let large = create_generation(MAX_STORED_ASSIGNMENT_BYTES + 1);
        assert_eq!(measure_eviction_time(large.clone()), Some(REBALANCE_TIMEOUT));
        let from_version_2 = GroupGeneration { rebalance_timeouts: Vec::new(), ..large };
        assert_eq!(measure_eviction_time(from_version_2), Some(DEFAULT_REBALANCE_TIMEOUT));
    }
}

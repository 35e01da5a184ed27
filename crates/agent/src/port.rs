//! An agent's two connections to a shard's leader, and the report that it is about to send.

use std::{collections::BTreeMap, time::Duration};

use tailfold_protocol::{
    ConnectionId, GroupId, InputOffset, MonotonicTime, Timestamp, WorkloadIndex,
    agent::{AgentMessage, Notice, Report},
    machine::{Network, Target},
    message::Message,
};

use crate::report_pacing::ReportPacing;

const BULK_REDIAL_DELAY: Duration = Duration::from_millis(100);
/// After a failed dial, transfers use the main connection for this long.
const BULK_FALLBACK_DURATION: Duration = Duration::from_secs(60);

/// The work for a workload whose slot was evicted.
pub struct AssignmentRequest {
    /// The offset of the first input that arrived, if all the work is bulk work.
    pub first_bulk_offset: Option<InputOffset>,
    pub needs_snapshot: bool,
}

pub struct Port {
    pub shard: GroupId,
    /// The connection that the leader opened.
    pub main: ConnectionId,
    /// Carries large transfers, so that inputs and steps never wait behind them.
    pub bulk: Option<ConnectionId>,
    /// Inputs from `main` with a later timestamp may never commit.
    pub committed_time: Timestamp,
    /// Whether the leader has said that the shard stores deltas.
    pub are_deltas_enabled: bool,
    pub report: Report,
    /// Whether the leader expects a report even if it has no steps and no notices.
    pub is_report_due: bool,
    pub pacing: ReportPacing,
    /// Reused for the outputs of each step.
    pub scratch: Vec<u8>,
    /// The workloads whose assignment was requested and has not arrived.
    pub requested_assignments: BTreeMap<WorkloadIndex, AssignmentRequest>,
    pub large_steps: crate::large_steps::LargeSteps,
    leader: Target,
    bulk_redial_at: MonotonicTime,
    is_bulk_established: bool,
    fallback_until: MonotonicTime,
}

impl Port {
    pub fn new(shard: GroupId, main: ConnectionId, leader: Target) -> Self {
        let (report, scratch, bulk_redial_at) = Default::default();
        Self {
            shard,
            main,
            bulk: None,
            committed_time: Timestamp::default(),
            are_deltas_enabled: false,
            report,
            is_report_due: true,
            pacing: ReportPacing::default(),
            scratch,
            requested_assignments: BTreeMap::new(),
            large_steps: Default::default(),
            leader,
            bulk_redial_at,
            is_bulk_established: false,
            fallback_until: MonotonicTime(0),
        }
    }

    /// Returns the connection for a large transfer, or `None` shortly after one failed. It is the main
    /// one if the agent cannot dial the leader, as behind a firewall.
    pub fn open_bulk(
        &mut self,
        now: MonotonicTime,
        network: &mut dyn Network,
    ) -> Option<ConnectionId> {
        if self.bulk.is_none() && self.bulk_redial_at <= now {
            if now < self.fallback_until {
                return Some(self.main);
            }
            (self.bulk, self.is_bulk_established) = (Some(network.connect(&self.leader)), false);
        }
        self.bulk
    }

    pub fn record_bulk_connection(&mut self) {
        self.is_bulk_established = true;
    }

    pub fn close_bulk(&mut self, now: MonotonicTime, network: &mut dyn Network) {
        self.bulk_redial_at = now + BULK_REDIAL_DELAY;
        if let Some(connection) = self.bulk.take() {
            network.close(connection);
            if !self.is_bulk_established {
                let (shard, leader) = (self.shard, &self.leader.address);
                tracing::info!(%shard, leader, "cannot dial the leader for large transfers");
                self.fallback_until = now + BULK_FALLBACK_DURATION;
            }
        }
    }

    /// Unlike after [`Self::close_bulk`], the next transfer can dial at once.
    pub fn close_idle_bulk(&mut self, network: &mut dyn Network) {
        self.bulk.take().into_iter().for_each(|connection| network.close(connection));
    }

    /// Returns when a transfer that [`Self::open_bulk`] refused can be tried again.
    pub fn get_redial_deadline(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        (now < self.bulk_redial_at).then_some(self.bulk_redial_at)
    }

    pub fn send_message(
        &mut self,
        network: &mut dyn Network,
        connection: ConnectionId,
        message: AgentMessage,
    ) {
        // The message can depend on a step or a notice.
        if self.pacing.is_report_waiting() {
            self.send_report(network);
        }
        network.send(connection, &Message::Agent { shard: self.shard, message });
    }

    pub fn push_notice(&mut self, notice: Notice) {
        self.report.notices.push(notice);
    }

    /// Asks for an assignment that was evicted. `bulk_offset` is `None` for live work.
    pub fn request_assignment(
        &mut self,
        workload: WorkloadIndex,
        bulk_offset: Option<InputOffset>,
    ) -> &mut AssignmentRequest {
        let request = self.requested_assignments.entry(workload).or_insert_with(|| {
            self.report.notices.push(Notice::AssignmentNeeded(workload));
            AssignmentRequest { first_bulk_offset: bulk_offset, needs_snapshot: false }
        });
        request.first_bulk_offset = request.first_bulk_offset.min(bulk_offset);
        request
    }

    fn has_report(&self) -> bool {
        self.is_report_due || !self.report.steps.is_empty() || !self.report.notices.is_empty()
    }

    /// Sends the report, or returns until when it waits for the steps of further jobs.
    pub fn poll_report(
        &mut self,
        now: MonotonicTime,
        network: &mut dyn Network,
        has_jobs: bool,
    ) -> Option<MonotonicTime> {
        let deadline = self.has_report().then(|| self.pacing.poll_deadline(now, has_jobs))?;
        if deadline.is_none() {
            self.send_report(network);
        }
        deadline
    }

    /// Sends the report unless it is empty and not due.
    pub fn send_report(&mut self, network: &mut dyn Network) {
        if !self.has_report() {
            return;
        }
        self.is_report_due = false;
        self.pacing.record_report();
        let report = &mut self.report;
        let message = AgentMessage::Report(std::mem::take(report));
        let message = Message::Agent { shard: self.shard, message };
        network.send(self.main, &message);
        if let Message::Agent { message: AgentMessage::Report(sent), .. } = message {
            *report = sent;
            report.steps.0.clear();
            report.notices.clear();
            report.has_immediate_steps = false;
            report.lagging_standbys.clear();
            (report.load, report.usage, report.application_memory_bytes) = (None, None, None);
        }
    }
}

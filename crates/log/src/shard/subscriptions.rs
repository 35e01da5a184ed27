//! Streams an application's outputs to subscribers in commit order.
//!
//! A subscription at the tail receives outputs as they are applied. One that has used its credit
//! falls behind and later reads from the store, so a slow subscriber holds no growing buffer and
//! never delays a writer.
//!
//! # Invariant
//!
//! Every matching output below `next_sequence` has been sent or is in `unsent`, exactly once.

use std::{collections::BTreeMap, mem, time::Duration};

use tailfold_protocol::{
    AppId, ConnectionId, Error, MonotonicTime, OutputSequence,
    access::Action,
    access::has_prefix,
    records::{KeyedOutput, KeyedOutputBatch, OutputRecord},
    time::select_earliest,
};
use tailfold_storage::{GroupStore, Query, ReadResult};

use super::{reads::PendingRead, state::ShardState, store_reader::StoreReader, workload::Workload};
use crate::{
    request::Requester,
    service::{Context, Session},
};

const MAX_SUBSCRIPTIONS: usize = 1024;
const MAX_BATCH_BYTES: usize = 4 << 20;
/// Bounds the memory of a subscriber that grants credit and does not read.
const MAX_QUEUED_BYTES: usize = 32 << 20;
const CATCH_UP_RECORD_LIMIT: u32 = 16_384;
/// The delay before a cursor that passed only other applications' outputs is sent.
const CURSOR_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

struct Subscription {
    session: Session,
    app: AppId,
    key_prefix: String,
    next_sequence: OutputSequence,
    unsent: KeyedOutputBatch,
    /// Negative after a batch that exceeded the remaining credit.
    credit_bytes: i64,
    /// The `next_sequence` and the time of the last response.
    last_sent: Option<(OutputSequence, MonotonicTime)>,
    is_reading: bool,
}

impl Subscription {
    #[inline]
    fn offer_output(
        &mut self,
        workload: &Workload,
        sequence: OutputSequence,
        output: &OutputRecord<'_>,
    ) {
        if sequence != self.next_sequence {
            return;
        }
        self.next_sequence = sequence + 1;
        if workload.app == self.app && has_prefix(&workload.key, &self.key_prefix) {
            let OutputRecord { offset, input_offset, body, .. } = *output;
            self.unsent.push(&KeyedOutput {
                sequence,
                key: &workload.key,
                offset,
                input_offset,
                body,
            });
        }
    }

    #[inline]
    fn has_capacity(&self) -> bool {
        (self.unsent.get_size_bytes() as i64) < self.credit_bytes.min(MAX_BATCH_BYTES as i64)
    }

    /// Sends what is due and returns the time at which a cursor update becomes due.
    fn send_outputs(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        requester: Requester,
    ) -> Option<MonotonicTime> {
        let now = context.now.monotonic;
        if let Some((sent_sequence, sent_at)) = self.last_sent
            && self.unsent.is_empty()
        {
            if sent_sequence == self.next_sequence {
                return None;
            } else if now < sent_at + CURSOR_INTERVAL {
                return Some(sent_at + CURSOR_INTERVAL);
            }
        }
        let size_bytes = self.unsent.get_size_bytes();
        let outputs =
            mem::replace(&mut self.unsent, KeyedOutputBatch(Vec::with_capacity(size_bytes)));
        self.credit_bytes -= size_bytes as i64;
        self.last_sent = Some((self.next_sequence, now));
        let response = state.history.build_response(outputs, self.next_sequence);
        requester.send_shard_result(context, Ok(response));
        None
    }
}

#[derive(Default)]
pub struct Subscriptions {
    by_requester: BTreeMap<Requester, Subscription>,
    reader: StoreReader<Requester>,
    authorized_map_version: u64,
}

impl Subscriptions {
    pub fn add_subscription(
        &mut self,
        read: &PendingRead,
        app: AppId,
        key_prefix: String,
        from: OutputSequence,
        credit_bytes: u32,
    ) -> Result<(), Error> {
        if self.by_requester.len() >= MAX_SUBSCRIPTIONS {
            return Err(Error::Overloaded(format!(
                "the shard has {MAX_SUBSCRIPTIONS} subscriptions"
            )));
        }
        let subscription = Subscription {
            session: read.session,
            app,
            key_prefix,
            next_sequence: from,
            unsent: KeyedOutputBatch::default(),
            credit_bytes: credit_bytes.into(),
            last_sent: None,
            is_reading: false,
        };
        self.by_requester.insert(read.requester, subscription);
        // The token can have been revoked while the request waited for its barrier.
        self.authorized_map_version = 0;
        Ok(())
    }

    pub fn add_credit(&mut self, requester: Requester, credit_bytes: u32) {
        if let Some(subscription) = self.by_requester.get_mut(&requester) {
            subscription.credit_bytes =
                subscription.credit_bytes.saturating_add(credit_bytes.into());
        }
    }

    pub fn remove_subscription(&mut self, requester: Requester) {
        self.by_requester.remove(&requester);
    }

    pub fn handle_disconnection(&mut self, connection: ConnectionId) {
        self.by_requester.retain(|requester, _| requester.connection != connection);
    }

    #[inline]
    pub fn handle_output(
        &mut self,
        workload: &Workload,
        sequence: OutputSequence,
        output: &OutputRecord<'_>,
    ) {
        for subscription in self.by_requester.values_mut() {
            if subscription.has_capacity() {
                subscription.offer_output(workload, sequence, output);
            }
        }
    }

    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        store: &GroupStore,
    ) -> Option<MonotonicTime> {
        self.end_unauthorized(context);
        for (requester, subscription) in &mut self.by_requester {
            if subscription.next_sequence < state.next_output_sequence
                && subscription.has_capacity()
                && !mem::replace(&mut subscription.is_reading, true)
            {
                let (from, limit) = (subscription.next_sequence, CATCH_UP_RECORD_LIMIT);
                let query = Query::OutputsBySequence { from, limit };
                self.reader.start_query(context, store, query, *requester);
            }
        }
        while let Some((requester, result)) = self.reader.take_result() {
            self.handle_catch_up(context, state, requester, result);
        }
        let now = context.now.monotonic;
        let mut deadline = None;
        for (requester, subscription) in &mut self.by_requester {
            let next_poll =
                if context.network.get_queued_bytes(requester.connection) > MAX_QUEUED_BYTES {
                    Some(now + RETRY_INTERVAL)
                } else {
                    let cursor_deadline = subscription.send_outputs(context, state, *requester);
                    let can_read = subscription.next_sequence < state.next_output_sequence
                        && subscription.has_capacity()
                        && !subscription.is_reading;
                    can_read.then_some(now).or(cursor_deadline)
                };
            deadline = select_earliest(deadline, next_poll);
        }
        deadline
    }

    fn handle_catch_up(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        requester: Requester,
        result: Result<ReadResult, Error>,
    ) {
        let Some(subscription) = self.by_requester.get_mut(&requester) else { return };
        subscription.is_reading = false;
        let result = result.and_then(|result| {
            let ReadResult::SequencedOutputs(outputs) = result else {
                unreachable!("OutputsBySequence returns SequencedOutputs");
            };
            outputs.iter().try_for_each(|output| {
                let output = output?;
                let workload = &state.workloads[output.workload];
                subscription.offer_output(workload, output.sequence, &output.record);
                Ok(())
            })
        });
        if let Err(error) = result {
            subscription.send_outputs(context, state, requester);
            self.remove_subscription(requester);
            requester.send_error(context, error);
        }
    }

    /// Ends the subscriptions of revoked tokens.
    fn end_unauthorized(&mut self, context: &mut Context<'_>) {
        let map = context.cluster_map;
        if mem::replace(&mut self.authorized_map_version, map.version) == map.version {
            return;
        }
        self.by_requester.retain(|requester, Subscription { session, app, key_prefix, .. }| {
            let result = session.authorize_workloads(map, Action::ReadOutputs, *app, key_prefix);
            result.map_err(|error| requester.send_error(context, error)).is_ok()
        });
    }

    pub fn into_requesters(self) -> impl Iterator<Item = Requester> {
        self.by_requester.into_keys()
    }
}

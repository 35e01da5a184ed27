//! Holds each request for one input's outputs until that input is processed.
//!
//! Committed outputs never change, so these requests need no read barrier: a deposed leader can
//! only fail to answer.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tailfold_protocol::{
    AppId, Error, InputOffset, MonotonicTime, WorkloadIndex, limits::MAX_CALL_WAIT,
};
use tailfold_service::Requester;

use crate::reads::PendingRead;

const MAX_CALLS_PER_APPLICATION: usize = 32_768;

/// Sorts a workload's calls by the offset that they wait for.
type CallKey = (WorkloadIndex, InputOffset, Requester);

struct WaitingCall {
    app: AppId,
    deadline: MonotonicTime,
    read: PendingRead,
}

#[derive(Default)]
pub struct Calls {
    waiting: BTreeMap<CallKey, Box<WaitingCall>>,
    deadlines: BTreeSet<(MonotonicTime, CallKey)>,
    counts_by_app: BTreeMap<AppId, usize>,
}

impl Calls {
    /// Holds `read` until the input at `offset` is processed or `wait` has passed.
    pub fn add_call(
        &mut self,
        now: MonotonicTime,
        (app, workload, offset): (AppId, WorkloadIndex, InputOffset),
        wait: Duration,
        read: PendingRead,
    ) -> Result<(), Error> {
        let (key, deadline) = ((workload, offset, read.requester), now + wait.min(MAX_CALL_WAIT));
        // A client can reuse a request id. The later request then replaces the earlier one.
        self.remove_call(key);
        let count = self.counts_by_app.entry(app).or_default();
        if *count == MAX_CALLS_PER_APPLICATION {
            return Err(Error::Overloaded(format!(
                "application id {app} has {count} calls waiting in this shard"
            )));
        }
        *count += 1;
        self.waiting.insert(key, Box::new(WaitingCall { app, deadline, read }));
        self.deadlines.insert((deadline, key));
        Ok(())
    }

    /// Removes one call whose input is below `next_input_offset`.
    #[inline]
    pub fn take_processed(
        &mut self,
        workload: WorkloadIndex,
        next_input_offset: InputOffset,
    ) -> Option<PendingRead> {
        let range = (workload, InputOffset(0), Requester::MIN)
            ..(workload, next_input_offset, Requester::MIN);
        let key = *self.waiting.range(range).next()?.0;
        self.remove_call(key)
    }

    /// Removes one call whose wait has ended.
    pub fn take_expired(&mut self, now: MonotonicTime) -> Option<PendingRead> {
        let (_, key) = *self.deadlines.first().filter(|(deadline, _)| *deadline <= now)?;
        self.remove_call(key)
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.deadlines.first().map(|(deadline, _)| *deadline)
    }

    pub fn cancel_calls(&mut self, is_cancelled: impl Fn(Requester) -> bool) {
        let keys = self.waiting.keys().filter(|(.., requester)| is_cancelled(*requester));
        for key in keys.copied().collect::<Vec<_>>() {
            self.remove_call(key);
        }
    }

    pub fn into_requesters(self) -> impl Iterator<Item = Requester> {
        self.waiting.into_keys().map(|(.., requester)| requester)
    }

    fn remove_call(&mut self, key: CallKey) -> Option<PendingRead> {
        let call = self.waiting.remove(&key)?;
        self.deadlines.remove(&(call.deadline, key));
        *self.counts_by_app.get_mut(&call.app).expect("add_call counted the call") -= 1;
        Some(call.read)
    }
}

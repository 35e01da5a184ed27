//! Detects a shard that has stopped answering its subscriptions without closing their connection.
//!
//! An idle subscription receives nothing. The probe is a further subscription, which the core ends at
//! its first response. It needs the shard's majority and no other permission, and interrupts no read.

use std::{collections::BTreeMap, time::Duration};

use tailfold_protocol::{
    GroupId, MonotonicTime,
    message::Request,
    shard::{ShardRequest, SubscriptionStart},
};

use super::{
    context::{Context, Owner, build_request},
    router::Destination,
    subscriptions::ShardSubscription,
};

/// A shard that has sent nothing for this long is probed, and has as long to answer.
const PROBE_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum ProbeState {
    #[default]
    Answered,
    Silent,
    Probed,
}

#[derive(Default)]
pub(super) struct ShardProbes {
    states: BTreeMap<GroupId, ProbeState>,
    next_round: MonotonicTime,
}

impl ShardProbes {
    pub(super) fn record_response(&mut self, shard: GroupId) {
        self.states.insert(shard, ProbeState::Answered);
    }

    pub(super) fn get_next_round(&self) -> MonotonicTime {
        self.next_round
    }

    /// Probes the silent shards of the `accepted` subscriptions. Returns those that have not answered
    /// the probe of the previous round.
    pub(super) fn run_round<'a>(
        &mut self,
        context: &mut Context<'_>,
        accepted: impl Iterator<Item = (&'a ShardSubscription, Destination)>,
    ) -> Vec<GroupId> {
        self.next_round = context.now + PROBE_INTERVAL;
        let previous_states = std::mem::take(&mut self.states);
        let by_shard = BTreeMap::from_iter(accepted.map(|entry| (entry.0.shard, entry)));
        let mut failed_shards = Vec::new();
        for (shard, (subscription, destination)) in by_shard {
            let state = match previous_states.get(&shard).copied().unwrap_or_default() {
                ProbeState::Answered => ProbeState::Silent,
                ProbeState::Silent => {
                    let request = ShardRequest::Subscribe {
                        app: subscription.app,
                        key_prefix: subscription.key_prefix.clone(),
                        start: SubscriptionStart::Latest,
                        credit_bytes: 0,
                        includes_imported: false,
                    };
                    let mut message = build_request(shard, Request::Shard(request));
                    context.send_request(destination, Owner::Subscription(shard), &mut message);
                    ProbeState::Probed
                }
                ProbeState::Probed => {
                    context.router.report_failure(shard, destination, None);
                    failed_shards.push(shard);
                    continue;
                }
            };
            self.states.insert(shard, state);
        }
        failed_shards
    }
}

//! A lane's part in its node's bulk budget: it reports its delays, and sends the committed entries
//! that followers lack.

use std::collections::BTreeMap;

use tailfold_health::TICKS_PER_SECOND;
use tailfold_protocol::{
    GroupId, MonotonicTime,
    bulk::{BULK_CHUNK_BYTES, BulkTicket, FLOOR_PERCENT},
};

use super::LaneState;
use crate::{lane_io::LaneInfo, replica::Replica};

#[derive(Default)]
pub(super) struct BulkTraffic {
    ticket: BulkTicket,
    /// This lane's part of the node's count.
    led_shard_count: u32,
    /// This lane's part of the node's write rate.
    write_bytes_per_second: u64,
}

impl BulkTraffic {
    /// Reports the lane's measurements. The metadata lane also sets the node's rates.
    pub fn tick(&mut self, lane: &mut LaneState, replicas: &BTreeMap<GroupId, Replica>) {
        let (node, now) = (&lane.info.node, lane.info.now.monotonic);
        lane.peers.monitor.exchange_delays(now, &node.peer_delays);
        let write_rate = replicas.values().map(Replica::get_write_bytes_per_second).sum();
        let previous_rate = std::mem::replace(&mut self.write_bytes_per_second, write_rate);
        node.storage.get_bulk_budget().replace_write_rate(previous_rate, write_rate);
        let mut controller = node.bulk_controller.lock();
        for (peer, round_trip) in lane.peers.monitor.list_round_trips() {
            controller.record_round_trip(peer, round_trip);
        }
        if let Some(latency) = lane.writes.take_tick_latency(now) {
            controller.record_write_latency(latency);
        }
        if !lane.info.is_assigned(GroupId::METADATA) {
            let count = replicas.values().filter(|replica| replica.get_raft().is_leader()).count();
            let previous_count = std::mem::replace(&mut self.led_shard_count, count as u32);
            return node.led_shards.replace_lane_count(previous_count, count as u32);
        }
        let rates = controller.tick(now, node.storage.get_bulk_budget());
        node.led_shards.set_overloaded(controller.is_link_full());
        for (resource, rate) in ["network", "disk"].into_iter().zip(rates) {
            metrics::gauge!("tailfold_bulk_budget_bytes_per_second", "resource" => resource)
                .set(rate as f64);
        }
    }

    /// Returns when to continue, if a follower waits for the budget.
    ///
    /// One group takes all that its windows permit before the next has a turn. It then catches up
    /// early, and its follower can take over its leadership and its traffic.
    pub fn send_entries(
        &mut self,
        lane: &LaneInfo,
        replicas: &mut BTreeMap<GroupId, Replica>,
    ) -> Option<MonotonicTime> {
        let growth_bytes: u64 =
            replicas.values().map(|replica| replica.get_raft().count_lag_growth_bytes()).sum();
        let min_bytes_per_second = growth_bytes * TICKS_PER_SECOND * FLOOR_PERCENT / 100;
        let (limiter, now) = (&lane.node.storage.get_bulk_budget().network, lane.now.monotonic);
        replicas.values_mut().find_map(|replica| {
            let mut grant = Ok(());
            replica.send_bulk_entries(|| {
                grant = self.ticket.poll_grant_with_floor(
                    limiter,
                    now,
                    BULK_CHUNK_BYTES,
                    min_bytes_per_second,
                );
                grant.is_ok()
            });
            grant.err()
        })
    }
}

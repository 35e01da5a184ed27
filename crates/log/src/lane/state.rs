//! What the replicas of one lane share. Each call of a replica borrows only the parts that it needs.

use rand::rngs::Xoshiro256PlusPlus;
use tailfold_health::ProposalInterval;
use tailfold_protocol::machine::Network;

use crate::lane_io::{LaneInfo, Peers, ReplicationDelay, ServiceIo, Sessions, WriteQueue};

pub(super) struct LaneState {
    pub info: LaneInfo,
    pub random: Xoshiro256PlusPlus,
    pub peers: Peers,
    pub sessions: Sessions,
    pub writes: WriteQueue,
    pub proposal_interval: ProposalInterval,
    pub replication_delay: ReplicationDelay,
}

impl LaneState {
    pub fn lend_io<'a>(&'a mut self, network: &'a mut dyn Network) -> ServiceIo<'a> {
        let Self { info: lane, peers, sessions, proposal_interval, replication_delay, .. } = self;
        ServiceIo { lane, peers, sessions, proposal_interval, replication_delay, network }
    }
}

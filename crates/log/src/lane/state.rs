//! What the replicas of one lane share. Each call of a replica borrows only the parts that it needs.

use rand::rngs::Xoshiro256PlusPlus;
use tailfold_protocol::machine::Network;

use crate::lane_io::{LaneInfo, Peers, Round, ServiceIo, Sessions, WriteQueue};

pub(super) struct LaneState {
    pub info: LaneInfo,
    pub random: Xoshiro256PlusPlus,
    pub peers: Peers,
    pub sessions: Sessions,
    pub writes: WriteQueue,
    pub round: Round,
}

impl LaneState {
    pub fn lend_io<'a>(&'a mut self, network: &'a mut dyn Network) -> ServiceIo<'a> {
        let Self { info: lane, peers, sessions, round, .. } = self;
        ServiceIo { lane, peers, sessions, round, network }
    }
}

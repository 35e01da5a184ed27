//! Construction of a lane from the node's recovered state.

use std::{collections::BTreeMap, io::ErrorKind, sync::Arc};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tailfold_health::ProposalInterval;
use tailfold_protocol::{GroupId, LaneId, Now};
use tailfold_storage::{
    StorageError,
    wal::{Entry, Record},
};

use super::{Lane, LaneState, MarkFile, time_references::open_time_references};
use crate::{
    lane_io::{LaneExecutor, LaneInfo, LeaderOrders, Peers, Round, WriteQueue},
    node::{NodeError, NodeState},
    replica::{Replica, StoredGroup, StoredReplica, open_store},
};

impl Lane {
    /// `groups` holds each of this lane's groups that has WAL records or a directory. Blocks.
    pub(crate) fn open(
        id: LaneId,
        node: Arc<NodeState>,
        executor: Arc<LaneExecutor>,
        groups: BTreeMap<GroupId, Option<(StoredGroup, Vec<Entry>)>>,
        seed: u64,
    ) -> Result<Self, NodeError> {
        let write_sequences = groups.values().flatten().map(|(stored, _)| match stored {
            StoredGroup::Active(state) => state.write_sequence,
            StoredGroup::Removed(_) => 0,
        });
        let last_write_sequence = write_sequences.max().unwrap_or(0);
        let mark_directory = &node.config.mark_directory;
        let marks =
            MarkFile::open(&*node.mark_file_system, mark_directory, id, last_write_sequence)?;
        let time_references = open_time_references(&*node.mark_file_system, mark_directory, id)?;
        let writer = node.wal.create_writer(executor.inner.clone());
        let map = node.get_map_after(0).unwrap_or_else(|| node.config.initial_map.clone());
        let election_policy = node.config.replication.get_election_policy();
        let state = LaneState {
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            peers: Peers::new(node.config.node, id, election_policy, &map),
            sessions: Default::default(),
            writes: WriteQueue::new(writer, marks.get_first_write_sequence()),
            round: Round::new(ProposalInterval::new(node.input_rate.clone())),
            info: LaneInfo {
                id,
                now: Now::default(),
                map,
                executor: executor.clone(),
                leader_orders: LeaderOrders::new(
                    node.config.node,
                    id,
                    node.config.replication.max_single_leader_input_rate,
                ),
                is_stopping: false,
                has_election: false,
                node,
            },
        };
        let mut lane = Self {
            memory_charge: state.info.node.isolation.memory.charge(0),
            state,
            executor,
            replicas: BTreeMap::new(),
            marks,
            time_references,
            hosting: Default::default(),
            fetcher: Default::default(),
            exports: Default::default(),
            bulk_traffic: Default::default(),
            blobs: Default::default(),
            tasks: Default::default(),
            controller: Default::default(),
            versions: Default::default(),
            next_tick_at: Default::default(),
            tick_count: 0,
            shutdown: None,
            is_stopped: false,
            failure: None,
        };
        for (group, stored) in groups {
            lane.restore_group(group, stored)?;
        }
        lane.store_marks()?;
        lane.export_readiness();
        Ok(lane)
    }

    fn restore_group(
        &mut self,
        group: GroupId,
        stored: Option<(StoredGroup, Vec<Entry>)>,
    ) -> Result<(), NodeError> {
        let lane = &mut self.state;
        let wal_state = match stored {
            Some((StoredGroup::Removed(membership), _)) => {
                self.hosting.add_tombstone(&lane.info, group, membership);
                return Ok(());
            }
            Some((StoredGroup::Active(state), entries)) => Some((state, entries)),
            None => None,
        };
        let opened = match open_store(
            &lane.info.node,
            group,
            lane.info.executor.clone(),
            lane.random.random(),
        ) {
            // The full disk has interrupted the replica's creation, which the lane repeats.
            Err(StorageError::Io { source, .. })
                if wal_state.is_none() && source.kind() == ErrorKind::StorageFull =>
            {
                return Ok(());
            }
            result => result?,
        };
        let stored =
            StoredReplica { wal_state, mark: self.marks.get_mark(group), ..Default::default() };
        let replica = Replica::restore(&lane.info, group, opened, stored, lane.random.random())?;
        self.replicas.insert(group, replica);
        Ok(())
    }

    /// Submits `records` as one batch, ahead of any that a replica writes.
    pub(crate) fn submit_initial_records(&mut self, records: Vec<Record>) {
        self.state.writes.submit_initial_records(records);
    }
}

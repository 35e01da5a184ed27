//! A shard's checkpoint in format version 1, which never changes.
//!
//! A shard writes it until version 2 is active, because a replica of release 0.1 can fetch it. State
//! that version 1 lacks must hold its default until then, and is restored as that default.

#![allow(clippy::needless_update, reason = "the in-memory types gain fields")]

use std::collections::{BTreeMap, VecDeque};

use compact_str::CompactString;
use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, ChunkOffset, DeploymentId, Digest, InputOffset, OutputSequence, ProducerId, Timestamp,
    agent::Placement,
    cluster::Retention,
    deployment::{Boundary, Deployment},
    shard::AppendResult,
    step::Position,
};

use crate::{
    producers::{ProducerSession, Producers},
    state::{ShardCounters, ShardState},
    workload::{PendingChunk, SnapshotState, Workload},
};

#[derive(Serialize, Deserialize)]
pub(crate) struct CheckpointV1 {
    time: Timestamp,
    horizon_start: Timestamp,
    key_expiry: Timestamp,
    retention: Retention,
    retention_map_version: u64,
    deployments: Vec<Vec<Deployment>>,
    placement: Placement,
    next_output_sequence: OutputSequence,
    input_count: u64,
    processed_input_count: u64,
    rejection_count: u64,
    refused_step_count: u64,
    divergence_count: u64,
    last_divergence_at: Option<Timestamp>,
    failed_migration_count: u64,
    sessions: Vec<SessionV1>,
    next_producer_id: ProducerId,
    next_session_expiry_at: Timestamp,
    workloads: Vec<WorkloadV1>,
}

#[derive(Serialize, Deserialize)]
struct SessionV1 {
    producer: ProducerId,
    first_sequence: u64,
    results: VecDeque<(u64, AppendResult)>,
    last_active_at: Timestamp,
}

#[derive(Serialize, Deserialize)]
struct WorkloadV1 {
    app: AppId,
    key: CompactString,
    input_tail: InputOffset,
    position: Position,
    last_progress_at: Timestamp,
    initial_deployment: DeploymentId,
    input_deployment: DeploymentId,
    boundaries: Vec<Boundary>,
    snapshot_offset: InputOffset,
    snapshot_size_bytes: u64,
    snapshot_at: Timestamp,
    snapshot_points: Vec<Position>,
    chunk_tail: ChunkOffset,
    /// The offset, the size in bytes and the commit time of each.
    pending_chunks: BTreeMap<Digest, (ChunkOffset, u64, Timestamp)>,
}

impl From<&ShardState> for CheckpointV1 {
    fn from(state: &ShardState) -> Self {
        let sessions = state.producers.sessions.iter().map(|(producer, session)| SessionV1 {
            producer: *producer,
            first_sequence: session.first_sequence,
            results: session.results.clone(),
            last_active_at: session.last_active_at,
        });
        Self {
            time: state.time,
            horizon_start: state.horizon_start,
            key_expiry: state.key_expiry,
            retention: state.retention,
            retention_map_version: state.retention_map_version,
            deployments: state.deployments.clone(),
            placement: state.placement.clone(),
            next_output_sequence: state.next_output_sequence,
            input_count: state.counters.input_count,
            processed_input_count: state.counters.processed_input_count,
            rejection_count: state.counters.rejection_count,
            refused_step_count: state.counters.refused_step_count,
            divergence_count: state.counters.divergence_count,
            last_divergence_at: state.counters.last_divergence_at,
            failed_migration_count: state.counters.failed_migration_count,
            sessions: sessions.collect(),
            next_producer_id: state.producers.next_id,
            next_session_expiry_at: state.producers.next_expiry_at,
            workloads: state
                .workloads
                .iter_from(Default::default())
                .map(|(_, workload)| workload.into())
                .collect(),
        }
    }
}

impl From<CheckpointV1> for ShardState {
    fn from(stored: CheckpointV1) -> Self {
        let sessions = stored.sessions.into_iter().map(|session| {
            let SessionV1 { producer, first_sequence, results, last_active_at } = session;
            (
                producer,
                ProducerSession { first_sequence, results, last_active_at, ..Default::default() },
            )
        });
        Self {
            time: stored.time,
            horizon_start: stored.horizon_start,
            key_expiry: stored.key_expiry,
            retention: stored.retention,
            retention_map_version: stored.retention_map_version,
            deployments: stored.deployments,
            placement: stored.placement,
            next_output_sequence: stored.next_output_sequence,
            counters: ShardCounters {
                input_count: stored.input_count,
                processed_input_count: stored.processed_input_count,
                rejection_count: stored.rejection_count,
                refused_step_count: stored.refused_step_count,
                divergence_count: stored.divergence_count,
                last_divergence_at: stored.last_divergence_at,
                failed_migration_count: stored.failed_migration_count,
                ..Default::default()
            },
            producers: Producers {
                sessions: sessions.collect(),
                next_id: stored.next_producer_id,
                next_expiry_at: stored.next_session_expiry_at,
                ..Default::default()
            },
            workloads: stored.workloads.into_iter().map(Workload::from).collect(),
            ..Default::default()
        }
    }
}

impl From<&Workload> for WorkloadV1 {
    fn from(workload: &Workload) -> Self {
        let snapshots = &workload.snapshots;
        Self {
            app: workload.app,
            key: workload.key.clone(),
            input_tail: workload.input_tail,
            position: workload.position,
            last_progress_at: workload.last_progress_at,
            initial_deployment: workload.initial_deployment,
            input_deployment: workload.input_deployment,
            boundaries: workload.boundaries.clone(),
            snapshot_offset: snapshots.latest_offset,
            snapshot_size_bytes: snapshots.latest_size_bytes,
            snapshot_at: snapshots.latest_at,
            snapshot_points: snapshots.points.clone(),
            chunk_tail: snapshots.chunk_tail,
            pending_chunks: (snapshots.pending_chunks.iter())
                .map(|(hash, chunk)| (*hash, (chunk.offset, chunk.size_bytes, chunk.stored_at)))
                .collect(),
        }
    }
}

impl From<WorkloadV1> for Workload {
    fn from(stored: WorkloadV1) -> Self {
        let pending_chunks = stored.pending_chunks.into_iter().map(|(hash, chunk)| {
            let (offset, size_bytes, stored_at) = chunk;
            (hash, PendingChunk { offset, size_bytes, stored_at })
        });
        Self {
            app: stored.app,
            key: stored.key,
            input_tail: stored.input_tail,
            position: stored.position,
            last_progress_at: stored.last_progress_at,
            arrival_times: Default::default(),
            initial_deployment: stored.initial_deployment,
            input_deployment: stored.input_deployment,
            boundaries: stored.boundaries,
            key_bounds: None,
            timers: None,
            output_runs: Default::default(),
            waiting_message_count: 0,
            import: None,
            input_digests: Default::default(),
            revision: Default::default(),
            control: None,
            snapshots: Box::new(SnapshotState {
                latest_offset: stored.snapshot_offset,
                latest_size_bytes: stored.snapshot_size_bytes,
                latest_at: stored.snapshot_at,
                points: stored.snapshot_points,
                chunk_tail: stored.chunk_tail,
                pending_chunks: pending_chunks.collect(),
                ..Default::default()
            }),
        }
    }
}

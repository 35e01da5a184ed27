//! Fetches each blob that the node references and lacks, once for all of its replicas.
//!
//! A fetch has a connection of its own, and requests one range at a time within the node's bulk budget.
//! It writes what it has received in pieces of about 1 MiB, and keeps that when it changes to another source.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use tailfold_health::PeerView;
use tailfold_protocol::{
    ConnectionId, Digest, Error, GroupId, MonotonicTime, NodeId, RequestId, Role,
    blob::BlobDownload,
    bulk::BulkTicket,
    machine::{JobClass, Network},
    message::{Message, Request, Response},
};
use tailfold_storage::StorageError;

use crate::{
    lane::pending_job::PendingJob,
    lane_io::{LaneInfo, Peers},
    node::NodeError,
};

/// Several, so that a small blob does not wait for a large one.
const MAX_CONCURRENT_FETCHES: usize = 4;
/// The floor of a fetch in the bulk budget, because a deployment or a follower's appends wait for it.
const MIN_BYTES_PER_SECOND: u64 = 1 << 20;
const REPLY_TIMEOUT: Duration = Duration::from_secs(3);
/// The delay after every source has failed, and the interval of the check for unreferenced blobs.
const RETRY_DELAY: Duration = Duration::from_millis(500);

enum Stage {
    /// Selects a source at the given time.
    Idle(MonotonicTime),
    /// Waits for the network's budget.
    Ready(ConnectionId),
    Requested(ConnectionId, MonotonicTime),
}

/// The write of a piece, during which a fetch requests nothing.
enum PieceWrite {
    /// Waits for the disk's budget.
    Queued { offset: u64, piece: Bytes, is_last: bool },
    /// Returns `is_last`.
    Running(PendingJob<Result<bool, StorageError>>),
}

struct Fetch {
    stage: Stage,
    download: BlobDownload,
    write: Option<PieceWrite>,
    network_ticket: BulkTicket,
    disk_ticket: BulkTicket,
    /// The sources of the current round, the current one last.
    asked_nodes: Vec<NodeId>,
    /// Those of them that have answered that they lack the blob.
    lacking_nodes: BTreeSet<NodeId>,
}

#[derive(Default)]
pub struct BlobFetcher {
    fetches: BTreeMap<Digest, Fetch>,
    next_listing_at: MonotonicTime,
}

impl BlobFetcher {
    /// Returns the bytes that the running fetches have yet to receive.
    pub fn count_remaining_bytes(&self) -> u64 {
        self.fetches.values().map(|fetch| fetch.download.count_remaining_bytes()).sum()
    }

    fn find_fetch(&mut self, connection: ConnectionId) -> Option<&mut Fetch> {
        self.fetches.values_mut().find(|fetch| fetch.get_connection() == Some(connection))
    }

    pub fn handle_disconnection(&mut self, now: MonotonicTime, connection: ConnectionId) {
        if let Some(fetch) = self.find_fetch(connection) {
            fetch.stage = Stage::Idle(now);
        }
    }

    pub fn handle_response(
        &mut self,
        lane: &LaneInfo,
        network: &mut dyn Network,
        connection: ConnectionId,
        result: Result<Response, Error>,
    ) {
        let (Some(fetch), now) = (self.find_fetch(connection), lane.now.monotonic) else { return };
        let (&Stage::Requested(_, requested_at), Ok(Response::Blob(range))) =
            (&fetch.stage, &result)
        else {
            if let Err(Error::NotFound(_)) = result {
                fetch.lacking_nodes.extend(fetch.asked_nodes.last());
            }
            return fetch.close_connection(network, now);
        };
        metrics::counter!("tailfold_blob_bytes_fetched_total").increment(range.data.len() as u64);
        let Ok(last_piece) = fetch.download.add_range(range, now.duration_since(requested_at))
        else {
            return fetch.close_connection(network, now);
        };
        let (end, is_last) = (range.offset + range.data.len() as u64, last_piece.is_some());
        let piece = last_piece.or_else(|| fetch.download.take_piece());
        fetch.stage = Stage::Ready(connection);
        fetch.write = piece.map(|piece| PieceWrite::Queued {
            offset: end - piece.len() as u64,
            piece,
            is_last,
        });
    }

    /// Returns the next deadline, unless a tick suffices.
    pub fn poll(
        &mut self,
        lane: &LaneInfo,
        peers: &Peers,
        network: &mut dyn Network,
    ) -> Result<Option<MonotonicTime>, NodeError> {
        let (now, store) = (lane.now.monotonic, lane.node.storage.get_blobs());
        if store.take_change_flag() || (!self.fetches.is_empty() && now >= self.next_listing_at) {
            self.next_listing_at = now + RETRY_DELAY;
            let missing = store.list_missing_blobs();
            // A finished write can have failed fatally, so its fetch ends only with its result.
            let has_ended = |digest: &Digest, fetch: &mut Fetch| {
                missing.binary_search(digest).is_err()
                    && !matches!(fetch.write, Some(PieceWrite::Running(_)))
            };
            for (_, mut fetch) in self.fetches.extract_if(.., has_ended) {
                fetch.close_connection(network, now);
            }
            for digest in missing {
                self.fetches.entry(digest).or_insert_with(|| Fetch::new(now));
            }
        }
        let is_running = |fetch: &Fetch| fetch.get_connection().is_some() || fetch.write.is_some();
        let mut running_count = self.fetches.values().filter(|fetch| is_running(fetch)).count();
        let mut deadlines = Vec::new();
        for (&digest, fetch) in &mut self.fetches {
            running_count -= usize::from(is_running(fetch));
            if running_count < MAX_CONCURRENT_FETCHES {
                deadlines.extend(fetch.advance(lane, peers, network, digest)?);
            }
            running_count += usize::from(is_running(fetch));
        }
        Ok(deadlines.into_iter().min())
    }
}

impl Fetch {
    fn new(now: MonotonicTime) -> Self {
        let (download, network_ticket, disk_ticket, asked_nodes, lacking_nodes) =
            Default::default();
        let stage = Stage::Idle(now);
        Self {
            stage,
            download,
            write: None,
            network_ticket,
            disk_ticket,
            asked_nodes,
            lacking_nodes,
        }
    }

    fn get_connection(&self) -> Option<ConnectionId> {
        match self.stage {
            Stage::Ready(connection) | Stage::Requested(connection, _) => Some(connection),
            Stage::Idle(_) => None,
        }
    }

    fn close_connection(&mut self, network: &mut dyn Network, now: MonotonicTime) {
        self.get_connection().inspect(|connection| network.close(*connection));
        self.stage = Stage::Idle(now);
    }

    /// Returns the time at which the budget can grant the next range or write.
    fn advance(
        &mut self,
        lane: &LaneInfo,
        peers: &Peers,
        network: &mut dyn Network,
        digest: Digest,
    ) -> Result<Option<MonotonicTime>, NodeError> {
        let (now, storage) = (lane.now.monotonic, &lane.node.storage);
        match &self.write {
            Some(PieceWrite::Queued { offset, piece, is_last }) => {
                let limiter = &storage.get_bulk_budget().disk;
                if let Err(retry_at) = self.disk_ticket.poll_grant_with_floor(
                    limiter,
                    now,
                    piece.len() as u64,
                    MIN_BYTES_PER_SECOND,
                ) {
                    return Ok(Some(retry_at));
                }
                let (store, offset, piece, is_last) =
                    (storage.get_blobs().clone(), *offset, piece.clone(), *is_last);
                let write_piece = move || {
                    store.write_fetched_piece(digest, offset, &piece)?;
                    is_last.then(|| store.complete_fetch(digest)).transpose().map(|_| is_last)
                };
                let job = PendingJob::spawn(&*lane.executor, JobClass::Background, write_piece);
                self.write = Some(PieceWrite::Running(job));
                return Ok(None);
            }
            Some(PieceWrite::Running(job)) => match job.take_result() {
                None => return Ok(None),
                Some(Ok(false)) => self.write = None,
                Some(Err(error)) if error.is_fatal() => return Err(error.into()),
                Some(result) => {
                    drop(result.inspect_err(|error| tracing::warn!(%error, "cannot store a blob")));
                    self.close_connection(network, now);
                    *self = Self::new(now + RETRY_DELAY);
                }
            },
            None => {}
        }
        if matches!(self.stage, Stage::Requested(_, time) if now >= time + REPLY_TIMEOUT) {
            self.close_connection(network, now);
        }
        if matches!(self.stage, Stage::Idle(start_at) if now >= start_at) {
            self.connect_to_source(lane, peers, network, digest);
        }
        let Stage::Ready(connection) = self.stage else { return Ok(None) };
        let (offset, length) = self.download.get_next_range();
        let limiter = &storage.get_bulk_budget().network;
        if let Err(retry_at) = self.network_ticket.poll_grant_with_floor(
            limiter,
            now,
            length.into(),
            MIN_BYTES_PER_SECOND,
        ) {
            return Ok(Some(retry_at));
        }
        let (id, request) = (RequestId(0), Request::ReadBlob { digest, offset, length });
        network.send(connection, &Message::Request { id, group: GroupId::METADATA, request });
        self.stage = Stage::Requested(connection, now);
        Ok(None)
    }

    /// Dials the next log node of the round: first the one that named the blob, and the silent ones last.
    fn connect_to_source(
        &mut self,
        lane: &LaneInfo,
        peers: &Peers,
        network: &mut dyn Network,
        digest: Digest,
    ) {
        let Some(handle) = lane.node.storage.get_blobs().find_blob(digest) else { return };
        if handle.is_present() {
            return;
        }
        let nodes = lane.map.list_nodes(Role::Log).map(|(node, _)| node);
        let nodes = Vec::from_iter(nodes.filter(|node| *node != lane.get_node_id()));
        let unasked = nodes.iter().filter(|node| !self.asked_nodes.contains(node));
        let get_rank =
            |node: &&NodeId| (peers.is_silent(**node), handle.get_source() != Some(**node));
        let Some(&node) = unasked.min_by_key(get_rank) else {
            if handle.is_pending() && nodes.iter().all(|node| self.lacking_nodes.contains(node)) {
                tracing::error!(%digest, "no log node has an intact copy of a blob");
                handle.mark_lost();
            }
            (self.asked_nodes, self.lacking_nodes) = Default::default();
            self.stage = Stage::Idle(lane.now.monotonic + RETRY_DELAY);
            return;
        };
        let target = lane.map.get_target(node, lane.id).expect("the map lists the node");
        self.asked_nodes.push(node);
        self.stage = Stage::Ready(network.connect(&target));
    }
}

//! Copies each application's latest table set from the metadata group into the shard's log, and answers
//! reads of the tables.
//!
//! A set is *staged* first: the replicas fetch its blobs, and then the agents load them. Inputs read the
//! previous set meanwhile, so none waits for a transfer.

mod link;
mod retention;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tailfold_dispatch::Dispatcher;
use tailfold_protocol::{
    AppId, ConnectionId, Digest, Error, InputOffset, MonotonicTime, NodeId, Timestamp,
    cluster::ApplicationList,
    codec::encode_stored,
    message::Response,
    metadata::{Change, MetadataRequest, MetadataResponse},
    records::{InputBatch, InputRecord},
    shard::ShardResponse,
    table::{TableQuery, TableSetId, TableUpdate},
    time::select_earliest,
    version::FormatVersion,
};
use tailfold_service::Context;
use tailfold_shard_state::{Command, ShardState};
use tailfold_storage::{GroupStore, Query};
use xxhash_rust::xxh3::xxh3_128;

use self::{link::MetadataLink, retention::TableRetention};
use crate::{answers::Answer, proposals::Proposals};

/// The agents get this long to load a set, and [`LOAD_TIME_PER_BLOB`] for each of its new blobs.
const MIN_LOAD_TIME: Duration = Duration::from_secs(10);
const LOAD_TIME_PER_BLOB: Duration = Duration::from_millis(250);

struct StagedSet {
    update: TableUpdate,
    /// The node that has sent it.
    source: NodeId,
    /// Until when the shard waits for its agents, once its replicas have the blobs.
    deadline: Option<MonotonicTime>,
    is_proposed: bool,
}

impl StagedSet {
    fn list_blobs(&self) -> impl Iterator<Item = &Digest> {
        self.update.blobs.iter().flat_map(|(_, digests)| digests)
    }
}

#[derive(Default)]
pub struct TableSync {
    /// Until each is applied.
    staged: BTreeMap<AppId, StagedSet>,
    link: MetadataLink,
    /// The application of the last fetch. The next one starts after it.
    fetched_app: AppId,
    /// The map version at which the shard had every set.
    synchronized_version: u64,
    /// The shard has every set of `compared_applications`, except in `outdated_apps`.
    compared_applications: ApplicationList,
    outdated_apps: BTreeSet<AppId>,
    retention: TableRetention,
    /// What the metadata group has confirmed to this leader, and the report that it has yet to confirm.
    reported_floors: BTreeMap<AppId, TableSetId>,
    sent_floor: Option<(AppId, TableSetId)>,
}

impl TableSync {
    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        proposals: &mut Proposals,
        dispatcher: &mut Dispatcher,
    ) -> Option<MonotonicTime> {
        let map = context.cluster_map;
        if self.synchronized_version == map.version || state.active_version < FormatVersion::V5 {
            return None;
        }
        let get_installed_id = |app| state.find_table_set_id(app).unwrap_or(0);
        self.staged
            .retain(|app, staged| staged.update.record.previous_id == get_installed_id(*app));
        for (&app, staged) in self.staged.iter_mut().filter(|(_, staged)| !staged.is_proposed) {
            staged.is_proposed = prepare_set(context, state, dispatcher, (app, staged));
            if staged.is_proposed {
                let update = Box::new(staged.update.clone());
                proposals.push_command(Command::InstallTables { app, update });
            }
        }
        let earlier = std::mem::replace(&mut self.compared_applications, map.applications.clone());
        let outdated = &mut self.outdated_apps;
        outdated.extend(map.applications.list_changes(&earlier).map(|(app, _)| app));
        outdated.retain(|app| {
            (map.applications.get(app.0 as usize))
                .is_some_and(|latest| latest.table_set_id > get_installed_id(*app))
        });
        if outdated.is_empty() && self.staged.is_empty() {
            self.synchronized_version = map.version;
        }
        let is_due = |app: &AppId| {
            !self.staged.contains_key(app) && !state.list_deployments(*app).is_empty()
        };
        let app = outdated
            .iter()
            .copied()
            .filter(is_due)
            .min_by_key(|app| (*app <= self.fetched_app, *app))?;
        if self.link.is_ready(context) {
            (self.fetched_app, self.sent_floor) = (app, None);
            let request = MetadataRequest::GetTableUpdate { app, after: get_installed_id(app) };
            self.link.send_request(context, request);
        }
        Some(self.link.get_deadline())
    }

    /// Releases the sets that no replay needs. `can_release_blobs` is false while a module is staged.
    pub fn poll_background(
        &mut self,
        context: &mut Context<'_>,
        (state, store): (&ShardState, &GroupStore),
        proposals: &mut Proposals,
        can_release_blobs: bool,
    ) -> Option<MonotonicTime> {
        if state.tables.is_empty() {
            return None;
        }
        let can_release_blobs = can_release_blobs && self.staged.is_empty();
        let deadline = self.retention.poll(context, (state, store), proposals, can_release_blobs);
        select_earliest(deadline, self.report_floor(context, state))
    }

    fn report_floor(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
    ) -> Option<MonotonicTime> {
        let mut floors = state.tables.iter().map(|(app, tables)| (*app, tables.floor));
        let (app, floor) =
            floors.find(|(app, floor)| floor > self.reported_floors.get(app).unwrap_or(&0))?;
        if self.link.is_ready(context) {
            self.sent_floor = Some((app, floor));
            let change = Box::new(Change::ReleaseTables { shard: context.group, app, floor });
            let change_id = xxh3_128(&encode_stored(&change));
            let request =
                MetadataRequest::Change { change_id, actor: None, change, expected: None };
            self.link.send_request(context, request);
        }
        Some(self.link.get_deadline())
    }

    pub fn is_own_connection(&self, connection: ConnectionId) -> bool {
        self.link.is_own_connection(connection)
    }

    pub fn handle_response(&mut self, context: &mut Context<'_>, result: Result<Response, Error>) {
        match self.link.handle_response(context, result) {
            Some((source, MetadataResponse::Tables { app, update })) => {
                let staged =
                    StagedSet { update: *update, source, deadline: None, is_proposed: false };
                self.staged.insert(app, staged);
                self.synchronized_version = 0;
            }
            Some(_) => self.reported_floors.extend(self.sent_floor.take()),
            None => {}
        }
    }

    pub fn close_connection(&mut self, context: &mut Context<'_>) {
        self.link.close_connection(context);
    }

    /// `time` is the latest one that the clocks have reached.
    pub fn select_answer(
        &self,
        state: &ShardState,
        time: Timestamp,
        (app, query): (AppId, TableQuery),
    ) -> Result<Answer, Error> {
        let (tables, staged) = (state.tables.get(&app), self.staged.get(&app));
        let installed_id = state.find_table_set_id(app).unwrap_or(0);
        let response = match (query, tables) {
            (TableQuery::Installed, _) => ShardResponse::Tables(
                tables.map(|tables| tables.installed.clone()).unwrap_or_default().into(),
            ),
            (TableQuery::Records { from, limit }, Some(tables)) if from <= installed_id => {
                let from = InputOffset(from.max(tables.floor));
                return Ok(Answer::Query(Query::FaultInputs {
                    workload: tables.log_index,
                    from,
                    limit,
                }));
            }
            (TableQuery::Records { from, .. }, _) => {
                let mut batch = InputBatch::default();
                let record = staged.map(|staged| &staged.update.record);
                if let Some(record) = record.filter(|record| record.set.id >= from) {
                    let (offset, data) = (InputOffset(record.set.id), &encode_stored(record));
                    batch.push(&InputRecord {
                        offset,
                        timestamp: time,
                        data,
                        cause: Default::default(),
                    });
                }
                ShardResponse::Inputs(batch)
            }
            (TableQuery::NextId { time: requested }, _) => {
                let (start, end) = (state.get_history_start(app, ""), time.max(state.time));
                match tables {
                    _ if requested < start => {
                        return Err(Error::BeforeHorizon { requested, start, end });
                    }
                    _ if requested > end => return Err(Error::InFuture { requested, start, end }),
                    Some(tables) => {
                        let query =
                            Query::OffsetAtTime { workload: tables.log_index, time: requested };
                        return Ok(Answer::Query(query));
                    }
                    None => ShardResponse::Offset(InputOffset(0)),
                }
            }
            (TableQuery::Blob { set_id, digest, range }, _) => {
                let is_staged = || {
                    staged.is_some_and(|staged| staged.list_blobs().any(|other| *other == digest))
                };
                if tables.is_some_and(|tables| tables.blobs.has_blob(&digest)) || is_staged() {
                    return Ok(Answer::Query(Query::Blob { digest, range: Some(range) }));
                }
                return Err(Error::NotFound(format!("block {digest} of table set {set_id}")));
            }
        };
        Ok(Answer::Response(response))
    }
}

/// Returns whether the replicas and the agents are ready for the set.
fn prepare_set(
    context: &mut Context<'_>,
    state: &ShardState,
    dispatcher: &mut Dispatcher,
    (app, staged): (AppId, &mut StagedSet),
) -> bool {
    let (now, consensus) = (context.now.monotonic, &mut *context.consensus);
    let is_missing = |digest: &&Digest| !consensus.require_blob(**digest, Some(staged.source));
    if staged.list_blobs().filter(is_missing).count() > 0 {
        return false;
    }
    let deadline = staged.deadline.unwrap_or_else(|| {
        let current =
            state.tables.get(&app).into_iter().flat_map(|tables| tables.blobs.list_current());
        let current = Vec::from_iter(current);
        match staged.list_blobs().filter(|digest| current.binary_search(digest).is_err()).count() {
            0 => now,
            _ if state.workloads.count_workloads(app) == 0 => now,
            count => now + MIN_LOAD_TIME + LOAD_TIME_PER_BLOB * count as u32,
        }
    });
    staged.deadline = Some(deadline);
    dispatcher.announce_upcoming_tables(context, app, &staged.update.record, now < deadline)
}

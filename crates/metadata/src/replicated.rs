//! The entries of the metadata group, and how every replica applies them.

use std::{collections::VecDeque, sync::Arc};

use serde::{Deserialize, Serialize};

use tailfold_protocol::{
    Error, InputOffset, Timestamp, WorkloadIndex,
    access_log::{AccessBatch, AccessLog},
    cluster::ClusterMap,
    codec::{decode_stored, encode_value},
    history::HistoryOrigin,
    metadata::{Change, ChangeResult, ExpectedState, RedriveSummary},
    records::InputRecord,
    version::{FormatVersion, since_v4},
};
use tailfold_storage::{GroupStore, StorageError};

use crate::{recovery::Recovery, state::MetadataState};

/// The administration log is the input log of this workload in the group's store.
pub(crate) const ADMIN_LOG: WorkloadIndex = WorkloadIndex(0);
const REMEMBERED_CHANGE_COUNT: usize = 4096;

#[derive(Serialize, Deserialize)]
#[serde(rename = "MetadataCommand")]
pub(crate) enum Command {
    /// Replicas can be configured with different maps, so the first one is taken from the log.
    Initialize(Arc<ClusterMap>),
    Change {
        change_id: u128,
        actor: String,
        time: Timestamp,
        change: Change,
        #[serde(default, with = "since_v4")]
        expected: Option<ExpectedState>,
    },
    Recover {
        actor: String,
        time: Timestamp,
        recovery: Recovery,
    },
    /// Lets the backup of an idle group reach a later time.
    AdvanceTime {
        time: Timestamp,
    },
    RecordAccesses {
        time: Timestamp,
        batch: AccessBatch,
    },
}

/// The result of a command that is not refused.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Applied,
    /// The expected state is outdated. The change's id is not used up.
    Superseded,
}

/// A change with an expected state that has succeeded.
#[derive(Serialize, Deserialize)]
struct CompletedChange {
    change_id: u128,
    time: Timestamp,
    result: ChangeResult,
}

#[derive(Default, Serialize, Deserialize)]
pub struct ReplicatedState {
    pub(crate) metadata: Option<MetadataState>,
    recent_results: VecDeque<(u128, Result<(), Error>)>,
    admin_log_tail: InputOffset,
    pub(crate) time: Timestamp,
    /// Oldest first. Each is kept for at least the lifetime of idempotency keys.
    #[serde(default, with = "since_v4")]
    completed_changes: VecDeque<CompletedChange>,
    #[serde(default, with = "since_v4")]
    pub(crate) origin: HistoryOrigin,
    #[serde(default, with = "tailfold_protocol::version::since_v5")]
    pub(crate) access_log: AccessLog,
    /// The results of changes without an expected state, as in version 3. Only reads
    /// use them, because replicas differ in them.
    #[serde(skip)]
    volatile_results: VecDeque<(u128, ChangeResult)>,
}

impl ReplicatedState {
    /// Returns `None` before the initialization.
    pub fn get_cluster_map(&self) -> Option<&Arc<ClusterMap>> {
        self.metadata.as_ref().map(|metadata| &metadata.map)
    }

    /// See [`tailfold_protocol::metadata::MetadataResponse::ChangeResult`]. The result of a change
    /// that preceded both version 4 and this replica's checkpoint has deployment 0.
    pub(crate) fn find_known_result(&self, change_id: u128) -> Option<ChangeResult> {
        self.find_change_result(change_id).or_else(|| {
            self.recent_results.iter().find(|(id, result)| *id == change_id && result.is_ok())?;
            let unknown = ChangeResult {
                deployment: Default::default(),
                redrive_summary: Default::default(),
            };
            let volatile = self.volatile_results.iter().rfind(|(id, _)| *id == change_id);
            Some(volatile.map_or(unknown, |(_, result)| *result))
        })
    }

    fn find_change_result(&self, change_id: u128) -> Option<ChangeResult> {
        let completed = self.completed_changes.iter().rfind(|change| change.change_id == change_id);
        completed.map(|change| change.result)
    }

    /// Returns whether each entry is stamped later than the previous one.
    pub(crate) fn has_unique_times(&self) -> bool {
        self.get_cluster_map().is_some_and(|map| map.active_version >= FormatVersion::V2)
    }

    /// Returns the result for the client of a `Change`.
    pub(crate) fn apply_command(
        &mut self,
        command: Command,
        store: &mut GroupStore,
    ) -> Result<Outcome, Error> {
        match command {
            Command::Initialize(map) => {
                if self.metadata.is_none() {
                    self.origin = HistoryOrigin::new(map.active_version);
                    self.metadata = Some(MetadataState::new(map));
                }
            }
            Command::Change { change_id, actor, time, change, expected } => {
                self.advance_time(time, store);
                return self.apply_change(change_id, &actor, change, expected, store);
            }
            Command::Recover { actor, time, recovery } => {
                self.advance_time(time, store);
                let metadata = self.metadata.as_mut().expect("it follows the initialization");
                if let Some(description) = metadata.apply_recovery(recovery, self.time) {
                    self.append_admin_record(&actor, &description, store);
                }
            }
            Command::AdvanceTime { time } => self.advance_time(time, store),
            Command::RecordAccesses { time, batch } => {
                self.advance_time(time, store);
                self.access_log.record_batch(batch, self.time);
            }
        }
        Ok(Outcome::Applied)
    }

    fn advance_time(&mut self, time: Timestamp, store: &mut GroupStore) {
        self.time = time.max(Timestamp(self.time.0 + i64::from(self.has_unique_times())));
        self.origin.record_entry(self.time);
        if let Some(MetadataState { map, key_names, applications, .. }) = &mut self.metadata {
            key_names.remove_expired_keys(map, applications, self.time);
            self.access_log.expire_entries(self.time.saturating_sub(map.retention.audit_horizon));
        }
        // The horizon stays at the start of time, so that nothing is trimmed.
        store.set_times(self.time, Timestamp(0), Timestamp(0));
    }

    fn append_admin_record(&mut self, actor: &str, description: &str, store: &mut GroupStore) {
        let (offset, data) = (self.admin_log_tail, encode_value(&(actor, description)));
        store.append_input(
            ADMIN_LOG,
            &InputRecord { offset, timestamp: self.time, data: &data, cause: Default::default() },
        );
        self.admin_log_tail = offset + 1;
    }

    fn apply_change(
        &mut self,
        change_id: u128,
        actor: &str,
        change: Change,
        expected: Option<ExpectedState>,
        store: &mut GroupStore,
    ) -> Result<Outcome, Error> {
        if let Some((_, result)) = self.recent_results.iter().find(|(id, _)| *id == change_id) {
            return result.clone().map(|()| Outcome::Applied);
        } else if self.find_change_result(change_id).is_some() {
            return Ok(Outcome::Applied);
        }
        let metadata = self.metadata.as_mut().expect("a change follows the initialization");
        if expected.is_some_and(|expected| {
            metadata.applications.is_superseded(&metadata.map, &change, expected)
        }) || metadata.tables.is_superseded(&metadata.map, &change)
        {
            return Ok(Outcome::Superseded);
        }
        let result = metadata.apply_change(&change, self.time);
        if result.is_ok() {
            self.record_completion(change_id, &change, expected.is_some());
        }
        let result = result.map(|description| {
            let Some(description) = description else { return };
            if let Change::Deploy { module, .. } | Change::RestoreDeployment { module, .. } = change
            {
                store.put_blob(tailfold_protocol::blob::resolve_digest(&module), module);
            }
            self.append_admin_record(actor, &description, store);
        });
        if self.recent_results.len() == REMEMBERED_CHANGE_COUNT {
            self.recent_results.pop_front();
        }
        self.recent_results.push_back((change_id, result.clone()));
        result.map(|()| Outcome::Applied)
    }

    fn record_completion(&mut self, change_id: u128, change: &Change, is_stored: bool) {
        let map = self.get_cluster_map().expect("a change follows the initialization");
        let Some(state) = ExpectedState::from_map(map, change) else { return };
        let redrive_summary = match change {
            Change::CompleteRedrive { summary, .. } => *summary,
            _ => RedriveSummary::default(),
        };
        let (time, result) =
            (self.time, ChangeResult { deployment: state.deployment, redrive_summary });
        if !is_stored {
            if self.volatile_results.len() == REMEMBERED_CHANGE_COUNT {
                self.volatile_results.pop_front();
            }
            return self.volatile_results.push_back((change_id, result));
        }
        let expiry = time.saturating_sub(map.retention.idempotency_key_lifetime);
        while self.completed_changes.len() >= REMEMBERED_CHANGE_COUNT
            && self.completed_changes.pop_front_if(|change| change.time < expiry).is_some()
        {
        }
        self.completed_changes.push_back(CompletedChange { change_id, time, result });
    }

    /// Applies an entry of a backup.
    pub fn replay_entry(
        &mut self,
        data: &[u8],
        store: &mut GroupStore,
    ) -> Result<(), StorageError> {
        // The source refused the same changes.
        drop(self.apply_command(decode_stored(data).map_err(StorageError::Malformed)?, store));
        Ok(())
    }

    /// Replaces the map by that of the cluster that is restored to `time`. Returns the override count.
    pub fn adopt_cluster(
        &mut self,
        map: &Arc<ClusterMap>,
        time: Timestamp,
        store: &mut GroupStore,
    ) -> u32 {
        self.advance_time(Timestamp(time.0 + 1), store);
        let description =
            format!("restored the cluster from its backup as of {time}, and revoked every token");
        self.append_admin_record("admin", &description, store);
        self.origin = HistoryOrigin::new(map.active_version);
        let metadata = self.metadata.as_mut().expect("a backup starts after the initialization");
        metadata.map = map.clone();
        metadata.override_count
    }
}

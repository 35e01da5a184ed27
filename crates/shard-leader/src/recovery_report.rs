//! What a shard's leader tells the metadata group after a rewind of either of them.

use tailfold_protocol::{
    AppId, Error, GroupId, Timestamp,
    cluster::ClusterMap,
    codec::encode_value,
    deployment::Deployment,
    metadata::{Change, LostDirective, MetadataRequest},
};
use tailfold_service::Context;
use tailfold_shard_state::ShardState;
use tailfold_storage::{GroupStore, Query, ReadResult};
use xxhash_rust::xxh3::xxh3_128_with_seed;

pub enum RecoveryReport<'a> {
    /// An epoch that is not in the administration log.
    Epoch(GroupId, Timestamp),
    /// A deployment that the metadata group has lost.
    Deployment(AppId, &'a Deployment),
    Settlement(Change),
    /// The last report after the metadata group's recovery at the time.
    Completion(GroupId, Timestamp, Vec<LostDirective>),
}

/// Returns the time of the metadata group's recovery, if that waits for the reports of `shard`.
pub fn find_pending_recovery(shard: GroupId, map: &ClusterMap) -> Option<Timestamp> {
    let recovered_at = map.recoveries.get(&GroupId::METADATA).copied();
    recovered_at.filter(|_| map.unreported_shards.contains(&shard))
}

impl<'a> RecoveryReport<'a> {
    /// Returns the first fact of `state` that `map` lacks.
    pub fn find_unreported(
        shard: GroupId,
        state: &'a ShardState,
        map: &ClusterMap,
    ) -> Option<Self> {
        let rewind_time = state.history.get_rewind_time();
        if rewind_time > map.recoveries.get(&shard).copied() {
            return Some(Self::Epoch(shard, rewind_time?));
        }
        map.recoveries.get(&GroupId::METADATA)?;
        let apps = (0..state.deployments.len() as u32).map(AppId);
        let deployment = apps.clone().find_map(|app| {
            let known = map.applications.get(app.0 as usize).map(|app| app.latest_deployment);
            Some(Self::Deployment(app, state.get_deployment(app, known.unwrap_or_default() + 1)?))
        });
        let find_lost_directive =
            |app: AppId| {
                let id = state.get_latest_directive(app);
                (id > map.applications.get(app.0 as usize)?.latest_directive).then(|| {
                    LostDirective { app, id, is_paused: state.describe_application(app).is_paused }
                })
            };
        deployment.or_else(|| {
            let recovered_at = find_pending_recovery(shard, map)?;
            Some(Self::Completion(
                shard,
                recovered_at,
                apps.filter_map(find_lost_directive).collect(),
            ))
        })
    }

    /// Reads a deployment's module from the local disk, on the calling thread, unless it is a blob.
    pub fn build_request(
        self,
        context: &Context<'_>,
        store: &GroupStore,
    ) -> Result<MetadataRequest, Error> {
        let change = match self {
            Self::Epoch(shard, time) => Change::RecordRecovery { shard, time },
            Self::Settlement(change) => change,
            Self::Completion(shard, recovered_at, lost_directives) => {
                Change::CompleteShardReport { shard, recovered_at, lost_directives }
            }
            Self::Deployment(app, deployment) => {
                let digest = deployment.module_hash;
                let module = if context.consensus.has_blob(digest) {
                    tailfold_protocol::blob::encode_reference(digest)
                } else if let ReadResult::Bytes(Some(module)) =
                    store.plan_read(Query::Blob { digest, range: None }).execute()?
                {
                    module
                } else {
                    return Err(Error::NotFound(format!("module {digest}")));
                };
                Change::RestoreDeployment { app, deployment: deployment.clone().into(), module }
            }
        };
        let change_id = xxh3_128_with_seed(&encode_value(&change), context.cluster_map.version);
        Ok(MetadataRequest::Change {
            change_id,
            actor: None,
            change: Box::new(change),
            expected: None,
        })
    }
}

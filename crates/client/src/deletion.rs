//! Deletes workloads and applications.

use tailfold_protocol::{
    Error,
    deletion::Deletion,
    metadata::Change,
    shard::{ShardRequest, ShardResponse, WorkloadInfo},
};

use crate::Client;

/// Returns the workload's deletion, or `None` if nothing prevents one.
fn check_workload(
    app_name: &str,
    key: &str,
    info: Option<&WorkloadInfo>,
) -> Result<Option<Deletion>, Error> {
    let info = info.ok_or_else(|| Error::NotFound(format!("workload {key:?}")))?;
    match (info.deletion, &info.pause) {
        (Some(deletion), _) => Ok(Some(deletion)),
        (None, Some(pause)) => Err(pause.build_error()),
        (None, None) => {
            check_faults(app_name, info.open_faults.iter().map(|range| range.fault_count).sum())?;
            Ok(None)
        }
    }
}

fn check_faults(app_name: &str, fault_count: u64) -> Result<(), Error> {
    if fault_count > 0 {
        return Err(Error::InvalidRequest(format!(
            "nothing was deleted, because {fault_count} faults are open; `tailfold rejections \
             {app_name}` lists them, and `tailfold redrive` redrives or dismisses them"
        )));
    }
    Ok(())
}

impl Client {
    /// Ends the workload `key` after its saved inputs. Later ones are saved and rejected. Refuses a
    /// workload that has no input, is paused or has open faults. A repetition has no effect.
    pub async fn delete_workload(
        &self,
        app_name: &str,
        key: &str,
        actor: Option<String>,
    ) -> Result<Deletion, Error> {
        let app = self.find_application(app_name).await?;
        let info = self.describe_workload(app, key).await?;
        if let Some(deletion) = check_workload(app_name, key, info.as_ref())? {
            return Ok(deletion);
        }
        let change = Change::RecordDeletion { app: app_name.into(), key: key.into() };
        let map_version = self.apply_change(change, actor).await?.version;
        let request = ShardRequest::DeleteWorkload { app, key: key.into(), map_version };
        let response = self.request_shard(self.locate_shard(app, key), request).await?;
        let info = expect_variant!(response, ShardResponse::Workload)?;
        check_workload(app_name, key, info.as_deref())?.ok_or_else(|| {
            Error::Unavailable("the workload was paused or had a fault at its deletion".into())
        })
    }

    /// Ends every present and future workload of the application, whose name then stays in use. Refuses
    /// one that has a paused workload or open faults. Returns once every shard rejects its new inputs.
    pub async fn delete_application(
        &self,
        app_name: &str,
        actor: Option<String>,
    ) -> Result<(), Error> {
        let map = self.fetch_cluster_map().await?;
        let app = map.find_application(app_name)?;
        if map.applications[app.0 as usize].deleted_at.is_none() {
            let status = self.describe_application(app).await?;
            if status.is_paused || status.paused_workload_count > 0 || map.restore_pause.is_some() {
                return Err(Error::InvalidRequest(format!(
                    "nothing was deleted, because workloads of {app_name} are paused; `tailfold \
                     status` has the remedy"
                )));
            }
            check_faults(app_name, status.open_fault_count)?;
        }
        self.apply_change(Change::DeleteApplication { app: app_name.into() }, actor).await?;
        let find_deletion = |response| {
            Ok(expect_variant!(response, ShardResponse::Application)?.deleted_at.map(drop))
        };
        let (shards, request) =
            (map.list_shards().collect(), ShardRequest::DescribeApplication { app });
        self.wait_for_shards("the deletion", shards, request, find_deletion).await
    }
}

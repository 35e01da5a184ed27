//! Keeps a release from reusing the id of a deployment that an override of the metadata group has lost.
//! From format version 4, that group itself waits until every shard has returned its deployments.

use tailfold_protocol::{
    Error, GroupId,
    cluster::ClusterMap,
    metadata::{Change, MetadataRequest, MetadataResponse},
    shard::{ShardRequest, ShardResponse},
    version::FormatVersion,
};

use crate::{Client, changes::get_latest_id};

impl Client {
    /// Sends `request`. Before format version 4, a release first waits for the deployments that the last
    /// recovery has lost, and the leader refuses it if another recovery has followed that check.
    pub(crate) async fn request_change(
        &self,
        known_map: &ClusterMap,
        mut request: MetadataRequest,
    ) -> Result<MetadataResponse, Error> {
        loop {
            let (app, expected) = match &mut request {
                MetadataRequest::Change { change, expected: Some(expected), .. }
                    if known_map.active_version < FormatVersion::V4
                        && let Change::Deploy { app, .. }
                        | Change::Promote { app, .. }
                        | Change::Rollback { app, .. } = &**change =>
                {
                    (app.clone(), expected)
                }
                _ => return self.request_metadata(request).await,
            };
            let map = self.fetch_cluster_map().await?;
            let recovered_at = map.recoveries.get(&GroupId::METADATA);
            expected.recovered_at = recovered_at.copied();
            if recovered_at.is_some() && map.active_version < FormatVersion::V4 {
                self.wait_for_lost_deployments(&map, &app).await?;
            }
            match self.request_metadata(request.clone()).await? {
                MetadataResponse::ClusterMap(current)
                    if current.recoveries.get(&GroupId::METADATA) != recovered_at => {}
                response => return Ok(response),
            }
        }
    }

    /// Waits until no shard has a deployment of `app_name` that the cluster map lacks.
    async fn wait_for_lost_deployments(
        &self,
        map: &ClusterMap,
        app_name: &str,
    ) -> Result<(), Error> {
        let Ok(app) = map.find_application(app_name) else { return Ok(()) };
        let known_id = get_latest_id(map, app_name);
        // A release that followed the recovery has passed this check. Any error leaves the check in place.
        let request = MetadataRequest::GetDeployment { app, deployment: known_id };
        if let Ok(MetadataResponse::Deployment { deployment, .. }) =
            self.request_metadata(request).await
            && map
                .recoveries
                .get(&GroupId::METADATA)
                .is_some_and(|time| deployment.created_at > *time)
        {
            return Ok(());
        }
        let check_deployments = |response| {
            let deployments = expect_variant!(response, ShardResponse::Deployments)?;
            let latest_id = known_id.max(get_latest_id(&self.get_cluster_map(), app_name));
            Ok(deployments.iter().all(|deployment| deployment.id <= latest_id).then_some(()))
        };
        let request = ShardRequest::ListDeployments { app, after: Some(known_id) };
        let result =
            self.wait_for_shards("", map.list_shards().collect(), request, check_deployments);
        result.await.map_err(|_| {
            Error::Unavailable(format!(
                "this attempt released nothing, because the metadata group was recovered, and not every \
                 shard has returned its deployments of {app_name:?}"
            ))
        })
    }
}

//! Adds, removes and lists legal holds.

use std::sync::Arc;

use tailfold_protocol::{
    Error,
    cluster::ClusterMap,
    metadata::{Change, MetadataRequest, MetadataResponse},
    shard::{ShardRequest, ShardResponse},
};

use crate::Client;

impl Client {
    /// Keeps the history of the workload `key`, or of every present and future one of the application,
    /// from the current start of the audit horizon on. Returns once every shard of those keeps it.
    pub async fn add_legal_hold(
        &self,
        app_name: &str,
        key: Option<&str>,
        reason: &str,
        actor: Option<String>,
    ) -> Result<(), Error> {
        let change = Change::AddLegalHold {
            app: app_name.into(),
            key: key.map(Into::into),
            reason: reason.into(),
        };
        self.change_legal_holds((app_name, key), change, actor).await
    }

    /// Removes a hold, after which the history before the horizon is lost unless another hold keeps
    /// it. If the workloads have had several holds, `reason` must be that of one of them.
    pub async fn remove_legal_hold(
        &self,
        app_name: &str,
        key: Option<&str>,
        reason: &str,
        actor: Option<String>,
    ) -> Result<(), Error> {
        let change = Change::RemoveLegalHold {
            app: app_name.into(),
            key: key.map(Into::into),
            reason: reason.into(),
        };
        self.change_legal_holds((app_name, key), change, actor).await
    }

    /// Returns a current map whose `legal_holds` has those whose workloads the token may audit.
    pub async fn fetch_legal_holds(&self) -> Result<Arc<ClusterMap>, Error> {
        let response = self.request_metadata(MetadataRequest::GetLegalHolds).await?;
        expect_variant!(response, MetadataResponse::ClusterMap)
    }

    /// Lets a restored cluster trim. Add the holds that the restore has lost before this call.
    pub async fn confirm_legal_holds(&self, actor: Option<String>) -> Result<(), Error> {
        self.apply_change(Change::ConfirmLegalHolds, actor).await.map(drop)
    }

    async fn change_legal_holds(
        &self,
        (app_name, key): (&str, Option<&str>),
        change: Change,
        actor: Option<String>,
    ) -> Result<(), Error> {
        let map = self.apply_change(change, actor).await?;
        let app = map.find_application(app_name)?;
        let find_change = |response| {
            let status = expect_variant!(response, ShardResponse::Application)?;
            Ok((status.holds_changed_at >= Some(map.legal_holds.changed_at)).then_some(()))
        };
        let (shards, request) =
            (map.select_shards(app, key), ShardRequest::DescribeApplication { app });
        self.wait_for_shards("the change of the legal hold", shards, request, find_change).await
    }
}

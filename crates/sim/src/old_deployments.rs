//! Deployments with the rules of format version 2, which upgraded clusters still run.

use std::{sync::mpsc, time::Duration};

use tailfold_client::core::Recipient;
use tailfold_protocol::{
    AppId, DeploymentId, GroupId, NodeId, Role,
    message::{Request, Response},
    metadata::{Change, MetadataRequest, MetadataResponse},
    version::FormatVersion,
};

use crate::{
    check::{Violation, ensure},
    simulation::{MAX_STALL, Simulation},
};

/// A client with a log node's identity. Only a deployment that a log node restores keeps its rules.
pub const DEPLOYMENT_RESTORER: NodeId = NodeId::new(Role::Log, 100);

impl Simulation {
    /// Follows the only deployment of `app` with a copy that has the rules of version 2.
    pub(crate) fn redeploy_with_version_2_rules(&mut self, app: AppId) -> Result<(), Violation> {
        let request = MetadataRequest::GetDeployment { app, deployment: DeploymentId(1) };
        let Response::Metadata(MetadataResponse::Deployment { mut deployment, module, .. }) =
            self.require_response(GroupId::METADATA, Request::Metadata(request))?
        else {
            panic!("expected a deployment of application id {app}");
        };
        (deployment.id, deployment.limits.sandbox_version) = (DeploymentId(2), FormatVersion::V2);
        let request =
            self.build_change_request(Change::RestoreDeployment { app, deployment, module });
        self.world.start_process(DEPLOYMENT_RESTORER)?;
        let (client, now) = self.world.access_client(DEPLOYMENT_RESTORER).expect("it has started");
        let (sender, receiver) = mpsc::channel();
        let callback = Box::new(move |result| drop(sender.send(result)));
        client.submit_request(
            now,
            Recipient::Leader(GroupId::METADATA),
            request,
            MAX_STALL,
            callback,
        );
        // The shards install the deployment meanwhile.
        self.run_for(Duration::from_secs(2))?;
        let result = receiver.try_recv();
        ensure!(matches!(result, Ok(Ok(_))), Liveness, "the deployment has failed: {result:?}");
        self.world.remove_host(DEPLOYMENT_RESTORER);
        Ok(())
    }
}

//! Lets the agents load a deployment's module before the shard installs it.
//!
//! Every input after the installation needs that module, so all of the application's workloads would
//! otherwise wait for its transfer and its compilation.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    time::Duration,
};

use tailfold_protocol::{
    AppId, ConnectionId, DeploymentId, MonotonicTime, agent::AgentMessage, deployment::Deployment,
    message::Message, version::FormatVersion,
};
use tailfold_service::Context;

use crate::Dispatcher;

/// Shorter than the default timeout of the client that waits for the installation.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(20);

pub(crate) struct Preparation {
    deployment: DeploymentId,
    deadline: MonotonicTime,
    /// The connections that have received the deployment, and whether each agent has loaded it.
    connections: BTreeMap<ConnectionId, bool>,
}

impl Dispatcher {
    /// Announces `deployment`, and returns whether every healthy agent has loaded it or the timeout has
    /// passed. Repeat the call in each poll. The shard must answer requests for the module meanwhile.
    pub fn prepare_deployment(
        &mut self,
        context: &mut Context<'_>,
        app: AppId,
        deployment: &Deployment,
    ) -> bool {
        let now = context.now.monotonic;
        self.preparations.retain(|other, item| *other != app || item.deployment == deployment.id);
        let preparation = self.preparations.entry(app).or_insert_with(|| Preparation {
            deployment: deployment.id,
            deadline: now + PREPARATION_TIMEOUT,
            connections: BTreeMap::new(),
        });
        let links = self.router.agent_table.links.iter().filter(|link| link.status.is_healthy());
        let mut is_loaded = true;
        for connection in links.filter_map(|link| link.channel.connection) {
            let network = &mut *context.network;
            match preparation.connections.entry(connection) {
                Entry::Occupied(entry) => is_loaded &= *entry.get(),
                Entry::Vacant(_) if !network.is_established(connection) => is_loaded = false,
                Entry::Vacant(_) if network.get_wire_version(connection) < FormatVersion::V5 => {}
                Entry::Vacant(entry) => {
                    let deployment = Box::new(Deployment { canary: None, ..deployment.clone() });
                    let message = AgentMessage::UpcomingDeployment { app, deployment };
                    network.send(connection, &Message::Agent { shard: context.group, message });
                    is_loaded = *entry.insert(false);
                }
            }
        }
        is_loaded || preparation.deadline <= now
    }

    pub(crate) fn record_loaded_module(
        &mut self,
        connection: Option<ConnectionId>,
        (app, deployment): (AppId, DeploymentId),
    ) {
        let preparation = self.preparations.get_mut(&app);
        if let Some(preparation) = preparation.filter(|item| item.deployment == deployment) {
            preparation.connections.extend(connection.map(|connection| (connection, true)));
        }
    }
}

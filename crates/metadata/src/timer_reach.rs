//! Finds the applications whose inputs and messages cannot affect any timer.

use std::collections::{BTreeMap, BTreeSet};

use tailfold_module::{format::HostFunction, list_guest_imports};
use tailfold_protocol::{AppId, DeploymentId};
use tailfold_storage::{GroupStore, Query, ReadResult, StorageError};

use crate::ReplicatedState;

/// An application that has never had a module with timers, and can send only to others of its kind.
#[derive(Clone, Copy, Debug)]
pub struct TimerFreeApplication {
    pub app: AppId,
    pub latest_deployment: DeploymentId,
    /// Whether one of its modules imports `send`.
    pub can_send: bool,
}

impl ReplicatedState {
    /// Reads the module of each deployment from `store`. Blocks.
    pub fn list_timer_free_applications(
        &self,
        store: &GroupStore,
    ) -> Result<Vec<TimerFreeApplication>, StorageError> {
        let Some(metadata) = &self.metadata else { return Ok(Vec::new()) };
        let mut candidates = BTreeMap::new();
        'applications: for (app, application) in
            (0..).map(AppId).zip(metadata.map.applications.iter())
        {
            let (latest_deployment, mut can_send) = (application.latest_deployment, false);
            let mut receivers = BTreeSet::new();
            let ids = (1..=latest_deployment.0).map(DeploymentId);
            for deployment in ids.filter_map(|id| metadata.applications.get_deployment(app, id)) {
                let query = Query::Blob { digest: deployment.module_hash, range: None };
                let imports = match store.plan_read(query).execute()? {
                    ReadResult::Bytes(Some(module)) => list_guest_imports(&module).ok(),
                    _ => None,
                };
                match imports.filter(|imports| !imports.contains(&HostFunction::SetTimer)) {
                    Some(imports) => can_send |= imports.contains(&HostFunction::Send),
                    None => continue 'applications,
                }
                receivers.extend(&deployment.send_to);
            }
            let candidate = TimerFreeApplication { app, latest_deployment, can_send };
            candidates.insert(&application.name, (candidate, receivers));
        }
        while let Some((&name, _)) = candidates.iter().find(|(_, (_, receivers))| {
            receivers.iter().any(|receiver| !candidates.contains_key(receiver))
        }) {
            candidates.remove(name);
        }
        Ok(candidates.into_values().map(|(candidate, _)| candidate).collect())
    }
}

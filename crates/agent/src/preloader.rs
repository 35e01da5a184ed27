//! Loads each application's latest module ahead of its use, so that a successor need not compile
//! during a takeover.
//!
//! A workload requests the module that it waits for at once. Preloads go one by one, so that request
//! never queues behind them, on the connection or for a core.
//!
//! A leader also announces an *upcoming* deployment, and installs it once its agents have loaded it. No input
//! waits for that module, so it is compiled at a low priority.

use std::collections::BTreeMap;

use tailfold_protocol::{AppId, DeploymentId, agent::Notice};

use crate::{
    fetcher::{Fetcher, Resource},
    host::Host,
    port::Port,
    scope::Catalog,
};

#[derive(Default)]
pub struct Preloader {
    /// Every shard uses the same order, so together they compile one module at a time.
    pending: BTreeMap<AppId, DeploymentId>,
    /// Announced by the current leader, and not yet loaded or installed.
    upcoming: BTreeMap<AppId, DeploymentId>,
}

impl Preloader {
    /// Replaces an earlier deployment of `app`.
    pub fn add_deployment(&mut self, app: AppId, deployment: DeploymentId) {
        self.pending.insert(app, deployment);
        self.upcoming.retain(|other, id| *other != app || *id > deployment);
    }

    pub fn add_upcoming_deployment(&mut self, app: AppId, deployment: DeploymentId) {
        self.upcoming.insert(app, deployment);
    }

    pub fn is_upcoming(&self, app: AppId, deployment: DeploymentId) -> bool {
        self.upcoming.get(&app) == Some(&deployment)
    }

    /// The next leader may be unable to supply their modules.
    pub fn remove_upcoming_deployments(&mut self, catalog: &mut Catalog) {
        for (app, deployment) in std::mem::take(&mut self.upcoming) {
            catalog.remove(&(app, deployment));
            self.pending.retain(|other, id| (*other, *id) != (app, deployment));
        }
    }

    /// Requests the modules of the upcoming deployments, and reports those that are loaded.
    #[inline]
    pub fn load_upcoming_modules(
        &mut self,
        (catalog, host): (&Catalog, &Host),
        fetcher: &mut Fetcher,
        port: &mut Port,
    ) {
        self.upcoming.retain(|&app, &mut deployment| {
            let (_, key) = &catalog[&(app, deployment)];
            let is_loaded = host.has_loaded_module(key);
            if is_loaded {
                port.push_notice(Notice::ModuleLoaded { app, deployment });
            } else if !host.has_module(key) {
                fetcher.request_resource(Resource::Module { app, deployment });
            }
            !is_loaded
        });
    }

    /// Requests the next module if the agent has a core for it.
    #[inline]
    pub fn request_next_module(&mut self, catalog: &Catalog, host: &Host, fetcher: &mut Fetcher) {
        while let Some((&app, &deployment)) = self.pending.first_key_value() {
            let (_, key) = &catalog[&(app, deployment)];
            if !host.has_module(key) {
                if host.can_preload_module() {
                    fetcher.request_resource(Resource::Module { app, deployment });
                }
                return;
            }
            self.pending.pop_first();
        }
    }
}

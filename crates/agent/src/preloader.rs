//! Loads each application's latest module ahead of its use, so that a successor need not compile
//! during a takeover.
//!
//! A workload requests the module that it waits for at once. Preloads go one by one, so that request
//! never queues behind them, on the connection or for a core.

use std::collections::BTreeMap;

use tailfold_protocol::{AppId, DeploymentId};

use crate::{
    fetcher::{Fetcher, Resource},
    host::Host,
    scope::Catalog,
};

#[derive(Default)]
pub struct Preloader {
    /// Every shard uses the same order, so together they compile one module at a time.
    pending: BTreeMap<AppId, DeploymentId>,
}

impl Preloader {
    /// Replaces an earlier deployment of `app`.
    pub fn add_deployment(&mut self, app: AppId, deployment: DeploymentId) {
        self.pending.insert(app, deployment);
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

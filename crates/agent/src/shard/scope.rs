//! The surroundings of a slot, and the shard's deployments.

use std::collections::BTreeMap;

use tailfold_protocol::{
    AppId, DeploymentId, Digest, MonotonicTime, deployment::Deployment, machine::Network,
};
use tailfold_runtime::Program;

use crate::{
    fetcher::{Fetcher, Resource},
    host::Host,
    port::Port,
    uploader::Uploader,
};

/// Each deployment with its digest, which identifies its compiled program.
pub type Catalog = BTreeMap<(AppId, DeploymentId), (Deployment, Digest)>;

/// The sums over a shard's slots.
#[derive(Default)]
pub struct Usage {
    pub input_bytes: usize,
    pub journal_bytes: usize,
}

pub struct Scope<'a> {
    pub now: MonotonicTime,
    pub host: &'a mut Host,
    pub network: &'a mut dyn Network,
    pub port: &'a mut Port,
    pub fetcher: &'a mut Fetcher,
    pub uploader: &'a mut Uploader,
    pub usage: &'a mut Usage,
    pub catalog: &'a mut Catalog,
}

impl Scope<'_> {
    /// Returns the compiled deployment, or requests its module and returns `None`.
    pub fn load_program(&mut self, app: AppId, deployment: DeploymentId) -> Option<Program> {
        let (_, key) = self.catalog.get(&(app, deployment))?;
        if !self.host.has_module(key) {
            self.fetcher.request_resource(Resource::Module { app, deployment });
        }
        self.host.request_program(key).cloned()
    }
}

//! The surroundings of a slot, and the shard's deployments.

use std::collections::BTreeMap;

use tailfold_protocol::{
    AppId, DeploymentId, Digest, MonotonicTime, deployment::Deployment, machine::Network,
};
use tailfold_runtime::Program;

use crate::{
    application_table::ApplicationTable,
    fetcher::{Fetcher, Resource},
    host::Host,
    load::ShardLoad,
    port::Port,
    uploader::Uploader,
};

/// Each deployment with its digest, which identifies its compiled program.
pub type Catalog = BTreeMap<(AppId, DeploymentId), (Deployment, Digest)>;

/// An application's workloads stop folding while their uncommitted results in a shard are larger.
const MAX_RESULT_SHARE_BYTES: usize = 2 << 20;

/// The sums over an application's slots in a shard.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub input_bytes: usize,
    pub result_bytes: usize,
}

impl Usage {
    /// Workloads with cheap inputs have four times the limit, so that they do not wait for large outputs.
    #[inline]
    pub fn has_result_space(&self, has_cheap_inputs: bool) -> bool {
        self.result_bytes < MAX_RESULT_SHARE_BYTES * if has_cheap_inputs { 4 } else { 1 }
    }
}

pub struct Scope<'a> {
    pub now: MonotonicTime,
    pub host: &'a mut Host,
    pub network: &'a mut dyn Network,
    pub port: &'a mut Port,
    pub fetcher: &'a mut Fetcher,
    pub uploader: &'a mut Uploader,
    pub usage: &'a mut ApplicationTable<Usage>,
    pub shard_load: &'a mut ShardLoad,
    pub catalog: &'a mut Catalog,
    pub tables: &'a mut crate::tables::ShardTables,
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

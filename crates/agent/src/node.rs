//! Runs an agent as a process.

use std::hash::{BuildHasher, RandomState};

use tailfold_runtime::{Runtime, RuntimeConfig, RuntimeError};
use tailfold_transport::{Endpoint, JobPools, NodeConfig, TransportError, stop_on_signal};

use crate::Agent;

/// Why an agent stops or cannot start.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Runtime(#[from] RuntimeError),
}

/// Serves shard leaders until SIGINT or SIGTERM, then hands over the workloads and returns.
pub fn run_node(config: NodeConfig) -> Result<(), NodeError> {
    let agent_config = config.get_tuning("agent")?;
    let runtime = Runtime::new(RuntimeConfig::default())?;
    let event_loop = Endpoint::open(&config)?.listen(&config.listen_address, 1)?.remove(0);
    stop_on_signal(vec![event_loop.get_handle()])?;
    let executor = JobPools::new().create_executor(event_loop.get_waker());
    let seed = RandomState::new().hash_one(config.id);
    Ok(event_loop.run(&mut Agent::new(agent_config, runtime, executor, seed))?)
}

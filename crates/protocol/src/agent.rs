//! Messages between a shard's leader and its agents.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AgentMessage {}

/// A shard's replicated choice of agents. It affects availability, never output content.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {}

//! The active format version, and the nodes that keep a later one from being activated.

use std::collections::BTreeSet;

use serde::Serialize;
use tailfold_client::ClusterStatus;
use tailfold_protocol::{GroupId, NodeId, Role, version::FormatVersion};
use utoipa::ToSchema;

use super::{Problem, format_list};

/// The progress of an upgrade.
#[derive(Debug, Serialize, ToSchema)]
pub struct VersionReport {
    /// The version in which the cluster stores data, and whose features it offers.
    pub active: u8,
    /// The latest version that the reporter supports.
    pub latest: u8,
    /// The nodes that `latest` waits for, because they run an older release or do not answer. While
    /// no log node supports it, only the log nodes are listed.
    #[schema(value_type = Vec<String>)]
    pub pending_nodes: Vec<NodeId>,
    /// The nodes that are refused because their release lacks the active version.
    #[schema(value_type = Vec<String>)]
    pub refused_nodes: Vec<NodeId>,
}

impl VersionReport {
    pub(super) fn new(status: &ClusterStatus) -> Self {
        let map = &status.cluster_map;
        let answers = || {
            status
                .log_nodes
                .iter()
                .filter_map(|(node, answer)| Some((*node, answer.as_ref().ok()?)))
        };
        let lanes = answers().flat_map(|(_, answer)| &answer.lanes);
        let refused_nodes: BTreeSet<_> =
            lanes.flat_map(|lane| &lane.versions.refused_nodes).copied().collect();
        // The metadata group's leader decides, so its view takes precedence.
        let leader = status
            .list_leaders()
            .find(|(_, replica)| replica.group == GroupId::METADATA)
            .map(|(node, _)| node);
        let view = answers()
            .filter_map(|(node, answer)| Some((node, &answer.lanes.last()?.versions)))
            .filter(|(_, versions)| versions.supported_version > map.active_version)
            .max_by_key(|(node, _)| Some(*node) == leader);
        let pending_nodes = match view {
            Some((_, versions)) => versions.pending_nodes.clone(),
            None if map.active_version == FormatVersion::LATEST => Vec::new(),
            None => map.list_nodes(Role::Log).map(|(node, _)| node).collect(),
        };
        Self {
            active: map.active_version.into(),
            latest: FormatVersion::LATEST.into(),
            pending_nodes,
            refused_nodes: refused_nodes.into_iter().collect(),
        }
    }

    /// A pending activation is no problem, because `status --check` paces a rolling upgrade.
    pub(super) fn diagnose_refusals(&self) -> Option<Problem> {
        (!self.refused_nodes.is_empty()).then(|| Problem {
            cause: format!(
                "Format version {} is active, and the release on {} lacks it.",
                self.active,
                format_list(&self.refused_nodes)
            ),
            action: "Upgrade each of these nodes. The log nodes refuse it until then.".into(),
        })
    }
}

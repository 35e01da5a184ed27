//! Describes the applications, tokens and nodes that are being throttled.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tailfold_protocol::{
    NodeId,
    cluster::ClusterMap,
    throttle::{Throttle, ThrottledResource},
};

use super::format_list;

/// Work that nodes have delayed or refused in the last 5 seconds, in order to protect other work.
#[derive(Debug, Serialize, utoipa::ToSchema)]
pub struct ThrottleReport {
    /// `appends`, `steps`, `snapshots`, `history`, `subscriptions`, `workloads`, `compute` or `memory`.
    #[schema(value_type = String)]
    pub resource: ThrottledResource,
    /// Null if the nodes throttle every application.
    pub app: Option<String>,
    /// The token's name, if the nodes know it.
    pub token: Option<String>,
    #[schema(value_type = Vec<String>)]
    pub nodes: Vec<NodeId>,
    pub description: String,
}

/// Combines the throttles that differ only in their node.
pub(super) fn describe_throttles<'a>(
    map: &ClusterMap,
    throttles: impl Iterator<Item = &'a Throttle>,
) -> Vec<ThrottleReport> {
    let mut nodes_by_subject = BTreeMap::<_, BTreeSet<NodeId>>::new();
    for Throttle { resource, app, token, node } in throttles {
        let app = app.and_then(|app| map.applications.get(app.0 as usize));
        let subject = (app.map(|app| app.name.clone()), token.clone(), *resource);
        nodes_by_subject.entry(subject).or_default().insert(*node);
    }
    let reports = nodes_by_subject.into_iter().map(|((app, token, resource), nodes)| {
        let nodes = Vec::from_iter(nodes);
        let subject = match (&app, &token) {
            (Some(app), Some(token)) => format!("Token {token} of application {app}"),
            (Some(app), None) => format!("Application {app}"),
            (None, Some(token)) => format!("Token {token}"),
            (None, None) => "Every application".to_owned(),
        };
        let (node_names, effect) = (format_list(&nodes), describe_effect(resource));
        let description = format!("{subject} is throttled on {node_names}: {effect}.");
        ThrottleReport { resource, app, token, nodes, description }
    });
    reports.collect()
}

fn describe_effect(resource: ThrottledResource) -> &'static str {
    match resource {
        ThrottledResource::Appends => "its appends wait",
        ThrottledResource::Steps => "its outputs wait for their commit",
        ThrottledResource::Snapshots => "its snapshots wait",
        ThrottledResource::History => "its reads of stored records wait",
        ThrottledResource::Subscriptions => "its subscribers do not read, or exceed its share",
        ThrottledResource::Workloads => "inputs for new keys are refused",
        ThrottledResource::Compute => "its guest calls wait for CPU time",
        ThrottledResource::Uploads => "its request bodies exceed its share of the buffers",
        ThrottledResource::Replays => "its audit requests wait",
        ThrottledResource::Requests => "it has too many open requests",
        ThrottledResource::Memory => "the memory budget is used up",
    }
}

//! Names the nodes that answer, but far more slowly than their peers.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tailfold_client::ClusterStatus;
use tailfold_protocol::{
    NodeId,
    delay::{Degradation, DegradationKind, is_much_slower},
};

use super::{GatewayReport, Problem, gateways::MIN_SLOW_RESPONSE_TIME};

/// One observer can be at the other end of a single bad link.
const MIN_LOG_OBSERVER_COUNT: usize = 2;

/// Returns one finding for each degraded node.
pub(super) fn find_degradations(
    status: &ClusterStatus,
    gateways: &[GatewayReport],
) -> BTreeMap<NodeId, Degradation> {
    let mut observers = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
    let mut findings = Vec::new();
    for (observer, answer) in &status.log_nodes {
        let lanes = answer.iter().flat_map(|answer| &answer.lanes);
        for finding in lanes.flat_map(|lane| &lane.degradations) {
            let observers = observers.entry(finding.node).or_default();
            observers.insert(*observer);
            if finding.kind == DegradationKind::Writes || observers.len() >= MIN_LOG_OBSERVER_COUNT
            {
                findings.push(*finding);
            }
        }
    }
    findings.extend(status.shards.iter().flatten().flat_map(|shard| &shard.degradations));
    findings.extend(list_slow_gateways(gateways));
    findings.into_iter().map(|finding| (finding.node, finding)).collect()
}

fn list_slow_gateways(gateways: &[GatewayReport]) -> Vec<Degradation> {
    let mut times: Vec<_> =
        gateways.iter().filter_map(|gateway| Some((gateway.response_time?, gateway.id))).collect();
    times.sort_unstable();
    let Some(&(reference, _)) = times.get(times.len().saturating_sub(1) / 2) else {
        return Vec::new();
    };
    (times.into_iter())
        .filter(|(delay, _)| *delay > MIN_SLOW_RESPONSE_TIME && is_much_slower(*delay, reference))
        .map(|(delay, node)| Degradation {
            node,
            kind: DegradationKind::Responses,
            delay,
            reference,
        })
        .collect()
}

pub(super) fn diagnose_degradation(finding: &Degradation) -> Problem {
    let (subject, action) = match finding.kind {
        DegradationKind::RoundTrips => (
            "round trips to it",
            "Check its network for delay, loss or saturation, and its CPU load. Faster replicas lead \
             its shards until it recovers.",
        ),
        DegradationKind::Retransmissions => (
            "packets are lost, and their retransmissions",
            "Check its network interface and links. Other replicas lead its shards until it recovers.",
        ),
        DegradationKind::Writes => (
            "its disk writes",
            "Check its disk. Faster replicas lead its shards until it recovers.",
        ),
        DegradationKind::Answers => (
            "its answers",
            "Check its CPU load and its network. Other agents run its workloads until it recovers.",
        ),
        DegradationKind::Responses => (
            "its responses",
            "Check its CPU load and its network. `tailfold node drain` takes it out of a load balancer.",
        ),
    };
    let [delay_ms, reference_ms] =
        [finding.delay, finding.reference].map(|time: Duration| time.as_secs_f64() * 1e3);
    let cause = format!(
        "{} is degraded: {subject} take {delay_ms:.0} ms, against {reference_ms:.1} ms for its peers.",
        finding.node
    );
    Problem { cause, action: action.into() }
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::Role;

    use super::*;
    use crate::NodeState;

    fn list_slow_indexes(times_ms: &[u64]) -> Vec<u32> {
        let describe_gateway = |(index, time_ms): (u32, &u64)| GatewayReport {
            is_ready: None,
            id: NodeId::new(Role::Gateway, index),
            state: NodeState::Up,
            zone: String::new(),
            address: String::new(),
            error: None,
            response_time: Some(Duration::from_millis(*time_ms)),
        };
        let gateways: Vec<_> = (0..).zip(times_ms).map(describe_gateway).collect();
        list_slow_gateways(&gateways).iter().map(|finding| finding.node.index).collect()
    }

    #[test]
    fn names_a_slow_gateway_unless_the_reporter_is_far_from_all() {
        assert_eq!(list_slow_indexes(&[240, 1]), [0]);
        assert!(list_slow_indexes(&[240, 200]).is_empty());
        assert!(list_slow_indexes(&[1, 240, 200]).is_empty());
    }
}

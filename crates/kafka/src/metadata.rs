//! Describes gateways as brokers and applications as topics.

use std::collections::BTreeSet;

use kafka_protocol::{
    ResponseError,
    messages::{
        BrokerId, MetadataRequest, MetadataResponse, TopicName,
        metadata_response::{
            MetadataResponseBroker, MetadataResponsePartition, MetadataResponseTopic,
        },
    },
};
use tailfold_protocol::{NodeId, Role, version::FormatVersion};

use crate::{OUTPUT_TOPIC_SUFFIX, access::Caller, error::Refusal};

/// The id under which a kafkajs producer sees its leader, whichever gateway that is. It serializes the
/// sends for each id, and those that overlap at two ids can retry a saved batch as a new one.
/// It must be the lowest id; journal/ambiguous-requests.md explains why.
const KAFKAJS_LEADER_ID: BrokerId = BrokerId(0);

/// kafkajs does not name itself. The Kafka release that introduced version 1 of `SaslAuthenticate` had
/// version 7 of `Metadata`, and the admin client of kafkajs disables the creation of topics.
fn is_kafkajs_producer(caller: &Caller, version: i16, request: &MetadataRequest) -> bool {
    let mut names = request.topics.iter().flatten().filter_map(|topic| topic.name.as_ref());
    (caller.authentication_version, version) == (Some(1), 6)
        && request.allow_auto_topic_creation
        && names.any(|name| !name.ends_with(OUTPUT_TOPIC_SUFFIX))
}

/// Returns `None` if the gateway is not in the cluster map.
pub(crate) fn describe_gateway(caller: &Caller, node: NodeId) -> Option<MetadataResponseBroker> {
    let map = caller.get_map();
    let info = map.nodes.get(&node)?;
    let address = caller.broker.client.get_address_override(node).unwrap_or(&info.address);
    let (host, port) = address.rsplit_once(':')?;
    let broker = MetadataResponseBroker::default()
        .with_node_id(BrokerId(node.index as i32))
        .with_host(host.trim_matches(['[', ']']).to_owned().into())
        .with_port(port.parse().ok()?)
        .with_rack(Some(info.zone.clone().into()));
    Some(broker)
}

pub(crate) async fn describe_cluster(
    caller: &Caller,
    version: i16,
    request: MetadataRequest,
) -> MetadataResponse {
    // A gateway of release 0.4 would acknowledge the empty request that can follow a return to its own id.
    let has_constant_leader = caller.get_map().active_version >= FormatVersion::V5
        && is_kafkajs_producer(caller, version, &request);
    let names: BTreeSet<_> = match request.topics.filter(|topics| version > 0 || !topics.is_empty())
    {
        Some(topics) => topics.into_iter().filter_map(|topic| topic.name).collect(),
        None => list_topics(caller),
    };
    let has_unknown_topic = || {
        let mut refusals = names.iter().filter_map(|name| caller.count_partitions(name).err());
        refusals.any(|refusal| refusal.code == ResponseError::UnknownTopicOrPartition)
    };
    let is_map_stale = has_unknown_topic() && (caller.broker.refresh_map)().await.is_err();
    let (broker, map) = (&caller.broker, caller.get_map());
    let substitute = broker.select_substitute();
    let leader_node = substitute.unwrap_or(broker.node);
    let leader =
        if has_constant_leader { KAFKAJS_LEADER_ID } else { BrokerId(leader_node.index as i32) };
    // An isolated gateway cannot know which gateways will serve, so it lists all of them. It omits
    // itself if the client must ask another one whether a topic exists.
    let is_listed = |node| match substitute {
        _ if has_constant_leader => node == leader_node,
        Some(_) => node != broker.node || !has_unknown_topic(),
        None => !broker.presence.get_view().is_absent(node),
    };
    let mut brokers: Vec<_> = (map.list_nodes(Role::Gateway))
        .filter(|(node, _)| is_listed(*node))
        .filter_map(|(node, _)| describe_gateway(caller, node))
        .collect();
    // The gateway keeps its own id too, or kafkajs would close the connection that it goes on to use.
    // That connection takes the last of its ids.
    if has_constant_leader && let Some(own) = brokers.first().filter(|own| own.node_id != leader) {
        brokers.push(own.clone().with_node_id(leader));
    }
    let topics =
        names.iter().map(|name| describe_topic(caller, name.clone(), leader, is_map_stale));
    MetadataResponse::default()
        .with_brokers(brokers)
        .with_cluster_id(Some(caller.broker.cluster_id.clone().into()))
        .with_controller_id(leader)
        .with_topics(topics.collect())
}

fn list_topics(caller: &Caller) -> BTreeSet<TopicName> {
    (caller.get_map().applications.iter())
        .flat_map(|app| ["", OUTPUT_TOPIC_SUFFIX].map(|suffix| format!("{}{suffix}", app.name)))
        .filter(|name| caller.count_partitions(name).is_ok())
        .map(|name| TopicName(name.into()))
        .collect()
}

fn describe_topic(
    caller: &Caller,
    name: TopicName,
    leader: BrokerId,
    is_map_stale: bool,
) -> MetadataResponseTopic {
    let describe_partition = |index| {
        MetadataResponsePartition::default()
            .with_partition_index(index as i32)
            .with_leader_id(leader)
            .with_replica_nodes(vec![leader])
            .with_isr_nodes(vec![leader])
    };
    let topic = MetadataResponseTopic::default();
    match caller.count_partitions(&name) {
        Ok(count) => topic.with_partitions((0..count).map(describe_partition).collect()),
        // A stale map lacks the applications that were deployed since.
        Err(Refusal { code: ResponseError::UnknownTopicOrPartition, .. }) if is_map_stale => {
            topic.with_error_code(ResponseError::LeaderNotAvailable.code())
        }
        Err(refusal) => topic.with_error_code(refusal.report_code()),
    }
    .with_name(Some(name))
}

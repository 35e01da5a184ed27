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
use tailfold_protocol::{NodeId, Role};

use crate::{OUTPUT_TOPIC_SUFFIX, access::Caller, error::Refusal};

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
    let leader = BrokerId(substitute.unwrap_or(broker.node).index as i32);
    // An isolated gateway cannot know which gateways will serve, so it lists all of them. It omits
    // itself if the client must ask another one whether a topic exists.
    let is_listed = |node| match substitute {
        Some(_) => node != broker.node || !has_unknown_topic(),
        None => !broker.presence.get_view().is_absent(node),
    };
    let brokers = (map.list_nodes(Role::Gateway))
        .filter(|(node, _)| is_listed(*node))
        .filter_map(|(node, _)| describe_gateway(caller, node));
    let topics =
        names.iter().map(|name| describe_topic(caller, name.clone(), leader, is_map_stale));
    MetadataResponse::default()
        .with_brokers(brokers.collect())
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

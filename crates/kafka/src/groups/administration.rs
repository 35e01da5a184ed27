//! The requests with which tools list, describe and delete groups.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use kafka_protocol::{
    ResponseError,
    messages::{
        DeleteGroupsRequest, DeleteGroupsResponse, DescribeGroupsRequest, DescribeGroupsResponse,
        GroupId, ListGroupsResponse, OffsetDeleteRequest, OffsetDeleteResponse,
        delete_groups_response::DeletableGroupResult,
        list_groups_response::ListedGroup,
        offset_delete_response::{OffsetDeleteResponsePartition, OffsetDeleteResponseTopic},
    },
};
use tailfold_protocol::{
    Role,
    kafka::{GroupSummary, KafkaQuery, KafkaResponse},
};

use super::{
    api::{GroupApi, covers_applications, report_result},
    membership::PROTOCOL_TYPE,
};
use crate::{
    broker::{Broker, describe_wrong_response},
    error::Refusal,
};

impl GroupApi<'_> {
    /// Tools ask every broker and concatenate the results, so the gateways divide the shards among
    /// them. A division by coordinator would omit a group that moves between two requests.
    /// Every gateway includes the shards of a gateway that the tool may not know.
    pub async fn list_groups(self) -> ListGroupsResponse {
        let (caller, map) = (self.caller, self.caller.get_map());
        let gateways = Vec::from_iter(map.list_nodes(Role::Gateway).map(|(node, _)| node));
        let Broker { node, presence, .. } = &*caller.broker;
        let is_included =
            |gateway| gateway == *node || presence.get_view().may_be_unlisted(gateway);
        let shards = map.list_shards().filter(|shard| {
            !gateways.contains(node) || is_included(gateways[shard.0 as usize % gateways.len()])
        });
        let summaries = shards.map(|shard| async move {
            let query = KafkaQuery::ListGroups { key_prefix: caller.grant.key_prefix.clone() };
            match caller.broker.send_query(shard, query).await? {
                KafkaResponse::Groups(groups) => Ok(groups),
                other => Err(describe_wrong_response(other)),
            }
        });
        let list = async {
            self.authorize_consumer()?;
            try_join_all(summaries)
                .await
                .map_err(Refusal::map_transient(ResponseError::CoordinatorNotAvailable))
        };
        let result = list.await;
        let is_listed = |group: &GroupSummary| {
            group.apps.iter().all(|app| caller.can_read_outputs(*app))
                && covers_applications(&caller.grant, &group.member_apps)
        };
        let error_code = report_result(&result);
        let groups = result.into_iter().flatten().flatten().filter(is_listed).map(|group| {
            ListedGroup::default()
                .with_group_id(GroupId(group.name.into()))
                .with_protocol_type(PROTOCOL_TYPE.into())
        });
        ListGroupsResponse::default().with_error_code(error_code).with_groups(groups.collect())
    }

    pub async fn describe_groups(self, request: DescribeGroupsRequest) -> DescribeGroupsResponse {
        let mut response = DescribeGroupsResponse::default();
        for name in BTreeSet::from_iter(request.groups) {
            let result =
                self.run_operation(&name, |group, _| Ok(group.membership.describe_group())).await;
            let error_code = report_result(&result);
            response
                .groups
                .push(result.unwrap_or_default().with_group_id(name).with_error_code(error_code));
        }
        response
    }

    pub async fn delete_groups(self, request: DeleteGroupsRequest) -> DeleteGroupsResponse {
        let mut response = DeleteGroupsResponse::default();
        let confirmed_at = Some(self.confirm_client().await);
        for name in request.groups_names {
            let deletion = self.run_change(&name, confirmed_at, |group, _, stamps| {
                group.fence.lock().admit_deletion(stamps)?;
                if !group.membership.is_empty() {
                    return Err(ResponseError::NonEmptyGroup);
                }
                group.list_applications().next().ok_or(ResponseError::GroupIdNotFound)?;
                group.retain_offsets(|_| false);
                Ok(())
            });
            let error_code = report_result(&deletion.await);
            response.results.push(
                DeletableGroupResult::default().with_group_id(name).with_error_code(error_code),
            );
        }
        response
    }

    /// Deletes the offsets of the topics to which no member subscribes.
    pub async fn delete_offsets(self, request: OffsetDeleteRequest) -> OffsetDeleteResponse {
        let topics = Vec::from_iter(request.topics.into_iter().map(|topic| {
            let partitions = topic.partitions.iter().map(|partition| {
                let index = partition.partition_index;
                (index, self.caller.resolve_output(&topic.name, index))
            });
            (Vec::from_iter(partitions), topic.name)
        }));
        let confirmed_at = Some(self.confirm_client().await);
        let deletion = self.run_change(&request.group_id, confirmed_at, move |group, _, stamps| {
            group.fence.lock().admit_deletion(stamps)?;
            if group.membership.is_empty() && group.list_applications().next().is_none() {
                return Err(ResponseError::GroupIdNotFound);
            }
            let (mut deleted, mut results) = (BTreeSet::new(), Vec::new());
            for (partitions, name) in topics {
                let is_subscribed = group.membership.may_subscribe_to(&name);
                let partitions = partitions.into_iter().map(|(index, partition)| {
                    let result = partition.and_then(|partition| match is_subscribed {
                        true => Err(Refusal::new(ResponseError::GroupSubscribedToTopic, &*name)),
                        false => Ok(deleted.insert(partition)),
                    });
                    OffsetDeleteResponsePartition::default()
                        .with_partition_index(index)
                        .with_error_code(report_result(&result))
                });
                let topic = OffsetDeleteResponseTopic::default();
                results.push(topic.with_partitions(partitions.collect()).with_name(name));
            }
            group.retain_offsets(|partition| !deleted.contains(partition));
            Ok(results)
        });
        let result = deletion.await;
        OffsetDeleteResponse::default()
            .with_error_code(report_result(&result))
            .with_topics(result.unwrap_or_default())
    }
}

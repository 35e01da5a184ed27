//! An operator's overrides of the rules of replication.

use std::{cmp::Reverse, collections::BTreeMap};

use tailfold_protocol::{
    Error, GroupId, NodeId, Role, message::Request, metadata::Change, replication::ReplicaStatus,
};

use crate::{Client, core::Recipient};

/// The replicas of the log nodes that answered, by group.
struct ReachableReplicas(BTreeMap<GroupId, Vec<(NodeId, ReplicaStatus)>>);

impl ReachableReplicas {
    /// Returns the nodes that have the most entries of the latest history of `group`. Returns none if
    /// a node before release 0.4 has a replica: its applied index says nothing about the end of its log.
    fn list_current_nodes(&self, group: GroupId) -> Vec<NodeId> {
        let replicas = || self.list_latest_history(group);
        if replicas().any(|(_, replica)| replica.last_position.is_none()) {
            return Vec::new();
        }
        let max_position = replicas().filter_map(|(_, replica)| replica.last_position).max();
        let current = replicas().filter(|(_, replica)| replica.last_position == max_position);
        current.map(|(node, _)| *node).collect()
    }

    /// Omits the replicas that an earlier override has abandoned. A node before release 0.4 reports
    /// neither its `last_position` nor its `override_count`.
    fn list_latest_history(
        &self,
        group: GroupId,
    ) -> impl Iterator<Item = &(NodeId, ReplicaStatus)> {
        let replicas = self.0.get(&group).into_iter().flatten();
        let max_count = replicas.clone().map(|(_, replica)| replica.override_count).max();
        replicas.filter(move |(_, replica)| {
            Some(replica.override_count) == max_count || replica.last_position.is_none()
        })
    }

    /// Returns for each node the number of groups in which no other has more entries.
    fn count_current_groups(&self) -> BTreeMap<NodeId, usize> {
        let mut counts = BTreeMap::new();
        for node in self.0.keys().flat_map(|group| self.list_current_nodes(*group)) {
            *counts.entry(node).or_default() += 1;
        }
        counts
    }

    /// Fails unless `node` is the one replica from which `group` should continue. Of equal replicas,
    /// every caller selects the same one, so concurrent overrides cannot give the group two leaders.
    fn check_sole_voter(
        &self,
        node: NodeId,
        group: GroupId,
        current_counts: &BTreeMap<NodeId, usize>,
    ) -> Result<(), Error> {
        // A sole voter decides itself whether it serves this client.
        let leader = (self.list_latest_history(group))
            .filter(|(other, replica)| *other != node || replica.voters != [node])
            .find_map(|(_, replica)| replica.leader);
        let current_nodes = self.list_current_nodes(group).into_iter();
        let selected = current_nodes.max_by_key(|node| (current_counts.get(node), Reverse(*node)));
        match (leader, selected) {
            (Some(leader), _) => Err(Error::InvalidRequest(format!(
                "{leader} leads the group, so its majority is not lost"
            ))),
            (_, Some(other)) if other != node => Err(Error::InvalidRequest(format!(
                "{other} is running and has at least the entries of {node}; make that node the only \
                 voter instead"
            ))),
            _ => Ok(()),
        }
    }
}

impl Client {
    /// Makes the unconfirmed replica of `group` on `node` trust its disk. This can lose acknowledged
    /// inputs. Fails if the replica knows that it has lost data.
    pub async fn force_confirm(&self, node: NodeId, group: GroupId) -> Result<(), Error> {
        self.send_request(Recipient::Replica(group, node), Request::ForceConfirm).await.map(drop)
    }

    /// Makes the replica of `group` on `node` the only voter, after the loss of the group's majority.
    /// This can lose acknowledged inputs. Fails if a reachable node has a leader or is a better choice.
    pub async fn force_sole_voter(&self, node: NodeId, group: GroupId) -> Result<(), Error> {
        self.force_sole_voter_in(node, &[group]).await.remove(0)
    }

    /// Returns the result of [`Self::force_sole_voter`] for each of `groups`.
    pub async fn force_sole_voter_in(
        &self,
        node: NodeId,
        groups: &[GroupId],
    ) -> Vec<Result<(), Error>> {
        let replicas = self.fetch_reachable_replicas().await;
        let (current_counts, mut results) = (replicas.count_current_groups(), Vec::new());
        for &group in groups {
            results.push(match replicas.check_sole_voter(node, group, &current_counts) {
                Ok(()) => {
                    let recipient = Recipient::Replica(group, node);
                    self.send_request(recipient, Request::ForceSoleVoter).await.map(drop)
                }
                refusal => refusal,
            });
        }
        results
    }

    /// Repeats each revocation that this client had received, and that a recovery of the metadata group
    /// lost because the client was frozen or cut off. Never returns.
    pub async fn revoke_revived_tokens(&self) {
        loop {
            let change = Change::RevokeToken {
                name: self.get_driver(GroupId(0)).map_cache.take_revived_token().await,
            };
            while let Err(error) = self.apply_change(change.clone(), None).await {
                tracing::warn!(%error, ?change, "cannot repeat a lost revocation");
                if !matches!(error, Error::Unavailable(_) | Error::OutcomeUnknown(_)) {
                    break;
                }
            }
        }
    }

    async fn fetch_reachable_replicas(&self) -> ReachableReplicas {
        let (client, map) = (self.with_status_timeout(), self.get_cluster_map());
        let responses: Vec<_> = map
            .list_nodes(Role::Log)
            .map(|(node, _)| (node, client.fetch_log_node_status(node)))
            .collect();
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (node, response) in responses {
            let lanes = response.await.into_iter().flat_map(|status| status.lanes);
            for replica in lanes.flat_map(|lane| lane.replicas) {
                groups.entry(replica.group).or_default().push((node, replica));
            }
        }
        ReachableReplicas(groups)
    }
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::{LogIndex, Term, replication::LogPosition};

    use super::*;

    /// Node N has applied less than node N - 1, and its log ends at `last_indexes[N]`.
    fn check_last_node(last_indexes: [Option<u64>; 2], override_count: u32) -> Result<(), Error> {
        let (group, term) = (GroupId(0), Term(2));
        let replicas = (0..).zip(last_indexes).map(|(node_index, last_index)| {
            let replica = ReplicaStatus {
                group,
                term,
                leader: None,
                voters: Vec::new(),
                applied_index: LogIndex(5 - u64::from(node_index)),
                unconfirmed_reason: None,
                corruption: None,
                decode_failure: None,
                rejoining_voters: Vec::new(),
                stalled_voters: Vec::new(),
                conflict_index: None,
                remote_file_count: 0,
                last_position: last_index.map(|index| LogPosition { term, index: LogIndex(index) }),
                override_count: last_index.map_or(0, |_| override_count),
                has_lost_data: false,
                is_catching_up: false,
                source_error: None,
            };
            (NodeId::new(Role::Log, node_index), replica)
        });
        let replicas = ReachableReplicas([(group, replicas.collect())].into());
        replicas.check_sole_voter(
            NodeId::new(Role::Log, 1),
            group,
            &replicas.count_current_groups(),
        )
    }

    #[test]
    fn names_another_survivor_only_if_every_log_end_is_known() {
        assert!(check_last_node([Some(8), Some(7)], 0).is_err());
        for last_indexes in [[Some(7), Some(8)], [None, None], [Some(7), None], [None, Some(8)]] {
            for override_count in [0, 1] {
                assert_eq!(
                    check_last_node(last_indexes, override_count),
                    Ok(()),
                    "{last_indexes:?}"
                );
            }
        }
    }
}

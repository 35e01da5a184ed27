# Removed log nodes replaced the cluster map

**Found by** a model's independent test of the operator's tools, on release 0.3.0.

**How it showed.** Two of three log nodes froze, and were overridden, replaced and removed. When they resumed, the
metadata group adopted their maps nine times a second, and up to 12 of 600 revoked tokens were valid again.

**Cause.** Only requests checked `removed_nodes`. Maps were ordered by their version, which is a time, so each of the two
metadata groups took the other's map for changes that it had lost. The same happened without the removal.

**Fix.**

- A removed node gets no map and no checkpoint, and its maps, reports and steps are ignored.
- From format version 4, a map counts the metadata group's overrides, and `ClusterMap::get_rank` orders maps by that count
  first, in log nodes and in clients. A metadata group that sees a higher count than its own accepts no change.
- A replica answers the heartbeat of a leader outside its overridden membership with that membership. The abandoned
  leader deletes its replica, and its follower then has no majority.

**Rejected.** Closing every connection of a removed node: the API can remove a node that still votes, which would cost
that group its majority, and an abandoned leader would never learn that it must stop. A removed node is therefore heard
only in a group in which it still votes.

**A rebooted survivor.** A model's independent test of this change started the lost majority before a rebooted survivor.
The shards stalled, or the survivor deleted its own replicas; [the fix for old sole voters](old-sole-voter.md) caused
both. An abandoned leader now also refuses to add a replica with a later override, whose log it would contradict. One of
release 0.3 still adds it, and `status` reports the fork.

**What remained.** A lost majority that kept its disks [deleted its later inputs](overridden-majority.md).

**Cost.** If all disks are put back to a time before an override while a gateway keeps running, the metadata group accepts
no change. The gateways must be stopped for that.

**Tests.** `removed_nodes_do_not_replace_the_cluster_map` and `an_abandoned_majority_rejoins_without_its_map` in
`crates/cli/tests/cluster/abandoned_histories.rs`.

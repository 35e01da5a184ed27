# A static group member never received a new topic

**Found by** a model's independent test of the Kafka connector.

**Symptom.** (a) After a gateway's restart, a member with `group.instance.id` restarted with one more topic, and kept its old
assignment. (b) A static Java member subscribed to an undeployed application and restarted; the deployment caused no rebalance.

**Cause.** (a) A stored generation has no subscriptions, and unknown topics counted as equal ones. (b) A replacement is told that its
predecessor leads, and only the leader watches the topics' metadata.

**Fix.** `Membership::can_inherit_assignment`. (a) An unknown subscription is taken from the stored assignment. That can only omit a
topic, which costs a rebalance, or hides the removal of a topic of which the member has no partition. (b) A topic's partitions never
change, so a leader is needed only while a subscribed topic is unassigned. Replacing the leader then rebalances.

**Rejected.** Storing the subscriptions, which needs a format version. `JoinGroup` 9 with `skip_assignment` helps only new clients.

**Cost.** After a takeover, a group of several static members rebalances once when its leader restarts.

**Tests.** In `groups/membership.rs`: `a_static_member_with_another_topic_rebalances_at_a_new_coordinator` and
`the_replacement_of_a_static_leader_leads_while_a_topic_is_not_deployed`.

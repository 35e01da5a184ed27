# Two wrong clocks of seven expired every shard's history

**Found by** a model's independent test of the core log.

**Symptom.** Two of seven log nodes ran 401 days ahead for a few seconds, and an application was deployed meanwhile. Afterward all
100 workloads had lost their first input and its idempotency key, and timestamps stayed in the future.

**Cause.** A leader took the majority of its own group's clocks, and the two nodes were a majority of the metadata group. An entry is
stamped later than its cause, so the deployment carried that time to every shard. A message does the same.

**Fix.** Every group counts the clocks of all nodes that hold a replica. The metadata lanes link those nodes, and share the samples
with the other lanes. No format changes.

A rebooted host that reaches its group's majority, but not a majority of the nodes, trusts the reachable clocks after 2 s if all of
them agree. Waiting would stop a shard that has its majority, and the metadata group could not remove lost nodes.

**Rejected.** Limiting only the horizon and the key expiry: timers would still fire early, and timestamps stay in the future. Letting
a group jump to the time floor, which is now safe from a minority: a cluster with one shard already in the future would lose the
history of the others at the upgrade.

**Cost.** An idle link between every two log nodes that hold replicas, with two frames a second.

**Tests.** `two_wrong_clocks_of_six_have_no_effect_as_the_majority_of_a_shard`, and the three scenarios after it.

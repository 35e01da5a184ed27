# `force-sole-voter` ignored the other survivors

**Found by** a model's independent test of the operator's tools, on release 0.3.0.

**How it showed.** Of five replicas, two survived. Running the command on both gave each shard two leaders, and lost up to
352 of 384 later inputs. Running it on the lagging one discarded 48 of 48 inputs that the other had.

**Cause.** The command asked only the named node whether it had a leader.

**Fix.** The client first asks every log node (`client/src/overrides.rs`). It refuses a group that has a leader, or whose
latest history is on another node. Among equal replicas every caller selects the same one, so concurrent commands agree.

**Rejected.** Overriding on the best survivor whichever node is named: the runbook's next step empties the other nodes.

**What failed.** The first version compared the applied indexes of nodes before 0.4, which report no log end. A rebooted survivor has applied
less than it holds, so a model's independent test was sent to the lagging one and lost an input. Such survivors are no longer compared.

**Cost.** The command waits up to 2 s for nodes that do not answer. A survivor that the client cannot reach is not seen.

**Test.** `an_override_needs_the_survivor_with_the_most_entries` in `crates/cli/tests/cluster/abandoned_histories.rs`, and
`names_another_survivor_only_if_every_log_end_is_known`.

# A log node took itself for its running copy, and restarted without end

**Found by** a model's independent test of the fix in [old-copy-takes-vote.md](old-copy-takes-vote.md).

**How it showed.** A node's advertised address was changed to a host name of the same machine, and its directory was later installed
again from `init`'s copy. It started 45 times in 8 s.

**Cause.** The registered address was free before the start. Afterward the node's own listener answered there, which counted as a copy.

**Fix.** A connection that ends at the node's own listen address shows no copy. An alias through a proxy cannot be recognized that way,
so a node also restarts only once for an address, which it records in `running-copy.json`. With such an alias, the node's directory
must be writable.

**Rejected.** Ignoring every address that was free before the start: when a whole cluster boots, the moved node can start after its old copy.

**Test.** `a_reinstalled_log_node_does_not_take_its_own_listener_for_a_copy`. The case with a proxy has none.

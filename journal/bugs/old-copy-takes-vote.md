# The old copy of a moved log node took its vote

**Found by** a model's independent test of the operator's tools, on release 0.3.0.

**How it showed.** The old machine of a moved log node booted. The two processes replaced each other's replica id about
300 times a second, and one more failure then stopped shards beside two intact nodes.

**Cause.** Only the registration of the old address waited for the live node. The lanes opened at once.

**Fix.** Before an unedited log node opens its data, it asks the log nodes in its file for their map, and waits while
another address of its own accepts connections. If it learns of that address only later, it records it in
`running-copy.json` and restarts its process, which then waits. Such a copy can take the vote once.

**Rejected.** Refusing a `Join` from an unregistered address: a moved node's vote can be needed to commit its registration.

**Cost.** A start takes one handshake longer, or 1 s if no peer answers or refuses the connection.

**Test.** `the_old_copy_of_a_moved_log_node_starts_only_after_that_node_has_stopped` in `crates/cli/tests/cluster/startup.rs`.

# Concurrent `node add` and `init` commands mixed their nodes

**Found by** two models' independent tests of the operator's tools.

**How it showed.** Three `node add` commands ran at once, and two printed the same id and directory. Of two `init` commands,
one reported success for a directory with nodes of two clusters.

**Cause.** Neither locked the cluster directory, and a registration replaces an existing node's address.

**Fix.** Both hold `change.lock` in the cluster directory. From format version 4, `node add` registers with a change that
has no effect if the id or the address is taken, and then tries the next id. That covers copies of the directory.

**Rejected.** A change id that is derived from the node id: the group remembers refusals too, so one invalid address would
block that id.

**Tests.** `concurrent_additions_get_distinct_ids_also_from_copies_of_the_directory` in `crates/cli/tests/cluster/startup.rs`,
and `one_of_several_concurrent_creations_succeeds_whole` in `crates/cluster/src/directory.rs`.

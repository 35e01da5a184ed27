# An empty copy of a cluster replaced its backup

**Found by** a model's independent test of the operator's tools, on release 0.3.

**Symptom.** `dev` ran on the administrator's directory of a stopped cluster. It started an empty history with the same
id, and a restore then had 0 of 40 inputs. Installing every log node again had the same effect.

**Cause.** The directories of `init` keep their bootstrap marker, and a first start did not look at the archive.

**Fix.** A first start creates no replica of a group that has a backup, and joins its peers. The test is per group,
because the archive's marker can precede the first election of a group whose nodes start late. `dev` refuses a directory
in which no log node has run if its archive has a backup or is unreadable. Refusing every directory of `init` would
break `init` followed by `dev`.

**During an outage** of the archive, reinstalled nodes cannot tell that they are no new cluster, and start. Waiting for the archive was rejected: a new
cluster must start without it, and an empty mount point looks available. Instead, a shard's leader refuses to continue a backup whose last batch precedes the
shard's own first entry, and its error says to restore. The first of the shard's time gaps already has that time, so this needs no format version. An override lifts
the refusal, because it can continue from a replica without entries. The metadata group has no such record and starts a new run, which a restore skips: it
selects a time that every shard covers, and nothing expires while the groups' latest periods are disjoint.

**Cost.** A first start makes one request to the archive, and a few for each group if the marker exists. The check misses a second history whose clocks
are behind the last batch, or that outlasts both 64 elections and the audit horizon. [The other jobs](bug-empty-cluster-damages-index.md) have a check of their own.

**Tests.** `dev_refuses_a_directory_whose_cluster_has_run_elsewhere`, and in the simulator
`reinstalled_nodes_start_no_second_history_over_the_backup` and `nodes_that_are_reinstalled_during_an_outage_do_not_replace_the_backup`.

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
the refusal, because it can continue from a replica without entries.

**With clocks that are behind** the last batch, that comparison passed, and the second history replaced the backup once its time had caught up. It also
failed after 64 elections and the audit horizon, and the metadata group had none. From format version 4, each group therefore stores the time of its first entry in
this cluster as the id of its history (`HistoryOrigin`), and each batch has it. A leader continues only a backup with its own id, or with a lower count of overrides.
A batch also keeps the id of the history that began the backup, so that one can return after an override from an empty replica is discarded.
A backup without an id is compared by the start of its latest run instead of its last batch.

- Deriving the id from the time gaps was dropped. In a restored cluster it depends on `[restore]` in `node.toml`, so a node without that table would stop the backup.
- The first version let the metadata leader read the backup before its first stamped entry, when it had no id, and it added batches. It now waits for that entry.
- An upgraded cluster gets no id. Its nodes would start again from the directories of the earlier release without one, and disks that are put back to before the
  upgrade would get another id and stop a valid backup.

**Cost.** A first start makes one request to the archive, and a few for each group if the marker exists. A batch's header grows by about 20 bytes. [The other jobs](empty-cluster-damages-index.md) have a check of their own.

**What remains.** For a cluster that began before format version 4, the check misses a second history whose clocks are behind the start of the backup's latest
run, or that outlasts both 64 elections and the audit horizon. Its metadata group starts a new run, which a restore skips unless the clocks were behind.

**Tests.** `dev_refuses_a_directory_whose_cluster_has_run_elsewhere`, `only_its_own_history_or_an_override_continues_a_backup`, and in the simulator
`reinstalled_nodes_start_no_second_history_over_the_backup`, `nodes_that_are_reinstalled_during_an_outage_do_not_replace_the_backup` and
`reinstalled_nodes_whose_clocks_are_behind_do_not_replace_the_backup`. The expected failure is
`a_history_whose_clocks_precede_a_backup_of_release_0_3_does_not_continue_it`.

# An added node used an outdated `[archive]` table

**Found by** a model's independent test of the operator's tools, on release 0.3.

**Symptom.** `node add` copies the table from the administrator's directory, which no runbook updates. With an old URL,
a restore had 40 of 840 inputs. With an old restore window, the node deleted times that the others kept. Without the
table, the backup of its shards stopped.

**Cause.** Each leader acted on its own table, and nothing compared the tables.

**Fix.** An old URL is detected as in [backup-to-wrong-archive.md](backup-to-wrong-archive.md). A node without an
archive counts as failing while its peers have a backup, so it hands over and `status` names it. Nodes announce their
restore window, and a leader uses the longest one of its group's voters. From format version 4, `node add` takes the
table from the metadata leader, with that window, instead of the administrator's copies.

**Cost.** While an archive is added with a rolling restart, the nodes that already have it lead every group that they
can. A shorter window applies once every voter has it. A group whose running voters all have an outdated window uses it.

**Tests.** `an_added_log_node_gets_the_archive_with_which_the_cluster_runs`. In the simulator: `a_node_with_a_shorter_restore_window_deletes_nothing_early` and
`a_node_without_an_archive_in_its_configuration_leads_no_group`.

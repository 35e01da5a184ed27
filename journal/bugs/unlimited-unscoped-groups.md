# Consumer groups of unscoped tokens had no size limit

**Found by** a model's reading of the code of release 0.3.0. It was not reproduced on a cluster.

**How it showed.** It could not be seen before a log node ran out of memory: 2,048 groups in each shard could hold any
amount of offsets and assignments.

**Cause.** The leader checked a group's growth against its application's share, and a group of a token without `--app`
has no application.

**Fix.** Those groups together stop growing at 64 MiB in a shard, or at 256 KiB while the node's memory is exhausted. The
leader refuses before it proposes, so no format changes.

**Tests.** `reports_the_growth_of_a_group_without_an_owner` in `crates/shard-state/src/kafka/groups.rs`, and
`limits_a_buffer_without_an_application` in `crates/flow-control/src/lib.rs`.

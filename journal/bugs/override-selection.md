# `force-sole-voter` named the wrong survivor, or skipped groups

**Found by** a model's independent test of overrides during an upgrade.

**How it showed.** In a restored cluster, the command refused a survivor of release 0.3 that had every input, and named a
lagging one of 0.4. By the code, it also skipped each group whose replica still named a dead leader, and exited with 0.

**Cause.** Release 0.3 reports no override count, so its replica counted as abandoned. A replica names its leader until a
timeout after the loss of the majority.

**Fix.** A replica that reports no log end belongs to the latest history. The command first sends a read to each group that
names a leader, and selects those that do not answer.

**Tests.** `names_another_survivor_only_if_every_log_end_is_known` in `crates/client/src/overrides.rs`, and
`an_override_directly_after_the_loss_covers_every_group` in `crates/cli/tests/cluster/interface/rewinds/lost_majorities.rs`.

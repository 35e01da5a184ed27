# Kafka offsets were reused after `force-confirm`

**Found by** a model's reading of the journal, and then shown by its script on release 0.3.0.

**How it showed.** Two nodes returned with old disks and were confirmed while a producer waited. A running consumer
skipped new outputs without an error.

**Cause.** The command line requested the epoch after the election, so outputs could commit in between. A confirmed
replica takes its earlier id, so the voters showed no change. The Rust client requested no epoch.

**Fix.** A confirmed replica says so in its votes until a command of a later term has committed. The leader that such a
vote elects starts the epoch with its first command. A metadata leader first waits 3 s for newer maps, as after
`force-sole-voter`, so that a change of its own does not supersede a revocation.

**What remains.** The flag is not stored, and a node of release 0.3 does not receive it. The command line's request stays
for those cases.

**Test.** `confirmed_old_disks_start_an_epoch_before_their_first_output` in `crates/cli/tests/cluster/interface/rewinds.rs`.

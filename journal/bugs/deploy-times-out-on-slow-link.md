# `deploy` timed out on a slow link while its module was moving

**Found by** a model's rerun of the test of elections on slow links.

**Symptom.** A module of 7.5 MiB, 24 shards and links of 100 Mbit/s: `deploy` exited 1 with an unknown outcome when 9 shards had
installed it, and the others followed within 13 s.

**Cause.** One timeout covered the installation in all shards, whose copies share the links. The upload had the same fault: after
3 s the client sent the whole module again, however much had left.

**Fix.** The timeout restarts whenever another shard has installed the change. The time in which the queue of a large module's
connection shrinks counts toward no timeout.

The first shard still had to finish within the timeout. A lane's status therefore reports the bytes that are queued for other log nodes, and after a
timeout the client waits again while their sum changes and is not 0. That status needs no read barrier, which would queue behind the module. With
4 MiB, 12 shards, 20 Mbit/s and `--timeout 5s`, `deploy` failed after 8 s before, and now succeeds after 33 s.

**What failed.** Waiting for as long as the shards answer was rejected, because a shard with a full disk answers and never installs. A draft waited for
any change of the queues, which other traffic on a saturated link causes for ever. The wait now ends when they have grown more than 8 times.

**What remains.** The metadata group must still commit the module within the timeout. Log nodes of release 0.3 report no queues.

**Cost.** A large module leaves a frozen metadata leader one attempt later, unless a successor announces itself. Beside other large
transfers, a `deploy` that a shard cannot install fails several timeouts later.

**Tests.** `waits_while_further_shards_install_a_change`, `waits_for_a_transfer_that_outlasts_the_timeout`,
`fails_without_a_transfer_or_with_a_stalled_one`, `fails_if_other_traffic_keeps_changing_the_queues` and `a_module_is_sent_once_and_times_out_only_without_progress`.

# `deploy` timed out on a slow link while its module was moving

**Found by** a model's rerun of the test of elections on slow links.

**Symptom.** A module of 7.5 MiB, 24 shards and links of 100 Mbit/s: `deploy` exited 1 with an unknown outcome when 9 shards had
installed it, and the others followed within 13 s.

**Cause.** One timeout covered the installation in all shards, whose copies share the links. The upload had the same fault: after
3 s the client sent the whole module again, however much had left.

**Fix.** The timeout restarts whenever another shard has installed the change. The time in which the queue of a large module's
connection shrinks counts toward no timeout.

**What remains.** A shard does not report how much it has transferred, so the first one must finish within the timeout. Waiting for
as long as the shards answer was rejected, because a shard with a full disk answers and never installs.
`waits_for_a_transfer_that_outlasts_the_timeout` is the expected failure. Links of 20 Mbit/s, six shards and `--timeout 5s` show it.

One option was drafted and never run. A lane's status reports the bytes that are queued for other log nodes, and after a timeout the client
waits again while their sum changes and is not 0. That status needs no read barrier, which would queue behind the module.

**Cost.** A large module leaves a frozen metadata leader one attempt later, unless a successor announces itself.

**Tests.** `waits_while_further_shards_install_a_change` and `a_module_is_sent_once_and_times_out_only_without_progress`.

# Process tests failed while the host withheld CPU time

**Found by** a full run of the checks at commit 9950be3f, and a repetition of its process tests.

| Failure | Cause | Change |
|---|---|---|
| Two tests of `membership`, `survives_random_faults` and `cleanly_rebooted_node_forms_majority_beside_frozen_peer` failed within two minutes. Three timed out, and the other read its logs after their horizon | Probably the host: nodes found each other silent, and two minutes later it withheld 50 to 60% of the CPU time. Each test then passed 4 of 4 runs | None |
| `a_release_waits_for_the_shards_that_have_a_lost_deployment` got an unknown outcome | Its timeout of 2 s ended while a retry was unanswered, so that result is correct | The test also accepts it, if it names the expected refusal. It still requires that the rollback has no effect |

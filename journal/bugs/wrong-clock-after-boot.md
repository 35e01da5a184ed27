# One wrong clock stopped or backdated a shard after a power loss

**Found by** a model's independent test of the change that counts the clocks of all log nodes.

**Symptom.** Four log nodes lost power, and three returned, one with a late clock. Shards with all replicas on those three accepted
nothing. If that clock continued from the power loss, they stamped inputs 25 hours late, and retries were saved twice.

**Cause.** Two right clocks are no majority of four, so the leader fell back to the reference, which after a boot is the last committed
time. No clock confirmed it, or only the wrong one.

**Fix.** Until a host has seen an agreement, it ignores clocks that are behind the reference, and takes the time on which most of the
others agree. It outvotes an earlier clock only with half of all nodes, which cannot all be wrong. Otherwise the reference needs half
of the remaining clocks to confirm it.

**Rejected.** A plain majority of the reachable clocks: two fast clocks of five would trim every history.

**What remains.** Two clocks of five that agree, beside one between them and the reference, look the same whether the two are right or
fast, so the shard waits. Of two reachable clocks, one that continues from the power loss still confirms the reference: waiting there
would stop every shard that reboots beside a dead node and a fast clock.

**Tests.** `one_wrong_clock_has_no_effect_after_a_boot_beside_dead_nodes` and
`a_shard_that_boots_with_one_late_clock_beside_a_dead_node_stamps_the_true_time`. The expected failure is
`two_right_clocks_of_five_outvote_one_that_continues_from_the_power_loss`.

**A gap in the first rule.** A model's independent test found that after the clocks were set back, the reference discarded
the right ones, so two fast clocks of five prevailed over two right ones. Discarded clocks now count against a time. Test:
`two_fast_clocks_do_not_prevail_over_two_that_were_set_back`. Two fast clocks still prevail if, after such a correction, at most one
right clock is reachable.

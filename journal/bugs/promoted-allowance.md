# A promotion spread a loss that was accepted for one key

**Found by** a model's independent test of releases, on release 0.3.

**Symptom.** During a 50% canary, one workload paused with `state_change`. The operator accepted its loss as the manual
says, with `--canary-key KEY --allow-state-change`. A plain `promote` then succeeded, and all 7 other workloads lost a field.

**Cause.** `Releases::is_allowance_promoted` recognized an acceptance for one key only by its having the stable module,
which holds after a rollback and not during a canary.

**Fix.** A promotion inherits the allowance only from a canary with a percentage, and only if every canary of that module
since the stable deployment had it. Never inheriting is simpler, but would also break the documented use in which an
operator accepts a change for a module and then stages it.

The rule runs in apply, so it starts with format version 4, and older entries replay as they ran. Until then the dry run
uses the new rule, and the leader refuses to propose a promotion for which the two rules differ.

A model's independent test of this fix showed that a command line of release 0.3 still spread the loss, because it
computes the inheritance itself and sends it as an explicit option. The leader now refuses such a promotion from a
connection below wire version 4. A leader of release 0.3 has no check, so the new client also refuses before it sends.

**Cost.** `promote` needs `--allow-state-change` after a canary that named only keys. A command line or a gateway of
release 0.3 cannot promote such a canary even with the option, since its request looks the same.

**Tests.** `promote_does_not_extend_a_loss_that_was_accepted_during_a_canary` and
`only_a_promotion_of_version_3_inherits_the_allowance_of_one_key`. The last step of
`promote_does_not_extend_one_workload_s_accepted_loss_to_the_others` asserted the inheritance from a single key, and now
asserts it from a percentage.

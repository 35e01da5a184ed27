# The migration check guessed which answers depend on the order of a hash map

**Found by** a model's reading of the fix in rollback-pauses-on-derived-value.md, and then shown with SDK guests on a cluster.

**Symptom.** Each card in a `HashMap` had a limit of 500, which the export omitted and the import set to its default of 100. A
rollback paused none of 60 workloads. Another guest sorted its export, and its `query` broke a tie and summed `f32` values in the
map's order. `deploy` refused it, and a rollback paused 57 of 60 workloads that lost nothing.

**Cause.** The check judged by the export alone. If its order changed, only a reset to zero or to an initial value counted. If not,
every difference counted, and in the dry run always.

**Fix.** It measures the dependence. Rust seeds each new map differently, so the old module imports its export up to 32 times into
one instance. A field of the answer that varies among those imports is ignored, and any other change is a loss. The imports stop once
every changed field has varied. Two imports, as considered earlier, are too few, and two new instances have the same seed. The three
guests now pause 60, 0 and 0 workloads, and the dry run agrees.

A model's independent test also found a trial balance whose `f64` sum was -8.7e-11 before the import and 0.0 after it, which counted as a
reset. Every reset is now subject to the same imports; see tie-with-zero-pauses.md.

**Cost.** None while the answer is unchanged. Otherwise a few imports for a tie, and 32 before a workload pauses. A dry run
stops repeating imports after its first changed answer.

**What remains.** Each has an expected failure.

| Case | Why no import shows it |
|---|---|
| A map without a seed, such as `FxHashMap` | Every import gives one order. A tie and an omitted value then produce the same exports and answers, so the export's order still decides |
| A list that becomes a set, after a module that cannot import its own export | That module exports the same text for a `Vec` and for a `HashSet`, and the new one reorders both. Refusing both is the bug in migration-check-trusts-old-import.md |

A field that varies also hides an omitted value in it, unless that is reset; migration-check-excuses-lost-values.md narrows this. An `f32` sum with one rare result can still count as a change.

**Tests.** `a_change_that_is_the_same_in_every_order_of_a_map_is_a_loss`, `a_tie_behind_a_sorted_export_is_no_loss`,
`a_dry_run_omits_the_fields_that_vary_between_imports`.

# The migration check passed swapped tuple fields, reordered lists and omitted values

**Found by** a model's reading of journal/migration-check.md, and then a model's independent test of releases.

**Symptom.** A migration turned `(available, held)` from `(10, 9000)` into `(9000, 10)`. `deploy` succeeded, and no
workload paused. A value that `export_state` omits was lost in a rollback, or if it appeared after the dry run.

**Cause.** Arrays were compared as multisets, because a hash set has another order after each import. Only the dry run
compared `query` results.

**Fix.** From sandbox version 4, a reordered array is a loss unless it is a set. The check asks the old module: it
replaces the array's second element by its first, imports that state and exports it. A set comes back one element
shorter. All reordered arrays of one nesting level share one import, and a bisection names the list among them.

| Rejected option | Reason |
|---|---|
| Let the SDK mark sets | Serde passes a set as a sequence, and existing modules and C guests have no mark |
| Call an array ordered if the old module keeps both orders | A small hash set does so whenever its elements collide |
| Call it ordered if the new module reorders it again | That misses a migration that sorts a queue |

The check also compares the JSON answers of `query`. If they differ, the old module imports its own export. What its
answer then lacks is lost, so a new form of the answer is no finding.

**What remains.** A value that neither the export nor a JSON `query` shows. No check can find it: a guest that keeps a
balance in such a field and one that keeps a cache there have the same memory, export and answer, and differ only in what
later inputs do. To refuse both would refuse every guest, because an import also changes freed memory.
`a_value_that_neither_the_export_nor_the_query_shows_is_lost` is the expected failure.

**Cost.** One query for each migration, a second if it differs from the export, and an import and an export for each
nesting level with a reordered array. A collection that keeps duplicates in hash order now needs `--allow-state-change`.

**Tests.** `another_order_is_a_loss_unless_the_array_is_a_set`, `finds_reordered_arrays_at_every_level`,
`a_value_that_only_the_query_shows_is_lost`.

# A rollback paused workloads whose order-dependent answer became zero

**Found by** a model's independent test of releases.

**Symptom.** Both modules had the same state. `query` showed the busiest weekday of a `HashMap`, and Monday (0) tied with another day. A rollback
paused 22 of 100 workloads, and 33 if an entry of a map had an `f32` sum that cancels. Release 0.3 paused none.

**Cause.** A reset of anything but a float counted as certain, so no import was repeated. A float's reset was looked up by its path in a set of
top-level fields.

**Fix.** No reset is certain. The repeated imports record the path of each value that varies, and a reset is excused if its own value does. Excusing
its whole field would hide an omitted value beside a tie in the same map.

A sibling, found by reading: a repeated import holds the previous state until it ends, but had the memory of a single one. If it ran out, the tie
counted as a loss. It now also gets the memory that the first import used.

**Cost.** 32 imports before a workload pauses for a reset in `query`, and up to twice the memory of one import during them.

**Tests.** `a_tie_behind_a_sorted_export_is_no_loss`, `a_dry_run_omits_the_fields_that_vary_between_imports`,
`a_repeated_import_has_memory_for_the_previous_state`.

# A rollback paused workloads whose query depends on the order of a hash map

**Found by** a model's independent test of the fix in migration-swaps-tuple-fields.md.

**Symptom.** `query` summed the floats of a `HashMap`. A rollback between modules with the same state paused every
workload: `/total_score: 14.750000000000002 -> 14.75`.

**Cause.** The check took `query` for a function of the exported values. It also depends on their order in memory, as do
the winner of a tie and a list of the largest entries.

**Fix.** Every difference counts only if the old module's copy exports the same bytes. Otherwise a value counts if it is
reset, as an import leaves a field that it did not read. The rounding of a float never counts, because an export may
sort its map.

**Rejected.** Importing twice to see which values vary: two orders often give the same sum, so some workloads would
still pause.

**What remained.** An omitted value that was not reset passed beside a reordered map, and a tie behind a sorted export counted as a
loss. See query-depends-on-map-order.md.

**Test.** `an_answer_that_depends_on_the_order_of_a_map_is_no_loss`.

**The first tolerance was too wide.** A model's independent test found that 1e-6, chosen for `f32`, passed a lost 2.00 in a
balance of 2,500,000. It is now 1e-12, so a sum of `f32` values in hash order can count as a change. Test:
`a_lost_cent_is_no_rounding_error`.

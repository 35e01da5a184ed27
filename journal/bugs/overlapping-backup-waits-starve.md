# Overlapping `backup wait` commands starved each other

**Found by** a model's independent test of the fix in restore-omits-refused-batches.md. The bug was never released.

**Symptom.** While a new command started during each upload of a batch, almost none returned.

**Cause.** The leader updated the index once a batch had reached the latest requested time, which each new caller moved ahead.

**Fix.** It keeps the earliest time that is not indexed. The later callers repeat their requests.

**Cost.** Up to one update of the index for each batch while commands overlap.

**Test.** `a_later_request_does_not_postpone_the_index_of_an_earlier_one`.

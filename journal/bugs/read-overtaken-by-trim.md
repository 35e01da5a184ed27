# A read that a trim overtook returned no outputs

**Found by** a model's review of the reads at the start of the audit horizon.

**Symptom.** The result of an input that had outputs was empty. A search by time could name too late an offset.

**Cause.** The leader compared the read's time with the horizon before it queued the query. If a trim ended while the query waited, the
store answered as if the records had never existed.

**Fix.** The leader repeats the comparison when it starts the query, which from then on holds its files.

**Tests.** `a_read_that_a_trim_overtakes_is_refused_instead_of_returning_no_outputs`.

# Dismissed faults stayed counted

**Found by** a model's independent test of recorded histories.

**Symptom.** After a dismissal of 100 of 101 consecutive faults, `status` counted 101, and the next `redrive` reported 100
as expired.

**Cause.** The shard counts faults by range. A dismissal named only its end, so a range that it divided kept its count.

**Fix.** From format version 4, a dismissal names the number of faults at each offset, and the shard subtracts those that
are still open. One total would be subtracted twice by a retry or an overlapping dismissal. A scan reports a surplus as
expired only if its range starts before the horizon.

**Cost.** One request for each 8,192 dismissed faults of a workload, instead of one in all.

**Tests.** `a_dismissal_that_divides_a_range_subtracts_each_fault_once`,
`a_dismissal_beside_a_waiting_timer_leaves_only_that_fault_counted`.

# An append waited 30 s for an unknown outcome while the disks filled

**Found by** a full run of the checks: `full_disks_return_507_until_space_returns` failed, and then 5 of 228 runs of it alone.

**Symptom.** An append that was sent as the last disks filled got 503 `outcome_unknown` after 30 s, instead of 507 `not_saved` or its
receipt. No answer was false.

**Cause.** Nodes notice their full disks one after another, so the leadership moves, and the producer resends its batch.

1. A resend marked the batch as possibly saved for good if the earlier transmission was still unanswered, even when its refusal arrived a
   millisecond later. Both traced failures had this cause.
2. From reading: a leader with full disks also refused the retry of a batch that its predecessor had saved.

**Fix.** A batch's outcome is unknown only while a transmission is unanswered, or after an answer that is no refusal. On full disks, a
leader answers the retry of a saved batch from its applied state, without a commit.

**Limit.** The outcome stays unknown if the earlier transmission is never answered, or is proposed and then lost with its leader. Only a
commit could exclude it.

**Tests.** `a_resent_batch_is_not_saved_once_each_transmission_is_refused` and `the_retry_of_a_saved_batch_gets_its_result_on_full_disks`
fail without the fix. `an_unknown_outcome_of_an_earlier_transmission_outlasts_later_refusals` guards the other direction. The unchanged
process test then passed 600 of 600 runs.

# A restore omitted confirmed batches that S3 refused

**Found by** a model's independent test of restores, on release 0.3.

**Symptom.** Without `s3:ListBucket`, S3 refused a shard's last batch for a moment. `init --restore-from` succeeded,
without inputs that `backup wait` had confirmed.

**Cause.** S3 then answers 403 for missing and for refused objects, and only a missing successor marked the end of a
backup.

**Fix.** `backup wait` returns only after each group's index counts the confirmed batches. A restore that cannot read
one of them fails and names it. Repeating the reads was rejected, because a refusal can last for any time.

From format version 4, each batch also has the latest time that all groups were known to have uploaded, which the nodes
already exchange. If the source answers 403 for missing objects and a group's backup ends before that time, a restore
fails and names the batch. A source that answers 404 is exempt, because the groups of a copy can end at different times.
At first, [a handover could overstate that time](handover-overstates-common-time.md).

**No fix exists** if the unconfirmed batches of every group are refused from some time on. Every response then equals
that of an archive whose cluster stopped at that time, except for objects that are rewritten with each batch. Those
would triple the `PUT` requests. The restore prints the time that it reaches. The same holds for a group's last batch or
two, which no other group has seen yet.

**A refused `pins` object** counted as empty, so a replica could delete a segment that a retained checkpoint names. A
replica that finds none now creates it conditionally, which fails if it exists, and deletes only after it has read it.

**Cost.** `backup wait` makes two more `PUT` requests for each group. A shard's first deletion of a segment makes one.

**Tests.** `a_refusal_of_batches_that_another_group_has_seen_fails_the_plan`,
`a_restore_fails_if_the_unconfirmed_batches_of_one_shard_are_refused` with processes,
`keeps_a_pinned_segment_while_the_pins_are_refused`, and in the simulator
`a_restore_notices_that_the_batches_of_a_confirmed_time_seem_missing`. The expected failure is
`loss-restore-takes-403-as-missing`, which refuses the batches of every group.

# A restore omitted confirmed batches that S3 refused

**Found by** a model's independent test of restores, on release 0.3.

**Symptom.** Without `s3:ListBucket`, S3 refused a shard's last batch for a moment. `init --restore-from` succeeded,
without inputs that `backup wait` had confirmed.

**Cause.** S3 then answers 403 for missing and for refused objects, and only a missing successor marked the end of a
backup.

**Fix.** `backup wait` returns only after each group's index counts the confirmed batches. A restore that cannot read
one of them fails and names it. Repeating the reads was rejected, because a refusal can last for any time.

For batches that neither a checkpoint nor `backup wait` has confirmed, a refusal and an earlier end of the cluster give
the same responses, so no reader can tell them apart. The restore prints the time that it reaches.

**Cost.** `backup wait` makes two more `PUT` requests for each group.

**Tests.** `a_restore_notices_that_the_batches_of_a_confirmed_time_seem_missing`, in the simulator.

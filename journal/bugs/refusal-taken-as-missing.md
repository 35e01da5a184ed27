# A restore took a transient 403 for a missing batch

**Found by** a model's independent test with a faulty S3 mock, on release 0.3.

**Symptom.** The store refused four requests for one shard's last batch. `init --restore-from` succeeded with an earlier
time, and the cluster had 24 of 48 acknowledged records.

**Cause.** Without `s3:ListBucket`, S3 answers 403 for a missing object, so the client took a 403 for absence whenever
it could read the marker. It did so also in a store that answers 404. The catalog and the pins had the same reads.

**Fix.** After a 403, the client requests a name that cannot exist. If that or any read of the last minute got a 404,
the refusal is an ordinary failure, which a restore repeats. The memory covers a probe that is refused too, and its
expiry lets a node follow a policy that no longer has `s3:ListBucket`.

A second independent test refused all reads under `backup/` in a running cluster for 8 s. Leaders restarted their
chains at batch 0, and replicas took the refused index for "no backup" and deleted segments that restores needed. A
leader now never goes below a number that it or the index knows, and nothing is deleted without an index.

**Cost.** One more `HEAD` for each missing object without `s3:ListBucket`.

**What remains.** Without `s3:ListBucket`, an object that is refused twice while the marker is readable gives exactly the
responses of a missing one.

**Tests.** `a_restore_takes_no_transient_refusal_for_a_missing_object` and
`keeps_an_expired_segment_until_the_last_checkpoint_that_names_it_expires`.

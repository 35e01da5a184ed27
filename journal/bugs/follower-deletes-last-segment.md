# A follower deleted the last intact copy of a segment

**Found by** a model's review of the journal, and reproduced with real processes.

**Symptom.** An object was damaged at rest while one replica was down. That replica returned and deleted its intact segment.

**Cause.** A follower trusted the leader's receipt for the object's entity tag. Damage at rest does not change the tag.

**Fix.** Every replica reads the object back before it deletes its copy, and uploads the copy if they differ. Receipts now only tell
the followers that the upload is complete, which older followers also wait for.

**Rejected.** Trusting a recent receipt: it only narrows the window.

**Cost.** Each archived segment is read once for each replica, as in release 0.2, instead of once.

**Tests.** `a_follower_repairs_an_object_that_was_damaged_without_a_change_of_its_tag`.
`a_follower_reads_back_each_object_before_it_deletes_its_copy` replaces a test that required the opposite.

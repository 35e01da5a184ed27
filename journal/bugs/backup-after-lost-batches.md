# No later time was restorable after a move of the archive or four damaged batches

**Found by** a model's independent test of backup and restore, on release 0.3.

**Symptom.** After the documented move of an archive, or with the last four batches of a shard truncated, `backup wait`
succeeded and every restore failed. When a live archive was swapped for a copy that was 14 s older, every check passed
and a restore had 11,200 of 79,600 inputs.

**Cause.** The leader and the restore decided separately what is restorable.

- The search for the last intact header gave up after four batches. The leader then numbered its checkpoints from 0,
  below the index's oldest one, which a restore refuses.
- A leader trusted that what it or a predecessor had uploaded still existed. It extended its run beyond a gap at which
  a restore's search stops, and its checkpoints named files that a copy lacked.

**Fix.**

- Searches double their distance and then bisect, so a gap costs a logarithmic number of requests.
- A checkpoint's number exceeds the index's oldest one.
- A new leader runs the restore's own probe on the last batch, and its first checkpoint checks every file. Each upload
  checks that its predecessor exists. After a loss, the index points past the gap and a new run starts. This also repairs
  an archive that release 0.3 has left in that state.
- A restore to the latest time is refused if lost batches would shorten it, and the error names the time to pass.

Deleting a batch that was written beyond a gap was rejected: a frozen leader cannot tell a gap from an expiry, and would
delete a batch that its successor needs. A whole restore plan in each `backup wait` was rejected for its thousands of
requests.

**Cost.** One more `GET` for each batch, about $13 a month for 24 shards. After an election, one request for each file
and for each batch since the last checkpoint, eight at a time.

**Tests.** The simulator's `the_backup_continues_*` tests restore what the leaders report after each trigger.
`a_restore_reaches_the_times_before_lost_batches_and_omits_none_silently` covers a cluster that has stopped.

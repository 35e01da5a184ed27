# A consumer that had read everything had a lag

**Found by** a model's independent test of the Kafka connector.

**Symptom.** After 1,000 later outputs of another application had passed the audit horizon, the lag was 1,000.

**Cause.** The high watermark was at least the shard's first readable sequence, which other applications' outputs raise.

**Fix.** The high watermark is the end of the application's last output, and the log start is at most that. The offset stays valid,
because only other applications' outputs have expired after it. No format changes.

**Rejected.** Refreshing the watermark of idle readers. It moves only running consumers with automatic commits.

**Test.** `the_expiry_of_other_applications_adds_no_lag` in `shard-state/src/kafka/watermarks.rs`.

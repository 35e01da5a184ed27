# An extended Kafka retry bypassed the workload quota

**Found by** a model's independent test of the Kafka connector.

**Symptom.** A batch that repeated a saved record of 512 KiB under its sequence and added new keys created 510 workloads at a quota of 10.

**Cause.** A started batch skips the quota, and only its first segment identified it.

**Fix.** The history of kafka-reused-sequence.md identifies the whole batch, so from format version 4 this one reuses a sequence.

**Test.** `a_retry_that_adds_records_after_a_full_segment_is_refused`.

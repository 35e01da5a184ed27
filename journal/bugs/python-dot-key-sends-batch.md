# Python sent part of a batch that had the key `.`

**Found by** a model's independent test of the clients, against separate processes.

**Symptom.** `append_many` saved the records before one with the key `.`, although it promises to raise for an invalid
record before it sends anything.

**Cause.** The gateway refuses the workload keys `.` and `..`, and the client's own check lacked that rule.

**Fix.** `encode_line` refuses both, for `append`, `append_many`, `call` and a producer.

**Test.** `test_sends_no_record_of_a_batch_with_a_reserved_key`.

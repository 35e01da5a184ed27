# One Python call saved its record twice

**Found by** a model's independent test of the clients, against separate processes.

**Symptom.** With a key lifetime of 60 s and a paused workload, `call(wait_s=80)` saved two inputs.

**Cause.** The client waited by repeating the append every 6 s, because HTTP had no other way to wait for one input.

**Fix.** `GET W/result` waits with the receipt, and the client uses it once it has one. It still repeats the append at
a gateway of release 0.3. A higher minimum lifetime would not help, since `wait_s` has no limit. An append without a
receipt still relies on its key for `timeout_s`.

**Test.** `test_a_call_sends_no_record_after_its_receipt`.

**Regression.** A model's independent test of the new endpoint received another input's outputs for a receipt that a restore
had removed 66 elections earlier, and expired outputs for a recent `timestamp`. The shard selects outputs by offset, and kept only the
last 64 time gaps, because a receipt had been awaited for seconds. From format version 4 it keeps each gap until it precedes the
horizon, at 16 bytes for each election. The endpoint also reads the input and compares its timestamp. A mismatch gets 400
and not `history_lost`, because a caller that has rounded the timestamp must not resend a saved record. The tests are
`refuses_a_lost_receipt_until_it_precedes_the_horizon` and `a_result_requires_the_timestamp_of_its_input`.

A later test of the clients truncated a timestamp to seconds just after an outage. It then lay in a time gap, and the saved input was called
lost. Such a receipt now gets 400 too if the input at its offset is within a second of it. The test is
`a_timestamp_that_is_truncated_into_an_outage_is_no_lost_input`.

# One Python call saved its record twice

**Found by** a model's independent test of the clients, against separate processes.

**Symptom.** With a key lifetime of 60 s and a paused workload, `call(wait_s=80)` saved two inputs.

**Cause.** The client waited by repeating the append every 6 s, because HTTP had no other way to wait for one input.

**Fix.** `GET W/result` waits with the receipt, and the client uses it once it has one. It still repeats the append at
a gateway of release 0.3. A higher minimum lifetime would not help, since `wait_s` has no limit. An append without a
receipt still relies on its key for `timeout_s`.

**Test.** `test_a_call_sends_no_record_after_its_receipt`.

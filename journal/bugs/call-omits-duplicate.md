# A repeated bulk call was not marked as a duplicate

**Found by** a model's independent test of the clients, against separate processes.

**Symptom.** With `wait`, no line had `"duplicate":true`, nor had those of `append --wait --json`.

**Cause.** They shared the encoder of single appends, whose retries return the first response.

**Fix.** The encoder writes the field, and the route of single appends clears it.

**Test.** `a_repeated_bulk_call_marks_its_duplicates`.

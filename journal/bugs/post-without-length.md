# A POST without a length saved an empty record

**Found by** a model's independent test of the clients, against separate processes.

**Symptom.** A body without Content-Length or Transfer-Encoding got 200, and its idempotency key was used for an empty
record.

**Cause.** HTTP/1.1 defines such a request as empty.

**Fix.** A single append without either header gets 411. The handler cannot see whether bytes follow, so this also
refuses an empty record from a library that omits `Content-Length: 0`, as reqwest does. That error is visible and names
the header. A bulk request is unchanged, because an empty one gets no receipt.

**Test.** `a_request_without_a_length_leaves_its_idempotency_key_unused`.

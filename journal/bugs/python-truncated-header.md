# The Python client took a response that ended inside its header for an empty result

**Found by** a model's independent test of the clients.

**Symptom.** Behind a relay that closed a connection inside a response's header, `read_inputs`, `read_outputs`, `list_faults` and
`subscribe(follow=False)` returned nothing, without an error or a retry.

**Cause.** `http.client` takes the end of the connection for the end of the header, and then reads a body without a length as empty.

**Fix.** A response without a length, chunks or any byte of a body counts as a failed connection. A gateway never sends one.

**Test.** `test_retries_a_response_that_ends_inside_its_header`.

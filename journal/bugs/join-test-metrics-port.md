# A test's log node could not listen on its metrics port

**Found by** a full run of the checks.

**Symptom.** `agents_join_from_one_file_and_leave_after_a_stop_or_a_crash` timed out, because its log node had exited with "Address already in use".

**Cause.** The test, not the product. `init` derived the metrics port 34464 from the node's port 32464. No allocator had reserved it, and it is in
the range from which Linux assigns the ports of outbound connections.

**Fix.** The test allocates both nodes' metrics addresses. Its assertions are unchanged.

# A second `backup verify` restarted the first

**Found by** a model's review of the code.

**Symptom.** Each request discarded the running pass, so verifications that overlapped could all run without end.

**Cause.** A pass that had started before the latest request was restarted, as a background scrub must be.

**Fix.** A pass that a request has started or adopted runs to its end, and the later request gets the next one.

**Cost.** A second verification can take up to two passes.

**Tests.** `repeated_requests_for_a_verification_do_not_restart_its_pass`, in the simulator.

# With one silent name server, no restore started

**Found by** a model's independent test of the fix in slow-name-lookups.md. Release 0.3 has it too.

**Symptom.** Every lookup of the S3 endpoint took 5 s. `init --restore-from` and `backup verify` failed, and a new cluster never entered the catalog.

**Cause.** Each read of the catalog made a client with its own resolver, whose first lookup outlasted the read's timeout of 2 s and was then discarded.

**Fix.** The clients of a process share their addresses. A read that fails during a host's first lookup waits for that lookup, and is repeated once.

**Cost.** If no name server answers, such a read fails only after the lookup does.

**Tests.** `waits_for_a_first_lookup_that_has_outlasted_its_request` and `a_new_client_knows_the_addresses_of_an_earlier_one`.

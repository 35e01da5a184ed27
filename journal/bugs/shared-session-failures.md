# One caller's timeout or forbidden key failed other appends

**Found by** a model's independent test of the clients, against separate processes.

**Symptom.** During an outage, an append failed after 3 s because an older one had reached its 30 s. Ten appends
outside the key prefix of a token failed 70 permitted ones.

**Cause.** Callers share a session and its batches, and any failure ended every batch of the session.

**Fix.** Each append keeps its deadline. An expired one is reported as unknown, and its batch is resent while another
has time left, for at most one more timeout. If no batch can be saved, the others move to a new session. After a
refused permission, the appends of that batch are sent singly, which costs a round trip each. The client cannot check
the prefix itself, because it does not know its grant.

**Test.** `a_timeout_fails_no_later_append` and `a_forbidden_append_fails_no_other_one_of_its_batch`.

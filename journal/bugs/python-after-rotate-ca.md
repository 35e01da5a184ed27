# A running Python client failed after `rotate-ca`

**Found by** a model's independent test of the clients, against separate processes.

**Symptom.** From the second run of `rotate-ca` on, each new connection raised `untrusted_certificate`, although
`ca_file` was up to date.

**Cause.** The client read `ca_file` only in its constructor.

**Fix.** Each new connection reads the file. While it is missing or invalid, the previous authorities apply. Reading it
only after a failed verification was rejected: the client would keep trusting a removed authority.

**Cost.** One TLS context is built for each new connection.

**Test.** `test_each_connection_trusts_the_current_ca_file`.

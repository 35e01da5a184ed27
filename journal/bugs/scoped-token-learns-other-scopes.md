# A scoped token learned other scopes' names, keys, offsets and times

**Found by** models' independent tests of the Kafka connector and of the HTTP API, on release 0.3.0.

**How it showed.** The list of deployments had the `send_to` applications and the canary keys outside a producer token's
scope. Repeated seeks by time returned the offset and commit time of all 15 outputs of another key prefix.

**Cause.** The list was not filtered, and the seek's subscription had an empty prefix.

**Fix.** The list omits canary keys outside the prefix, and receivers that the token cannot describe. The seek uses the
token's prefix.

**Rejected.** Hiding the receivers from a token that can audit the application. A replay on the command line traps at a
send that the deployment does not permit, and `explain` shows each message's receiver anyway.

**Tests.** `a_seek_to_a_time_finds_only_outputs_of_the_tokens_prefix` in
`crates/cli/tests/cluster/interface/kafka/access.rs`.
`deployments_name_only_what_is_in_the_tokens_scope` in `crates/cli/tests/cluster/interface/native_tokens.rs`.

**A regression.** A model's independent test found that a seek with a rare prefix took 17 to 24 s, because each step of
the bisection scanned for it. The bisection now ignores the prefix, and one scan follows. Only that test's script
measured the time.

# A saved record was reported as not saved

## Found by

Two models' independent tests, of the core and of the clients.

## Symptom

After an unknown outcome, a retry with the same idempotency key got `not_saved`, and the record then appeared.
Separately, a gateway that stopped during a bulk call replaced the receipts of saved records with one `unavailable`
line.

## Cause

The clients and the gateway classified one request's transmissions, and reported that as the record's outcome. The bulk
call used the subscriptions' handling of an interruption.

## Fix

A refused record with an idempotency key has an unknown outcome, in Rust, HTTP and Python, unless it conflicts or every
attempt of the request is invalid. So has a transient refusal with an open HTTP producer. The error keeps its cause and
code, from which the Python client still reports `not_saved` for a key that it generated. A gateway that refuses a bulk
request before decoding it searches the body for keys in constant memory, so records without keys stay `not_saved`.

An interruption ends a call's wait as a timeout does, so every receipt is returned. A single call's wait also ends
there, and no longer outlives its token.

Looking the key up before a refusal was rejected: an earlier attempt can still wait in a frozen gateway, so no lookup
proves that the record will never be saved. The cost is that the first attempt of a record with a key is `unknown` on a
full disk too, and that a refusal waits up to 5 s for the rest of a bulk body.

## Tests

`a_shards_refusal_of_a_saved_record_is_an_unknown_outcome`, `a_gateways_refusal_of_a_saved_record_is_an_unknown_outcome`
and `a_stopping_gateway_returns_the_receipts_of_waiting_calls` in
`crates/cli/tests/cluster/interface/append_outcomes.rs`, and `clients/python/tests/test_outcomes.py`.

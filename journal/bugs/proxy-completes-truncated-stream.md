# Behind nginx, a truncated stream ended as if it were complete

## Found by

A model's independent test of the clients behind nginx.

## Symptom

After a gateway was killed, `subscribe(follow=False)` ended normally with about 60,000 of 300,000 outputs. So did `list_faults`.

## Cause

nginx uses HTTP/1.0 by default. Such a response ends with its connection, and the kernel closes a killed process's
sockets regularly. nginx then sent a valid last chunk.

## Fix

An HTTP/1.0 connection has `SO_LINGER` 0 until its response is complete, so every other close is a reset, and nginx aborts its
own response. This covers every endpoint and client, also `curl`.

A last line that marks success was rejected: existing programs take each line for a record, and an optional one protects only updated clients.

A TCP relay between the proxy and the gateway can turn the reset into a regular close. `proxy_http_version 1.1` is safe there too.

## Cost

Two system calls for each HTTP connection.

## Tests

`a_killed_gateway_resets_a_stream_that_has_no_framing` in `crates/cli/tests/cluster/interface/cursors.rs`.

# Idle connections made log nodes exit

**Found by** a model's independent test of resource limits, on release 0.3.0.

**How it showed.** With a limit of 4,096 open files, 4,200 TCP connections that sent nothing ended each log node within
9 s: it could not open its next WAL file.

**Cause.** The listener kept 4,096 sockets without a preamble whatever the limit, and any number in a TLS handshake.

**Fix.** Each of the two kinds gets an eighth of the limit, and above that the oldest is closed, so a real peer still
connects. No inbound connection, authenticated or not, is accepted into the last quarter of the descriptors. The kernel
assigns the lowest free descriptor, so that check needs no count of the process's files.

**Rejected.** Retrying an `open` that fails: commits would stop for as long as the connections last.

**Cost.** None at the packaged limit of 65,536, below 4,096 simultaneous handshakes.

**Test.** `crates/transport/tests/file_limit.rs`.

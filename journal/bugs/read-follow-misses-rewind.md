# `read --follow` mixed two histories

**Found by** a model's independent test of the clients, on release 0.3.0.

**How it showed.** An override rewound a shard while the command printed its backlog to a full pipe. It printed a removed
output, skipped its replacement and kept running.

**Cause.** The follower was created after the backlog, and took the fingerprint of its previous output from the new
history. Nothing compared the pages of the backlog with each other, an empty page was requested without end, and the
gateway's first page had the same gap.

**Fix.** Every page of outputs passes through `OutputFollower::accept_page`, which checks the previous output after a
route change. A page that was prefetched before such a change is checked itself. An empty page is an error.

**Cost.** Up to two more reads of one output after a route change.

**Test.** `read_follow_fails_after_a_rewind_during_its_backlog` in `crates/cli/tests/cluster/interface/rewound_readers.rs`.

# Responses, explanations and queries took a gateway above its memory budget

**Found by** models' independent tests of the HTTP API and of replay, on release 0.3.0.

**How it showed.** 100 unread bulk responses took 897 MiB of a budget of 256 MiB. Two explanations of a sliding window
of 100 KB took 2,297 MiB of 1,024. A `query` that emits in an endless loop took 1,081 MiB of 512.

**Cause.** Nothing was charged for a complete response, for an explanation's changes and parsed states, or for a call's
outputs.

**Fix.** A complete response above 32 KiB is charged to its token until it is written, and its connection is closed
after 60 s without progress. An explanation counts its changes toward its 16 MiB, and extends its replay's reservation.

The growth of a call's outputs extends that reservation too, which `outputs_grow_only_within_the_monitors_reservation` in
`crates/runtime/src/call.rs` tests. The endless queries then peaked at 486 to 500 MiB.

**Limit.** As with a large state, one result above half of the memory for large replays still runs, one at a time for its
token. With results of 60 MB and a budget of 256 MiB, one of three runs exceeded the budget. The probable cause is that the
allocator keeps the previous result's buffers for a moment. No accounting removes the limit: a guest's memory can exceed the
whole budget, and its replay needs all of it at once. A refusal would deny an audit that the manual promises and that succeeds on a
machine with spare memory. `a_query_of_a_large_state_stays_within_the_gateways_budget` is the expected failure.

**Cost.** A read gets 429 while its token's unread responses fill its share. An explanation with many changes has fewer
inputs on each page.

**Tests.** `unread_responses_hold_back_their_token` and `an_explanation_with_many_changes_ends_early` in
`crates/cli/tests/cluster/interface/memory_budgets.rs`, and `closes_a_connection_only_while_it_accepts_no_byte` in
`crates/gateway/src/response_charge.rs`.

**A regression.** A model's independent test found that a client which read 10 KB/s lost its response after 60 s. Progress
was the next chunk that the kernel took, and it takes none until a third of its 4 MB buffer is free. Progress is now the
count of acknowledged bytes, which is compared once in each timeout.

A later test found the same mistake in `states`, exports and searches, which ended after 30 s for a reader of 30 kB/s. They now
use the same rule, which `a_chunk_waits_while_its_connection_accepts_bytes` tests.

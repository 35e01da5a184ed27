# A restore's pause puts late inputs first, and endless messages hold its timers

**Found by** a model's independent tests of restores, on release 0.3. Both are open.

**Symptom.** An input that is first sent after a timer's deadline, in the pause, still cancels that timer. An endless
chain of messages holds every overdue timer until `pause APP`.

**Why the pause cannot decide.** In one history, a producer sent a cancellation before the deadline, the old cluster
acknowledged it and was lost, and the producer resends it. In another, the producer first sends the same bytes after the
deadline. The backup and the requests to the new cluster are equal, and the right results are opposite. Likewise, a
chain that has run for any number of messages can end with one that cancels the timer, or never end.

**Options for the drain.** With `--resume` nothing is resent, so a new input needs no mark. But an unmarked input fires
the overdue timers before the messages that were in flight at the restored time, which exchanges one wrong order for
another. Refusing appends to workloads with overdue timers until the drain ends would give both orders, and would let
one endless chain stop those producers. Neither was built.

**Tests.** The expected failures `wrong-late-input-cancels-overdue-timer` and
`hang-message-chain-holds-restored-timers`.

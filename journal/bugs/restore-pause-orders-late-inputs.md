# A restore's pause puts late inputs first, and endless messages hold its timers

**Found by** a model's independent tests of restores, on release 0.3. Both are fixed where the cluster has the evidence.

**Symptom.** An input that is first sent after a timer's deadline, in the pause, still cancels that timer. An endless
chain of messages holds every overdue timer until `pause APP`.

**Why the pause cannot decide.** In one history, a producer sent a cancellation before the deadline, the old cluster
acknowledged it and was lost, and the producer resends it. In another, the producer first sends the same bytes after the
deadline. The backup and the requests to the new cluster are equal, and the right results are opposite. Likewise, a
chain that has run for any number of messages can end with one that cancels the timer, or never end.

**Fix for `--resume`.** Nothing is resent there, so every append is new. A shard's leader refuses appends with a retryable error until its pause has ended.
Leaving them unmarked was rejected: they would fire the overdue timers before the messages that were in flight at the restored time, and their own messages
would still precede the receivers' timers. The drain of `resume --all` accepts appends as before, because they can be the last resends.

**Fix for chains.** A deployment lists its receivers, and a module its imports. `init` finds the applications that can neither set a timer nor send to one
that can, even indirectly, and records them in the cluster map. The drain ignores their work, and their appends never wait. A later deployment of one of them
voids the list. `resume --all` still waits for the applications that cannot send at all, whose backlog is finite.

**Cost.** With `--resume`, appends to the other applications wait for the backup's unprocessed inputs, for a gateway or `resume --all`, and for `pause APP`
if a chain can reach a timer. `init` reads the module of each deployment up to an application's first with timers.

**What remains.** A late input in the pause itself, and a chain that can reach a timer, for the reasons above. Such a chain also holds the timers of
applications that it cannot reach; releasing those needs a separate end of the pause for each, and was not built.

**Tests.** `new_inputs_follow_the_overdue_timers_of_a_restore_without_a_pause` and
`endless_messages_that_can_reach_no_timer_do_not_hold_the_overdue_timers`. The expected failures are `wrong-late-input-cancels-overdue-timer` and
`hang-message-chain-holds-restored-timers`.

**Later.** [Another attempt](../ambiguous-requests.md) has the current state of the remainder.

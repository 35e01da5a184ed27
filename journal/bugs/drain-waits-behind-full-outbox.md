# A full outbox kept a restore's drain from ending

**Found by** a model's independent test of the fix that orders new inputs after a restore's overdue timers.

**Symptom.** An application had 64 MiB of messages for one that was not deployed. After a restore the drain never ended, so the timers waited. With
`--resume`, every application that can affect a timer also refused appends.

**Cause.** The drain omitted undeliverable messages, but waited for the inputs whose steps the leader holds behind them.

**Fix.** A shard omits the inputs and timers of an application whose outbox is full and has no deliverable message. No step of it can send there, so it
cannot affect another workload's timer. `resume --all` already names such an application.

**What remains.** By the code, the drain still waits for steps that are held for a receiver's backlog or for the memory of timers, as it does for an endless
chain. `pause APP` excludes them.

**Test.** `the_drain_does_not_wait_for_inputs_behind_an_outbox_of_undeliverable_messages`.

# A wrong shard time expired history and idempotency keys

**Found by** a model's independent tests of the core log. It was the remainder of minority-of-wrong-clocks.md,
lagging-timestamps.md and wrong-clock-after-boot.md.

**Symptom.** After a boot, two fast clocks of five set the time 400 days ahead, and history and keys expired for good. After a day's
suspension, inputs were stamped a day early, and the correction expired their keys, so a retry was saved twice.

**Cause.** An age was the difference of two shard times, whether or not either could be trusted.

**Fix.** From format version 4, the leader marks each entry whose time is not within a minute of the clocks of half of all log nodes.
An interval of over a minute next to a marked entry adds nothing to an age (`shard-state/src/time_jumps.rs`). Once the time is confirmed,
the interval counts again for what was stamped before the first marked entry. An idle shard in that state commits every 30 s, so real
time still counts. A leader whose own clock has just jumped ahead confirms nothing until its samples of the other clocks are new.

**Rejected.**

- Expiring nothing while the time is unconfirmed. A time that is 400 days ahead stays so for 800 days, and the disks would fill.
- Counting only monotonic time. Every ordinary outage would then keep records readable past the horizon.

**Cost.** While the time is unconfirmed, an outage of the shard and one idle interval of up to 10 minutes extend the horizon and the keys'
lifetime by their length, and a retried key is not dispatched early. Each entry reads the clock samples once more.

**No fix exists for the timestamps themselves.** A node that has just booted knows the last committed time C and the reachable clocks.
In each row, both histories have a minority of wrong clocks, and the nodes observe the same in both.

| Reachable clocks | One history | The other | The leader |
|---|---|---|---|
| T, T, and one before C, of five | It is T, and one clock is late | It is before C, since all clocks were set back, and two are fast | Stamps T |
| T and C, of three | It is T, and one clock continues from the power loss | It is C, and one clock is fast | Stamps C |
| T, T and C, of five | It is T, and one clock continues from the power loss | It is C, and two are fast | Waits |

Any timestamp is wrong in one history of a row, and waiting stops a shard that has its majority in both. The first two rows continue,
because one of their histories needs only one wrong clock and no coincidence.

**Tests.** `shard-state/src/tests/time_jumps.rs`, `wrong_clocks_that_set_the_time_after_a_boot_expire_no_history` and
`a_key_outlives_the_correction_of_a_lagging_time`. The rows' expected failures are in `log/src/replica/clock.rs`.

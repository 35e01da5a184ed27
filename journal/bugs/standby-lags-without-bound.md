# A standby on a busy agent lagged without bound

**Found by** a model's review of the fix in takeover-replays-too-much.md.

**Symptom.** The standby takes its workload's snapshots, so they fell behind with it, and a takeover replayed the whole difference.

**Cause.** A standby that had once been ready stayed so, and a new owner always continued from its instance.

**Fix.** A standby reports when it is an estimated 2 s behind, and the owner then takes the snapshots. An assignment names the latest
snapshot, and a new owner restores that if it saves over 2 s. Both fields need format version 4 on the connection.

**Test.** `replay_bounds::a_standby_that_falls_behind_delays_neither_snapshots_nor_a_takeover`.

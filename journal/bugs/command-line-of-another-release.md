# Two commands failed between releases

**Found by** a model's independent test of upgrades, against separate processes.

**Symptom.** `deploy --allow-state-change` failed on a cluster of release 0.2 with "needs format version 3". That
release's `resume KEY --skip-input` exited 0 for a workload that was paused at a timer, and skipped nothing.

**Cause.** Only a newer metadata leader removed the allowance that version 2 implies. A skip must name its timer, and
the old client has no field for that.

**Fix.** The client removes the allowance while version 2 is active, after it has computed the change's id. The metadata
leader gives a skip from a client of 0.2 the index `ANY_TIMER_INDEX`, which the shard resolves to the timer that has
faulted at that offset. Refusing every skip from that client was rejected, because its skips of inputs work. Older shards
would not know the index, so this needs format version 4.

**Test.** `scripts/check-upgrade.py` runs both commands.

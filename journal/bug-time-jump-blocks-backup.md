# A shard whose time is in the future blocks `backup wait` and `backup verify`

**Found by** a model's independent test of the clock fixes. It is open.

**Symptom.** Two of seven clocks booted 800 days fast and set the time of one shard. `backup verify` did not return, and `status` gave the backup an age of
1,600 days.

**Cause.** A restore selects one time for all groups, so both commands wait until every group has passed the latest time of any.

**Why it stays.** Waiting for each group's own time would make `backup wait` confirm inputs that a restore omits, because they are stamped after the common
period. Moving the other groups to that time would fire their timers early. The trigger is [the open issue of fast clocks](bug-unconfirmed-time-expires-data.md),
whose row in the README has this effect. No code was tried.

**Test.** The expected failure `two_fast_clocks_of_five_set_no_time_after_a_boot` shows the trigger only.

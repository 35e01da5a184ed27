# A shard whose time is in the future blocks `backup wait` and `backup verify`

**Found by** a model's independent test of the clock fixes. The restore's omission is open, and no longer silent.

**Symptom.** Two of seven clocks booted 800 days fast and set the time of one shard. `backup verify` did not return, and `status` gave the backup an age of
1,600 days.

**Cause.** A restore selects one time for all groups, so both commands wait until every group has passed the latest time of any.

**Fix.** Both commands fail after their timeout if a group that follows its clocks is over a minute behind the awaited time, and name the two groups. With
seven processes, of which two booted two years fast, each returned after its 5 s.

From format version 4, a batch also records whether another group was over a minute ahead of its group and that group's clocks. If a group's last batch does, a restore without
`--restore-time` fails, and names the future group and the time that accepts the omission. The same seven processes showed that. The batches' times alone were no use: a
group that has lost its majority ends long before the others too. The clock of the restoring machine shows a future time only until it has passed.

**What remains.** A restore cannot keep the inputs with future timestamps, and omits them silently from a backup of an earlier format version. Also, the age is a difference of the log's times instead of elapsed time. The trigger is
[the open issue of fast clocks](unconfirmed-time-expires-data.md). None of these options was built:

| Option | Problem |
|---|---|
| Restore each group to its own end | Shard A sends a message after its last batch, and the future shard B saves it before its own. B then has a message that was never sent, and gets it again. Its timestamps say nothing about A's entries |
| Move the other groups to the future time | Their timers fire early |
| Restore the future shards to a time that they had reached before the others' common end | It needs the clocks' time in each batch, a bound on their skew, and one restored time for each group in the pause, the inherited segments and the expiry |

**Tests.** `only_the_future_time_of_some_groups_is_unreachable` and `only_an_explicit_time_omits_the_inputs_of_a_future_shard`. The expected failure
`a_restore_keeps_the_inputs_of_a_future_shard` shows the omission, and `two_fast_clocks_of_five_set_no_time_after_a_boot` the trigger.

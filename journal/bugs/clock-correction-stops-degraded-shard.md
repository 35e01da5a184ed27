# After a correction of the clocks, one dead node and one wrong clock stopped a shard

**Found by** fresh seeds of the simulator's restore variants, which alone set all clocks back: `restore` 4200000012 and 4200000095, and
`restored-payments` 4200000105. The bug was never released.

**Symptom.** All clocks were set back by ten minutes. Later one clock jumped ahead and a minority of the log nodes stopped. The leader
then proposed nothing until they returned.

**Cause.** The fix in lagging-timestamps.md lets a leader wait unless a clock is within a minute of the reference. After a correction,
the reference stays ahead of every right clock until they have caught up, so none could confirm it.

**Fix.** Each replica also keeps the reference of the clocks' last agreement, which can decrease. A clock near that one shows equally
well that no time was missed. It is stored beside the marks, in its own file so that the existing one keeps its layout.

**Wrong guesses.** All three seeds stall during an outage of the archive, which suggested the backup or the store's backlog. Undoing the
earlier fix would have brought back its duplicates.

**Cost.** One more small file for each lane in the mark directory, written when the agreed time steps by over 5 s.

**Tests.** `appends_continue_beside_a_dead_node_and_a_wrong_clock_after_all_clocks_were_set_back` and
`a_clock_that_was_set_back_with_the_others_confirms_the_reference`.

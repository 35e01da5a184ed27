# A replica on a slow link never caught up from checkpoints

**Found by** a model's independent test with a shaped link. Release 0.3 has it too.

**Symptom.** At 25 Mbit/s, a returning node received three times its store and installed 5 of 24 checkpoints. The next crash stopped 19 shards.

**Cause.** Six lanes requested 24 pieces of 1 MiB at once. A transfer failed if its piece took 5 s, although the bytes were arriving, and
its retry discarded every piece. Below 7 Mbit/s, the source's timeout of 30 s for an export would have done the same.

**Fix.** Received bytes extend a transfer's deadline, and sent TCP segments extend an export. The first attempt at each source keeps the
fixed deadline, because otherwise a slow source would hold a replica that has a fast one. After a piece has timed out, a shard's
transfers share a limit of four for the node. Other transfers have no such limit, so a catch-up on a fast link is unchanged.

**Tried.** The extended deadline alone installed 10 to 22 of 24 checkpoints. With 24 connections on a queue of 50 ms, many received
nothing for 5 s.

**Result.** At 25 Mbit/s, all 24 checkpoints are installed in 3 of 3 runs, with about 200 MB received for a store of 117 MB. With an emptied disk,
23 of 24 were installed in one run, whose second crash came after twice the store's transfer time, and all in one that allowed three
times. At 10 Mbit/s, all were installed in one run.

**Cost.** On a slow link, each shard still loses one attempt for each source. A frozen peer pins an export for 60 s instead of 30 s. If a source
freezes during a catch-up, the interrupted transfers are repeated four at a time.

**Tests.** `a_checkpoint_transfer_continues_while_a_piece_is_arriving` and `an_export_does_not_expire_while_a_piece_is_being_sent`. `a_slow_fetch_waits_for_a_permit_of_the_node`
covers only the counting, because the simulator has no bandwidth for connections to share. The
simulator's slow paths now keep their connections open and count segments.

**A bug of this fix.** A model's independent test froze the fast source once for 7 s. Every source had then failed, so the transfers stayed on
one with 1 Mbit/s, where the earlier code had finished in 15 s. Undoing the fix would bring back endless restarts, which need fewer faults.

Now a second, hedged transfer asks another source while a reply is overdue. It has the fixed deadline and accepts no damaged file, and the
first transfer to complete cancels the other. Abandoning the slow transfer for a peer that returns was rejected, because peers on a
congested link come and go. If the node's own link is slow, a hedged transfer takes a share of it for 5 s, at intervals that double, and
only one runs beside the node's four. The test is `a_checkpoint_transfer_returns_to_a_fast_source_that_was_frozen`.

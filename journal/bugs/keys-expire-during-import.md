# A repeated import saved lines twice if its keys expired while it ran

**Found by** a model's independent test of the fix in prefix-after-key-expiry.md.

**Symptom.** The second run of a pipe began 3 s before the keys expired and ended 3 s after. It saved five records again, and exited 0.

**Cause.** The check for expiry ran once, and trusted the run's earlier lookup of its first key. Besides, an idle shard's time lags by up to
10 minutes, so a lookup found keys in use that the next append's entry expired.

**Fix.** A run looks up the first key that it found in use again, after a commit that advances the time of that key's shard, and stops if it
has expired. A pipe does so for each batch until it has passed the earlier run's records. Then it stops checking, so a live pipe may
outlast the key lifetime.

**Cost.** Up to three commits and lookups for each such batch.

**A second fix.** Keys could still expire between that lookup and the append, because a pipe and a run with `--wait` sent their saved
records again. A record that a lookup finds is no longer sent, and its receipt comes from the lookup. With `--wait`, a file's saved
records are looked up a second time instead of sent, so their receipts need no memory.

**Tests.** `saves_nothing_after_the_keys_expire_during_a_pipe` and `saves_nothing_twice_if_the_keys_expire_after_their_lookup`.

**Later.** [An explicit design](../ambiguous-requests.md) replaced this second lookup and its remainder.

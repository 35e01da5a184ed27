# A second import after the key lifetime saved its lines again

**Found by** a reading of journal/repeated-appends.md, and then reproduced.

**Symptom.** Three lines, imported twice with one prefix and more than the key lifetime apart, gave six inputs.

**Cause.** An expired key is indistinguishable from an unused one.

**Fix.** From format version 4, a run first records the hash of its prefix and first record in that record's shard. A later run
with that hash is refused if the entry precedes the key lifetime and the run has new records.
Comparing the file with the stored inputs was rejected: the same lines under another prefix leave the same inputs and must
be saved, and a producer token cannot read inputs.

**What failed.** The first version refused only if the first record's key was unused and its workload had received an input. A model's
independent test of the clients showed that a run can save every line but its first, as when that line exceeds a quota, and was then saved
again. Both conditions are removed, so a run that saved nothing also needs another prefix after the key lifetime.
That lifetime counts from the first run, so a later run's keys can still be live at the refusal. The manual and the error say so.

**Cost.** One read and one commit for each run with new records. A script that reuses a prefix every few days for files with the
same first line now needs a new prefix each time.

**What remains.** A shard keeps the last 1,024 imports of each application, because every checkpoint holds them. It cannot
recognize an earlier one, one from before version 4, or one with another first line. `remembers_an_import_after_many_later_ones` is
the expected failure.

A bounded state cannot tell all earlier imports from new ones, so a larger or denser table only moves that limit. Without the first
line in the hash, an edited file and an unrelated one under a reused prefix would both be refused, and release 0.3 accepts the second.

**Tests.** `saves_nothing_after_all_keys_have_expired` and `an_import_expires_although_its_first_record_was_not_saved`.

**Later.** [An explicit design](../ambiguous-requests.md) replaced this table and its remainder.

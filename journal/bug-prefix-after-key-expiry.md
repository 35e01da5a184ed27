# A second import after the key lifetime saves its lines again (open)

**Found by** a reading of journal/repeated-appends.md, and then reproduced.

**Symptom.** Three lines, imported twice with one prefix and more than the key lifetime apart, gave six inputs.

**Cause.** An expired key is indistinguishable from an unused one.

**Fix.** None. Comparing the file with the stored inputs was considered: the same lines under another prefix leave the
same inputs and must be saved, and a producer token cannot read inputs. Only keeping the keys tells the cases apart,
which is what `idempotency_key_lifetime` sets.

**Test.** `saves_nothing_after_all_keys_have_expired`, which is expected to fail.

# A Python read stayed on a frozen gateway

**Found by** a model's independent test of an earlier fix, [for slow reads](python-slow-read.md).

**Symptom.** Behind one URL, a read whose first two attempts reached frozen gateways failed after `timeout_s`.

**Cause.** The second attempt received the whole remaining time.

**Fix.** That attempt still does, on a thread, and one short attempt at a time runs beside it. The first result wins.
No sequence of timeouts serves both cases: within 30 s, a read of 20 s needs one long attempt, and two frozen gateways
need three short ones.

**Cost.** A read that takes over 12 s can run twice at the same time.

**Test.** `test_a_read_leaves_several_frozen_gateways_behind_one_url`.

# A second override deleted the inputs that a lost majority had saved after the first

**Found by** a model's reading of the fix in overridden-majority.md. The rule that had the bug was never released.

**How it showed.** A lost majority started with its disks and acknowledged an input. The group was then overridden again. When
a replica of that majority reached the survivor, it deleted itself, and `status` reported no fork.

**Cause.** The replica compared its last input with the group's latest rewind in the cluster map. Any later override or
`force-confirm` moves that time past the input.

**Fix.** The notice of an override lists when each epoch of the sender's history started. The replica compares its last input
with the first of them that its own history lacks. It uses the map only if the sender runs release 0.3.

**Cost.** None. A returning node no longer waits until the metadata group has recorded the override.

**Test.** `a_second_override_deletes_no_input_that_a_lost_majority_saved_after_the_first`.

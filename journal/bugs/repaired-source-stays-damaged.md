# An object of the source stayed damaged after it was put back

**Found by** a model's independent test of restores. Release 0.3 has it too.

**Symptom.** An object was damaged while a restored cluster copied it, and was put back. Every replica reported a damaged file until its restart, and
the copy never completed.

**Cause.** A damaged file was never fetched again, and no peer had a copy.

**Fix.** Once no other file remains, a replica fetches the damaged ones again. The damage of a remote file ends with its verified copy.

**Cost.** One download in each `scrub_interval` while an object stays damaged.

**Test.** `copies_a_damaged_object_once_it_is_put_back`.

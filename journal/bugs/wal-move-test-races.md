# The test of a WAL's move failed now and then

**Found by** repeated runs of the process tests on a loaded machine. Neither cause is in the current product.

| Symptom of `moves_the_wal_and_refuses_an_unmounted_volume` | Cause | Change |
|---|---|---|
| The previous directory still had WAL files, in 1 of 144 runs | A node listens before it moves its WAL, and the other two served the input | The test waits until that directory is empty |
| The last start of a node had no vote, in 5 of 300 runs, all within 15 s | A log node of release 0.3 on the same host deletes the marks of a node whose data directory is absent. Beside such starts, 5 of 8 runs fail | None. The checks run no earlier release beside this test |

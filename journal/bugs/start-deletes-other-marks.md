# A starting node deleted another node's marks

**Found by** a process test that failed now and then, and a model's independent test of the core.

**Symptom.** While a stopped node's data directory was absent, as below an unmounted disk, another log node of that host and user started.
The first then needed a majority to rejoin, although its disk and its host's memory were intact. Tests that move a data directory could
fail beside any other test.

**Cause.** Each start freed the marks whose data directory did not exist.

**Fix.** Only the marks of a cluster from `dev` or `bench` are freed, and only when its node's configuration directory is gone. Removing the
mechanism altogether would fill a container's small `/dev/shm` during the tests.

**Test.** `removes_only_the_marks_of_stopped_nodes_of_deleted_local_clusters`.

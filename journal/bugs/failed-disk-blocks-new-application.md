# A failed data disk kept a new application from running

**Found by** a model's independent test of the core under disk faults.

**Symptom.** One log node's data disk failed beside a working `wal_dir`. A `deploy` of a new application timed out, and that node's shards
ran it only 46 to 52 s later. Release 0.3 does the same.

**Cause.** A leader installs an application once its node has stored the cluster map that names it. Only a pending checkpoint counted as
evidence of a failed disk, and the next one was up to a minute away.

**Fix.** An unstored application counts like a pending checkpoint, so the leader hands over after 5 s.

**Rejected.** Counting it as an outage of the metadata group: that hands over to any node, so full disks on all of them would cause endless elections.

**Tests.** `a_leader_that_cannot_store_a_new_application_hands_over` and `an_application_that_no_node_can_store_causes_no_election`.

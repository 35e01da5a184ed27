# A long history of deployments broke listings and stalled a shard

**Found by** a model's independent test of storage and memory limits.

**Symptom.** After 512 workloads had each failed 70 migrations with a long reason, `states`, `verify` and `deploy` failed.
Separately, 20,000 workloads that woke after 1,000 deployments stalled their shard for 22 s, and took a log node to 2 GiB.

**Cause.** A page of a listing was bounded by its count, and each description holds the workload's whole history. A woken
workload gets one boundary for each deployment that it missed, and the search for withdrawals scanned all later
deployments for each of them.

**Fix.** A page also ends at 4 MiB. The client asks for that bound, because an older one takes a short page for the last.
The withdrawals are collected in one pass.

The other application then still waited 29 to 41 s on three cores. The CPU time of each thread showed two more causes:

| Change | Its wait |
|---|---|
| None | 40.6 s |
| An agent charges an application for looking up the programs of due boundaries. Each retry looked up 1,000 for the cost of one run, so a poll took seconds | 16.8 s |
| And a leader repeats the skipped assignments of each application in turn. The other application's one had waited behind 20,000 | 8.9 s |

**What remains.** The boundaries themselves: about 64 bytes for each workload and deployment, which no budget counts and no
trim removes. A log node still peaks at 1.6 GiB, and takes seconds to create them. Counting them would free nothing, because they are
never removed: the budget of the tables refuses new workloads, but no input of an existing one. To store a run of them as a range changes what agents, audits and exports read, and was not attempted.
`the_memory_of_a_woken_workload_is_accounted` is the expected failure.

**Tests.** `workloads_whose_failed_migrations_exceed_a_frame_are_listed`, `workloads_that_wait_for_many_modules_yield_the_event_loop`,
`an_assignment_does_not_wait_for_all_those_of_a_neighbor`.

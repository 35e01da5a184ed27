# Two fault tests failed beside other disk load

**Found by** a run of the process tests beside many other clusters that used the same disk.

**Symptom.** In one minute, `survives_random_faults` timed out, and `poisoned_workload_does_not_starve_its_neighbors` stalled for 15.6 s.
All three log nodes reported each other's groups as silent, in the same bursts.

**Diagnosis.** One run of both tests for each condition, on five cores:

| Condition | `survives_random_faults` | The other test |
|---|---|---|
| Data in memory, 25 busy loops on those cores | Passes | Passes |
| One file system for all nodes, frozen for 0.6 s at a time with gaps of 20 ms | Stalls of 15 to 19 s | Passes |
| The same, frozen for 1.5 s at a time | The original timeout | Passes |

So a stall of the one disk under all three replicas reproduces the first failure with its log messages, and a lack of CPU does not. The second
failure was not reproduced, but had the same messages at the same time.

**Fix.** None: no majority has a working disk in that case. The tests' limits are unchanged, and they need a disk that nothing else saturates.

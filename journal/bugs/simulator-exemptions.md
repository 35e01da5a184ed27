# Exemptions in the simulator and the model hid cases from their checks

**Found by** a model's review of the project's journal and tests.

**Symptom.** None in the product. Several checks had been narrowed when a seed failed, and stayed so after its cause was fixed.

| Check | Before | Now |
|---|---|---|
| Progress beside an early outage | Excused while the metadata group was down and a shard lacked any application | Required |
| Subscribers before the archive's outage | The wait ignored its timeout | It fails, unless outputs were trimmed before a subscriber had them |
| A subscription from `Earliest` with a short horizon | Could start anywhere | The inputs of the omitted outputs must be past the horizon |
| `payments`, `restored-payments` | No idempotency keys in the other traffic, and no short horizon with restores | Both. That traffic stops its retries when a long pause expires its keys |
| An archive outage in `waits` | Started after the first backup, whose wait had no timeout | Half of the seeds do not wait, and the wait has a timeout |
| The consensus model | Changed one voter at a time | Random paths also change to any three or five nodes in one step |

`propose_membership` no longer asserts that a change has one voter, because joint quorums make any size safe. With only the latest
membership's quorum, the new paths lose a committed entry at seed 45. Enumerating every state of such a change did not end in 100 s on three cores.

**Kept, because they excuse no promise.**

- No restart exposes latent damage beside a stopped minority, and new faults wait for convergence. Either would be a second failed replica.
- A stall of replicas that cannot prove their disks. See unproven-majority-waits.md.
- A group without offsets is removed when the clocks pass its lifetime, and a record can repeat after the lifetime of its producer or key.
- `NoCommonTime` for a time that no leader has reported. The reported periods have their own check.

**Tests.** `crates/sim/tests/simulation.rs`, `reports_each_kind_of_wait_across_clock_steps_and_leader_changes` and
`holds_on_random_paths_with_faults_of_every_node`.

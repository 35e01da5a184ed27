# Planted bugs

Each bug was a temporary patch to the product. The table gives the result of simulation seeds 0 to 199 with it.

| Bug | Patch | Failed seeds | Checks that failed | Also caught by |
|---|---|---|---|---|
| Acknowledge before fsync | The WAL reports submitted batches as durable | 6 | `ReplicaAgreement` 2, `Liveness` 2, `Durability` 1, `Linearizability` 1 | |
| Skip the tail condition | A step commits whatever position it expects | 81 | `NodeExit` 71 (the store asserts record order), `Liveness` 7, `Outputs` 3 | Fencing model |
| Omit the input cursor | The condition ignores `next_input_offset` and `chain_hash` | 17 | `Liveness` 17 | Fencing model |
| Vote while unconfirmed | Every starting replica trusts its disk | 4 | `ReplicaAgreement` 3, `Durability` 1 | Old-disk scenario, restart model |
| Skip deduplication after a leader change | A retry that is applied in another term is saved again | 38 | `Deduplication` 38 | |
| Read from a deposed leader | A read barrier completes without a majority | 11 | `Linearizability` 11 | |

In these runs seed 3 also failed a lower bound on timestamps that was too strict, with or without a patch. It is not
counted.

After half of the seeds became targeted, the six bugs were planted again on commit 5b5d8c7. Of seeds 0 to 199, they
failed 13, 60, 14, 16, 83 and 5, in the table's order. This time the fifth patch saved every retry again. Targeted seeds
caught 8 of the 13 early acknowledgements, 10 of the 16 trusted disks and none of the stale reads.

## The first attempt missed two

With faults at purely random times, 200 seeds caught neither the early acknowledgement nor the stale read.

- A write is pending for under 3 ms, so a power loss almost never fell between an acknowledgement and its fsync. Now half
  of the faults follow an acknowledgement at once, and a third of the runs add 10 ms to every write.
- A resumed leader heard of the new term before it answered a read. Now one fault resumes it cut off from its peers and
  reads from it at once.

## Patches that are not bugs

Ignoring only `output_tail`, or only `next_input_offset`, failed no seed. `chain_hash` covers every input and output, so
equal hashes imply equal offsets. The patches above therefore remove the hash too.

## Early dispatch

A shard does not check which inputs a step consumed, so an agent that keeps anything from an uncommitted input commits
wrong outputs. The first of these bugs was caught by only 2 of 1,000 seeds, because an idempotency key stops the
forecast. A third of the seeds with a long horizon now use no keys, and one fault cuts a leader off from its peers and
then appends.

| Bug in `Slot::detach_leader` | Failed seeds of 1,000 | Checks that failed | Also caught by |
|---|---|---|---|
| Keep the instance | 12 | `Outputs` 7, `Liveness` 5 | `leader_is_partitioned_from_peers_but_not_from_clients` |
| Keep an instance that is in a job | 1 | `Outputs` | |
| Keep the queued inputs | 3 | `Outputs` | |

The [input digest](input-digest.md) has since made all three harmless.

## Real processes

| Bug | Test that failed | Reported as |
|---|---|---|
| Shard replicas trust their disks; the metadata group is unchanged | `old_disk_forms_no_majority_with_lagging_peer` | Shard 0 has a leader |
| The same, and a corrupt WAL is truncated as if torn, with the usual log line | `corrupt_disk_forms_no_majority_with_lagging_peer` | Shard 0 has a leader |
| A time before the horizon is answered | `owner_freezes_and_then_crashes` | 3 `AuditHorizon` violations |
| The horizon is 100 ms too short | `clocks_are_one_hour_ahead` | 13 `AuditHorizon` violations |
| A deployment takes effect one input late | `owner_freezes_and_then_crashes` | 45 `OrderedUpgrades` violations |
| Unreachable clocks are not extrapolated, as before the fix | `clocks_are_one_hour_behind` | 1,924 `ValidTimestamps` violations |

## Consensus

The model of 0.1's rule had switches for its bugs, and they were deleted with it. `scripts/check-planted-bugs.py` now patches copies of
the consensus crate, builds them in parallel, and requires a named test to fail on each of 16 bugs. Switches in `RaftNode` would
have needed no builds, but would have put 16 unsafe branches into the code that safety depends on. A patch that no longer applies
fails the script.

A model check finds 7 of the bugs, a scenario file 8, and a scripted test one. The default model bounds miss a candidate that ignores a
pending membership, and 2,000 random paths miss a new id that forgets its node's vote; only scenario files find those two.

Four simulation seeds had been kept as regression tests. They asserted nothing about the state that they were named for, and any
change to the draws gives a seed other faults. Each is replaced by a test that builds its state.

| Seed | Test |
|---|---|
| 76050055 | `scenarios/generations.txt` |
| 77240758 | `protocol/generations.rs` |
| 72031148 | `replication_tests/damage.rs` |
| 72014488 | `keeps_an_expired_segment_until_the_last_checkpoint_that_names_it_expires` |

# Rolling upgrades from one release only

**Problem.** Release 0.4 could run beside nodes of 0.2 and 0.3. About 86 lines of the leaders, the client and the metadata group chose a
behavior by the active version, three known issues existed only in such clusters, and the CI built three old releases. Every redesign of
0.5 would have had to keep those branches working.

| Option | Verdict |
|---|---|
| Keep versions 2 and 3 live | Each new protocol needs three fallbacks instead of one |
| Convert old data offline | A second path through every format, and no way to open an old backup in place |
| Run versions 4 and 5, and open anything older by a full stop | Chosen. It generalizes what 0.3 did for version 1 |

Old entries still apply as they did. A leader's first entry activates version 4, and a group refuses requests until then. That one gate in
the shard and one in the metadata group replace the branches.

**The refusal.** The lanes' refusal of older peers came after the node had recovered its WAL, which writes. A log node whose stored map is
below version 4 now probes the other log nodes first, and exits if one is older and no peer knows a later map. Waiting instead of exiting
was rejected: all nodes of a full stop would wait for each other unless they listened, and listening needs the lanes. The probe cannot see
an unreachable old node, so the lanes' refusal stays.

**What the tests lost and kept.**

- Seven process tests produced faults in a live cluster of version 2. They concern old data, so release 0.4.0 wrote that data once, and
  three tests start from it. A wrong guess: the fault that had passed the audit horizon was expected to be `expired`. No trim had removed
  it, so version 4 reads and redrives it. No test now covers a fault that a trim of an earlier version has removed.
- The simulator needs deployments with the timers of version 2, which upgraded clusters still run. A client with a log node's identity
  restores one, as a shard does after an override.
- The fixtures of 0.1 to 0.4 were written by killed single nodes. `check-upgrade.py` adds three log nodes of 0.4 that are killed under load
  in versions 2 and 3.
- The refusal and that full stop were also run once each with the executables of 0.1, 0.2 and 0.3, and passed. The CI does not build those.
- The generator of the encoding samples had not been kept. It is now in the repository.

**What remains.** `consensus/src/generations.rs` stays, because a mark that release 0.1 left on another host still needs it after a full
stop. The metadata group's `volatile_results` serve only changes without an expected state.

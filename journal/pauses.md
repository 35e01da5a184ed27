# Pauses, withdrawals and faults

## Problem

An exceeded limit rejected the input and rolled back the growth that caused it, so one `HashMap` resize rejected every
later payment while `status` reported a healthy cluster. After v1, a bad v2 and v1 again, a dormant workload still migrated
through v2. Nothing listed the lost inputs or could append them again.

## Who decides a pause

| Option | Result |
|---|---|
| The runtime stops, and the agent requests a pause | Not built. The policy would be part of execution and of the program's digest, and the agent would need a state between a migration and its input, with its own retransmission |
| **The agent rejects as before, and the shard refuses that step and pauses** | Chosen. Replay needs no policy, and the step's whole condition, with its input digest, covers the decision |

The shard can pause only at the start of a step, so the agent cuts steps at faults. The first version cut at every fault,
which made one step for each input of a guest that always traps. A step that starts with a fault may now contain more of
that kind: either the first one pauses, or none does.

The agent continues to fold until the new revision reaches it, so it can run one more expensive input in vain.

The first design released a paused workload's agents. Live queries and the snapshots that trimming waits for then needed
exceptions. An assignment whose input tail is the paused offset needs none: the workload looks idle. With 40,000 paused
workloads, the seven processes used 84 CPU ticks in 4 s, against 72 when all were idle (one run each).

## Changes for a whole application

A withdrawal or a pause changes one value in the application's state. A workload adopts it at its next input or step, so
no entry visits all workloads. Paused workloads have neither, so a derived index lists them and each entry reviews 256.
A deployment resumed 40,000 workloads and processed their 200,000 inputs in 1.1 s.

Directives pass through the metadata group, like deployments. A request straight to each shard would have been one hop
shorter, but would miss a shard that is down, repeat a skip on a retry, and need a separate write to the administration
log. They were first numbered densely; after a rewind of the metadata group, shards would then ignore as many new
directives as were lost. Their ids now derive from the time.

Promotions and rollbacks add deployments instead of changing them, so a workload's ids only increase and the stored
format of boundaries stays. "Deploying an earlier module withdraws everything since" was wrong for v1, v2, v3, v1, v2, v3: a
dormant workload would go from v1 straight to v3. A return to a withdrawn module keeps that module's predecessors.

## Where faults are kept

| Option | Result |
|---|---|
| A replicated table with one row for each fault | Not built: unbounded, and a bad release adds 250,000 rows per second |
| A kind in the stored output record | Not built: another segment format, and no answer for stored history |
| **The reason's text classifies; each workload keeps up to 64 ranges and one closed offset** | Chosen. Listing 200,000 faults of one workload took 0.3 s |

The text is fixed by the chain hash anyway. A guest's own reason can repeat its input, so a producer could have paused a
workload with the text of a limit; the runtime prefixes such a reason. The closed offset makes a redrive exactly-once with no
state for each request. Its cost is that faults close in order only.

A copy's link is a run of offsets in the workload's state, because input records are hashed and have no field for it. That
suits redrives, which are rare. An origin on most inputs would have to be stored with the record.

## Checks

The fencing model with up to three decisions has 6,275,212 states and no violation (the test suite uses two), and fails without
the revision or the pause check. The simulator found a real bug at seed 5: the shard still derived a position's deployment
by counting migrations, which assumes consecutive ids.

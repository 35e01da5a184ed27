# The input digest

A step named the position that it started from, but not the inputs that it consumed. An agent that kept anything from
an input that never committed could therefore commit wrong outputs ([planted-bugs.md](planted-bugs.md)).

The shard must check the inputs of a step that ends at any offset, on every replica and without a disk read. A paused
workload can have millions of waiting inputs, and those from before the activation were never hashed.

| Option | Verdict |
|---|---|
| A running hash at the input tail | Checks only steps that end at the tail |
| A hash for every waiting input | 8 bytes for each in memory and in every checkpoint, without a bound |
| Hashes at sparse offsets | Steps also end at output limits, snapshot points and faults, so the agent would have to read ahead to the next one |
| A check on the leader, before it proposes | Costs the log nothing, but trusts the leader's prediction of offsets and timestamps. An input could then never share an entry with its step unless that prediction is certain |
| Bounded hashes of the newest inputs; the leader reads older ones | Chosen |

Only the last was built. The digest is a sum of 64-bit hashes, so it does not depend on where steps end, and adds 8 bytes
to a step. A workload keeps up to 32,768 hashes, or 32 after five seconds without progress, and one without allocating.
For older inputs the leader reads the committed records on its pool, and proposes their digest with the step. It starts
doing so at a workload's first refusal, so that it need not decode the steps of ordinary reports.

XXH3 suffices: the check is against faults of trusted agents, and a collision needs two inputs at one offset with
timestamps that no producer chooses. The expected chain hash could be added into the same 8 bytes, which would remove
33 bytes from a step.

## Results

Each defect is now a setting for tests, and `tailfold-sim --variant` runs it. Seeds 0 to 1,999:

| Defect | Failed seeds before, of 1,000 | Failed seeds now, of 2,000 | Refused as divergent |
|---|---|---|---|
| Keep the instance | 12 | 0 | 69 |
| Keep an instance that is in a job | 1 | 0 | 0 |
| Keep the queued inputs | 3 | 0 | 12 |

The seeds did not reach the second defect, so a scripted scenario forces each of the three. The early dispatch model
holds with the digest under each of its three broken rules, and is refuted without it.

At 250,000 inputs/s, a whole rolling upgrade had 2,088 to 2,637 refused steps, which include those whose inputs were
waiting at the activation. A backlog of a million inputs of one workload drained with 6 refused steps, and `verify` passed.

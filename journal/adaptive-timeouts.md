# Fixed and adaptive timeouts

## Problem

Fixed timeouts of 100 and 300 ms were most of the stall after a freeze: 127 ms for an agent and 380 to 393 ms for a leader.
The targets, 50 and 150 ms, need timeouts that a busy host exceeds all the time.

## Comparison

The fixed values are `--tuning dispatch.hedge_timeout_ms=N --tuning replication.election_timeout_ms=N`. The noisy runs are
`bench --rate 50000 --agents 12 --duration 20s` without a fault, three of each in turn, on 32 cores with a load average of 120 to 165.

| Timeouts | Quiet: frozen agent, frozen leader | Noisy: elections | Noisy: hedges | Noisy: longest stall, ms |
|---|---|---|---|---|
| Fixed, 100 and 300 ms | 127 and 380 to 393 ms (version 0.1) | 0, 0, 0 | 0, 0, 0 | 355, 413, 266 |
| Fixed, 20 and 76 ms | Not run; these are the adaptive minimums | 32, 56, 10 | 48, 19, 34 | 1,148, 668, 338 |
| Adaptive | 47 to 54 and 131 ms | 0, 0, 0 | 0, 0, 0 | 406, 399, 293 |

Six minutes at 100,000 inputs/s with 12 agents, each run on its own 8-core virtual machine, with eight busy loops for the middle three:

| Timeouts | Elections | Moves | Hedges | Refused steps | Longest stall, ms | CPU-s per million inputs |
|---|---|---|---|---|---|---|
| Fixed, 20 and 76 ms | 42 | 0 | 1,034 | 64,712 | 1,541 | 40.1 |
| Adaptive, two runs | 0, 0 | 0, 0 | 17, 23 | 583, 774 | 204, 275 | 38.2, 36.8 |

## Design

The timeout is a multiple of a windowed maximum. A mean and a deviation, as in TCP or a phi accrual detector, were not tried: with
500 samples per second, a pause in every few seconds hardly moves either, and only those pauses cause errors. The short window lets
a cluster forget its start. The long one holds only delays that came close to a suspicion.

Heartbeats stay at 50 ms, because a loaded link has a frame every 2 ms anyway. The minimum of 76 ms lets a load stop without an alarm.

## What failed

| First version | Symptom | Change |
|---|---|---|
| Learn from every delay below the maximum | An agent that froze for 200 ms in every 400 ms was hedged once, and then kept its workloads | A delay of 150 ms is a failure and teaches nothing |
| A frame from the leader ends a follower's suspicion | A frame between the pre-vote and the vote renewed the voter's lease, while the candidate's term deposed the leader: 687 ms in the simulator | A voter that shares the suspicion ignores the leader for the length of an election |
| A paused process waits one more timeout | After a pause of all nodes, followers that resumed 100 ms before the leader replaced it | Up to 250 ms more |
| An agent recovers when its oldest batch is younger than 100 ms | With a timeout of 31 ms, one agent was suspected twice in 2 ms | The link's own timeout applies |

The hedge budget now counts only agents that recover. A lost zone could otherwise spend it on real failures.

## One follower's long timeout

On separate machines, four of five frozen leaders lost some shards only after 400 ms. In three of them, the other follower had suspected
the leader after 65 to 115 ms. A pause of one receiver raises that link's timeout for minutes, and an election waited for the longer one.

A follower that receives a pre-vote now ignores its false alarms. In the simulator that case fell from 371 ms to under 200 ms.
Where both followers remember a pause, the election still takes 400 ms.

The first version replaced a leader with recurring pauses twice. Only the election's winner had learned the pause's length: the resumed
leader became a follower and sent the other one nothing for 500 ms more. A lane now contacts every peer after a pause.

## Hedges in the stability run of release 0.2

The 30-minute run on commit cf4b9a4 had 122 hedges. About a quarter of them occurred while 190 MB of unrelated files were copied to every machine.

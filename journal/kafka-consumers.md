# Kafka consumers, and the gateway in the simulator

Release 0.2 skipped outputs of an idle application, evicted a busy consumer when its gateway restarted, and gave records no
timestamp. No test found these, because the simulator ran no gateway and no run was longer than a few minutes.

## Running the gateway deterministically

| Option | Result |
|---|---|
| Rewrite the Kafka server as a state machine without I/O | Not built: 3,000 lines of async code, and client models are far shorter as async code too |
| A trait for spawning, sleeping and the clock | Not built. It gives exact deadlines, but touches every file, and one direct use of Tokio breaks it |
| Tokio's paused clock, one current-thread runtime for each process | Chosen. The server changed in two `select!`s and two random draws |

Each poll advances the runtime's clock and runs its tasks until `on_thread_park` reports that all wait. Tokio does not report its
next timer, so the process is polled every 10 ms. Tokio also catches the panics of tasks, so a panic hook ends the run. A seed took
0.7 to 1.4 s on an overloaded machine.

Lifetimes pass by jumps of the wall clocks alone. A jump of the monotonic clock would end every session and connection, and the
checker could then require nothing of a member, nor keep a day-old producer on one connection. A jump is at most 3 days, so that a
live group is renewed in between. A jump removes a group without offsets, which the checker excuses.

## An idle application's offset

An offset counts the outputs of all applications. 0.2 accepted an offset before the horizon only while the application had no later
output, so the first new output made it out of range, and the default reset skipped to the end.

The first sweep found a sibling that nobody had reported. In 3 of 40 seeds the simulator's own native subscription stopped, because
cursors were refused for the same reason. Both now use `Watermarks::resolve_start`.

| Option | Verdict |
|---|---|
| Move idle consumers to the shard's tail with control batches | Helps only a group that runs and commits, and its lag is never 0 |
| Always resume at the horizon | Skips expired outputs without an error; see the last table |
| Record only gaps longer than some duration | Refuses a consumer early by up to that duration |
| Record each application's gaps, and keep those that contain a mark of `OutputTimes` | Chosen. Exact whenever the horizon is at a mark; at most two gaps for each mark and application |

The horizon can also be at the end of a segment, between two marks. An offset is then refused early if the outputs before and after
it both lie in the one interval between marks that contains the horizon, which is at most 1/512 of it.

## A change of coordinator

The reported cause was that a new coordinator replaced each member's rebalance timeout with its session timeout. Storing that timeout
stops the eviction, but the forced rebalance would still stop every other member until the busiest had finished its batch. So the shard
also stores the assignments, up to 64 KiB for each group, and the new coordinator continues the generation. A rebalance that the old
one had begun starts again by itself: a new member joins again, and one that has left times out.

Reading the coordinator's loop showed a sibling. After a freeze, or a write that waited for its shard, it expired the members whose
heartbeats it had not read or answered meanwhile. Its clock for members now stops at its next deadline, at most 1.5 s ahead.
Excluding the time of every write was the first idea, but then a group that commits continuously would never expire a member.

The first checker could not see this, because it excused any eviction after a session without an answered heartbeat. A phase in
which all gateways or all log nodes freeze for 16 s, without other faults, now excuses none.

`ListGroups` was divided among the gateways by coordinator, so a group that moved between two of a tool's requests was in neither
answer. It is now divided by shard. Listing everything on each gateway was rejected, because a client may concatenate the answers.

## Timestamps and rejections

| Source of the timestamp | Verdict |
|---|---|
| The marks of `OutputTimes` | Free, but late by up to 19 hours at the default horizon, and it changes as the marks are thinned. Used only for outputs from before format version 3 |
| The input's timestamp | The shard does not have it when a step commits, and it does not increase within a partition, so a seek cannot bisect |
| The commit time in milliseconds, after each stored output | Chosen |

`measure_store --inputs 1000000` stores 66.9 bytes for each input with the time and 64.9 without. A subscription's output grows by 7
bytes. That nearly starved 0.2 subscribers: the leader charged credit for the new size, and they return it for the old one. Credit
is now measured in the subscriber's version.

A rejection's value was null, which sinks take for a deletion. It is now the JSON object of the HTTP API. An empty value would
hide the cause, and a separate topic would hide rejections from existing consumers.

## Reverted fixes

Each fix was reverted alone on commit 74038fe, with `--variant kafka --first-seed 5000`. The unchanged code passed all 100 seeds.

| Change | Failed seeds | First seeds | Violation |
|---|---|---|---|
| An offset before the horizon is out of range | 11 of 100 | 5009, 5026, 5028 | Out of range without an expired output |
| Such an offset is always accepted | 11 of 100 | 5003, 5005, 5017 | A skipped output |
| A new coordinator rebalances with session timeouts, as in 0.2 | 4 of 100 | 5004, 5025, 5073 | Evicted 1 to 2 s after a heartbeat |
| It keeps the assignments, but not the rebalance timeouts | 4 of 100 | 5004, 5025, 5033 | The same, in the next rebalance |
| The members' clock runs during a stall | 4 of 100 | 5031, 5043, 5045 | Evicted after a freeze |
| No timestamp | 20 of 20 | 5000 | The record differs |
| A null value for a rejection | 16 of 20 | 5000 | The record differs |
| A seek returns the shard's lower bound | 18 of 20 | 5000 | Another offset or timestamp |

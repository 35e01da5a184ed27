# State queries in a history of 500 million inputs

## Problem

The audit targets had been measured only on 20 to 48 million inputs. The first history of 501 million was
written on a machine with a load average near 100, so the cluster was overloaded for minutes at a time.
That accident found a fault that the short, healthy runs had hidden. All figures are from that shared
machine, with one replica and an empty page cache.

## Snapshot gaps

Queries of the largest merchant had a p50 of 56 ms, a p99 of 2,371 ms and a maximum of 2,898 ms, which is
a replay of about 3 million inputs.

A shard accepts a snapshot only at a position that a step declared, and it remembered the last four. A
busy ledger declares one every few hundred inputs. One slow commit gives it a standby, which then takes
the snapshots. A standby that was a few thousand inputs behind had each snapshot refused. It also
remembered only one point, so it skipped all others while it caught up.

| Guess | Experiment | Largest gap, in inputs |
|---|---|---|
| Any overload causes gaps | 900,000 inputs/s on four cores | 15,000: wrong |
| A hedged second owner commits the steps and takes no snapshots | A slow agent, a flapping agent, two owners | 2,000 to 10,000, and the same when every owner takes snapshots: wrong, and not kept |
| The shard forgets points too early | 1 MB of state at 500,000 inputs/s, with 4 and with 1,024 points | 222,000 and 66,000 |
| A longer list in the shard is enough | A standby that lags by a second, with 1,024 points | 227,000 with no refusal: wrong |

Now the shard keeps 1,024 points and the standby 256. A full list keeps its newest quarter and samples the
rest by a hash of the offset. Dropping the oldest point would only move the lag at which every snapshot
is refused. Keeping the oldest would fill the list for good after a standby dies. With the same hash on both
sides, the standby's sample is almost always a subset of the shard's.

A second history of 513 million inputs was written under similar overload, with a backlog of 3.6 million.
Its largest merchant had a p99 of 80 ms and a maximum of 94 ms. The first history had been deleted by then,
so its gaps were inferred from the query times and not listed.

## Outputs of quiet merchants

The next slowest queries were those of the smallest merchants, which was unexpected. A merchant's inputs
are contiguous in a segment, but outputs stay in tables of 4 MiB in commit order. A replay of 400 inputs
that compared every output read one block from each of dozens of tables, one after another.

One committed chain hash covers all earlier outputs. A query now looks for one in its last 2, then its
last 2,048 inputs, and compares outputs from there. If it finds none, it compares all of them. `verify`,
`explain` and `export` still compare every output of their period.

| Uniform choice of merchant, 513 million inputs | p50 in ms | p99 in ms |
|---|---|---|
| Every output | 17, 20 | 94, 67 |
| From the last chain hash | 14, 13, 13, 14 | 40, 31, 31, 32 |

## An archive that hangs

The outage test removed a directory, so reads failed at once. Freezing a real MinIO was different: each
read held one of the shard's 32 query slots for 20 s, the client retried into further slots, and auditors
were told that the shard had no leader. Agents fetch their backlogs through the same slots.

Agents now have 16 more slots. A read times out after 2 s, which is below the 3 s after which a client
suspects the leader. After a failure one read at a time probes the store, and the others fail at once.
The test replaces the objects with FIFOs, and fails without these changes. A query still retries for
30 s, so 16 queries of archived states can occupy a gateway's audit capacity during an outage.

## Verification

The fold was about half of the CPU time of `verify`. Its reader looked up each snapshot before it
requested the next span, and decoded and re-encoded every output. Spans now find their snapshots in
parallel and copy outputs as bytes. The machine was too noisy to measure this gain by itself. The rest of
the profile is flat: SHA-256 has 16%, the guest 14%, and no other function more than 6%.

## Memory while trimming

With a horizon of one minute at 50,000 inputs/s, the largest log node grew by 5 to 18 MiB a minute from
minute 7 to the end of three runs of 12 to 18 minutes. The guess was that audit queries were filling the
block cache. A run without queries grew by 10 MiB a minute, so that is not the whole cause.

The next suspect is untested. `BufferPool::take_buffer` returns any buffer that is large enough, so the
entry buffers of the busiest shard spread to the quiet ones, and the busiest allocates new ones. That
growth would end when every shard has buffers of the largest size, at a few hundred MiB.

## Queries during an archive outage

The client retried an archive error for 30 s while its query held one of the gateway's 16 permits. Failing at
once would end a verification of several hours at the first short outage. Releasing the permit during the
retries would leave the replays' memory unbounded. A request now exchanges its permit for one of a second limit
of the same size, and fails at once only if that limit is reached.

Recent states needed the archive only to find the first offset inside the horizon. When that lookup fails, the
query instead checks the timestamp of the input at which its replay starts.

## The state before the first input

A query at such a time used the deployment of the first input, or the latest one, so an upgrade changed the
answer. Always using deployment 1 is stable, but differs from the state that was live. The metadata group's
creation time is not final either, because a shard can answer for a later time before it installs the
deployment. The shard's leader therefore writes its entry's time into the deployment, which changes no format.

## State queries in release 0.1

Three runs on a busy machine, with the method of [performance.md](../docs/performance.md#state-queries) and MinIO on loopback.

| History | Merchant | Local disk, p50 / p99 in ms | MinIO, p50 / p99 in ms |
|---|---|---|---|
| 513 million inputs, 40,000 ledgers | Uniform choice | 13–14 / 31–32 | 17–51 / 54–170 |
| | Zipf choice | 11–15 / 52–56 | 23–43 / 51–92 |
| | The largest, with 46 million inputs | 20–25 / 51–68 | 22–32 / 54–73 |
| 51 million inputs, 40,000 ledgers | Uniform choice | 9–15 / 21–35 | |
| | Zipf choice | 11–16 / 45–65 | |
| | The largest, with 4.4 million inputs | 22–32 / 56–73 | |
| 20 million inputs, 20 states of 1 MB | Uniform choice | 24–26 / 56–73 | 25–30 / 63–77 |
| | The largest, with 5.6 million inputs | 29–35 / 52–63 | 44–49 / 72–106 |

The slowest query took 128 ms from local disk and 302 ms from MinIO. A run has 200 or 300 queries for each row. The
archive held 97% of the ledgers' bytes and about 70% of those of the 1 MB states; the newest segments were still local.

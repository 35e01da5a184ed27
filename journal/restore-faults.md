# Faults during and after a restore

## Problem

The simulator restored backups, but opened a node's lanes in one order, never failed a source, never deleted one, and bypassed the
catalog. Each of those gaps hid a loss.

## Decisions

| Fault | Chosen | Rejected |
|---|---|---|
| One lane wrote every group's first WAL record while others still restored | All groups are restored before any lane opens. Without WAL records a node starts again | A progress file for each group. A repeated restore takes seconds, and the file would be a second truth |
| A merge replaced an inherited file before its copy, and `inherited_bytes` forgot it | Each checkpoint lists its predecessor's uncopied objects. The format is unchanged | Reading the oldest checkpoint at each election. Its flags never change, so the count would return for 7 days |
| `backup verify` skipped inherited objects | It waits for the copy, and then requires them in the cluster's own archive | |
| A failed restore's cluster hid its source | A cluster without a first backup is skipped. One whose index shows that it had one is damage, and is reported | Falling back on any error, which would silently lose the successor's inputs |
| 49 idle `GET`/s | The scrub counts a request as 1 MiB, and only the metadata group checks a bucket's marker before each batch. Against a mock with 24 shards, three periods of 5 minutes had 10.5, 11.5 and 12.3 `GET`/s, and 12.5 `PUT`/s | No scrub of batches |

## What else it found

- **A trim can write a base segment that equals the trimmed one.** The backup reuses objects by hash, so the base took the name
  that the store later deleted. One seed deleted an object that the plan needed; a unit test reproduces this mechanism.
- **A replica that was down when the source was deleted** waited for it forever, and a node that had never started could not start.
  Once the cluster's own backup is independent, a missing object now counts as damage, and the node joins its peers. The first
  version found such files one retry at a time, so that a replica led with lost files. One job now probes them all.
- **A listed, uncopied segment could be deleted** by the store that had trimmed it, which `backup verify` reported. It is now pinned.
- **A partly deleted source** made the catalog unreadable.
- **A refused read during an outage** counted as a lack of permission, because the request that classifies it had failed too.

## Reverting each fix

`tailfold-sim --variant restore --first-seed 1000`. Without a revert, every seed passes. A seed replays only at its commit.

| Reverted | Commit | Failed seeds | Example |
|---|---|---|---|
| Restoring before the first WAL record | 24880ad | 16 of 100 | 1024: offset 0 holds another input. 1053: `backup verify` reports an empty shard. 11 leave a replica that never catches up |
| Repeating a source's reads | 24880ad | 25 of 40 | 1001: the node exits |
| Joining after the source's deletion | 24880ad | 2 of 40 | 1009: the node cannot start |
| Repairing a lost inherited file | 24880ad | 4 of 40 | 1022: inputs are unreadable |
| Skipping a failed restore | 3d99f9b | 23 of 200 | 1005: "the first backup of shard 0 was never completed" |
| Listing uncopied objects | 3d99f9b | 12 of 200 | 1049: the verification finds a missing object |
| That, and their verification | 3d99f9b | 1 of 200 | 1093: a workload is unreadable after the source's deletion |
| The time floor | 3d99f9b | 43 of 200 | 1006: a false age. 1007: the backup stops |

The first revert at first failed 8 of 200 seeds, none with a loss. The simulator stopped opening lanes at the first error, which
threads do not, and rarely interrupted a majority. Both are corrected.

A round plans a restore after every change of the bucket, but runs only about ten, where it ran one for each change. A seed of three
clusters takes about 0.4 s of CPU in the dev profile.

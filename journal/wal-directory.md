# The WAL's own directory

## Problem

Under mixed traffic, WAL writes queue behind flushes, merges, trims and uploads ([maintenance-latency.md](maintenance-latency.md)).
A second device removes that queue, but adds states that one directory could not reach: one volume unmounted, lost or
reverted, and a move that a crash interrupts. The gain in latency has not been measured, for lack of a second device.

## Options

| Option | Verdict |
|---|---|
| A symbolic link from `wal/` | If it leads to an empty mount point, the node creates a new WAL on the root disk and rejoins. On all nodes at once, that looks like the loss of every disk |
| The node's name in both directories | It cannot tell the current WAL from one that an earlier move or an earlier disk left |
| A random pair id for each move, in `identity` | Chosen |
| The pair id in a separate file of the data directory | Release 0.2 would ignore it and run without its WAL. Making it refuse would need a second write, which is not atomic with the first |
| A counter in both directories, to detect an old image of one | Not needed. The mark detects an old WAL. Recovery already detects a checkpoint that the WAL does not continue, and an old one that it does continue is complete |

The new fields of `identity` are `since_v3` fields, and the file is written in the oldest version that holds it. It
therefore has the bytes of 0.2 whenever the WAL is in `wal/`, and 0.2 refuses it otherwise.

## The move

It always copies, even within one file system, so that there is one path to test. The WAL is about 1 GiB at most.

The target is recorded as obsolete before the first byte is copied. Without that, a partial copy could not be told from
the live WAL beside an image of the data directory from before the move, and the node would overwrite the live one.

A start syncs the data directory before it deletes an obsolete copy. Otherwise a crash just after the commit's rename,
followed by a power loss in the next start, reverts the commit after the original is gone. The unit test therefore
interrupts two consecutive starts at every pair of operations.

## A wrong guess

The process test first simulated an unmount by renaming the data directory, and failed intermittently on a busy host.
The WAL was intact: any other starting node deletes the marks of a stopped node whose data directory does not exist,
after which that node needs a majority to rejoin. An unmount leaves an empty directory, and the test now does too.

## Failover

No change, since all of this runs before the node opens its lanes. A start that moves the WAL takes longer by the copy.

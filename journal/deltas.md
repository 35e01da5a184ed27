# Deltas

## Problem

Release 0.4 stored every snapshot whole, and priced it by the agent's CPU time alone. A scorer with 100 KB of state and
500 µs of work was snapshotted after every input, which wrote 103 KB to each replica's WAL for an input of 128 bytes.
Rare snapshots were no fix, because each move and takeover then replayed for seconds.

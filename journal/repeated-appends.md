# Repeating `append --idempotency-prefix`

## Problem

The Nth record of a workload has the key `PREFIX:N`. After a line was inserted, a second run met key conflicts
and failed. The workload's last record then had an unused key and was in the same batch, so it was saved twice.

The code had a second fault. The pass that checks a `--file` also advanced the numbers, so version 0.1.0
numbered a workload's N records from N + 1. A file that had only grown got other keys, and so did the same
lines from a pipe. The tests of changed inputs used only pipes.

## Options

| Option | Result |
|---|---|
| Keys from the payload's hash and its occurrence count | Accepts an inserted line. Not built: a corrected line would silently be saved beside the original, and no key of 0.1.0 would match |
| One record in flight for each workload until its first new one | Not built: it costs a commit for each repeated record, and other workloads are saved before the failure |
| A shard refuses a producer's records after a conflict | Not built: it changes how a stored entry is applied, and other shards still save |
| **Look the keys up before sending** | One new read request, and no change to stored data |

The lookup requires that each workload's used keys are a prefix of its records, with the same payloads. For a
workload without any, it also tries N + 1 and 21 numbers at doubling distances after it. N + 1 selects the
numbering of 0.1.0, and a later one refuses the input.

An unused key before a used one is also what a concurrent run of the same file looks like. The shard therefore
returns its time with each unused key, and only a key that was saved before that time counts as a gap.

## Measurements

Single runs on a machine with a load average near 90, with 4,000 workloads:

| Case | 0.1.0 | With the lookup |
|---|---|---|
| 500,000 new records | 2.8 s | 2.6 s |
| The same again | 4.0 s | 2.9 s |
| Two million new records | 8.1 s | 9.3 s |
| The same again | Not run | 39 s |

The noise exceeds the differences. Version 0.1.0 was also killed after 181,490 of two million records. The new
command refused that file with an inserted line, and completed the unchanged one with exactly two million inputs.

## A wrong guess: that lookups are cheap

The 39 s above was not noise. A used key that has left memory costs about 23 µs on the lane's thread, and the first
version sent 40,000 lookups at once. One workload with 600,000 saved records, on the same busy machine:

| Variant | Time | Leader changes |
|---|---|---|
| The lookups only, sent at once | 19 to 43 s | 72 to 179 |
| The lookups only, with one request in flight for each shard | 13 to 17 s | 0 to 4 |
| That, and then sending every record again (one run) | 33 s | 27 |
| **That, and sending only a file's unsaved records** (one run) | 14 s | 1 |
| Version 0.1.0, which sends every record (one run) | 19 s | 3 |

## Concurrent runs

Two runs with one prefix and different files can both pass the lookup. With an inserted line, the second run's records
conflict except for its last one, which is saved twice. Format version 2 allows the third option above: the shard skips
every record of a session after its first conflict. A run then saves record N only if it agrees on all earlier ones.

## What remains

- Many repeated keys from a pipe, `--idempotency-field` or another client still cost that time in each replica's lane.
- After all of a workload's keys have expired, a second run is [not always recognized](bugs/prefix-after-key-expiry.md).
- The search can miss the keys of a file that 0.1.0 appended only in part, if more lines of a workload were
  removed since than were saved.

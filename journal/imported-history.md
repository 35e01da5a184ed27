# Imported history

## The problem

A company that moved 400 days of entries with `append` got all of them stamped with that day, so last December's ledger was empty.
An import must keep the original times, survive any interruption, and never make a subscriber repeat an old payment.

## Two times

An imported input has its original time and the time at which the log saved it.

| Option | Gain | Cost |
|---|---|---|
| The timestamp is the log's time, and a mark has the original one | Whatever reads a timestamp as the log's time stays right | The fold, timers, exports, explanations and backtests must each choose a time. The store indexes inputs by timestamp, so a past state needs a second index, or a binary search with a read of the archive at each step |
| **The timestamp is the original time, and the mark `imported_at` has the log's** | The fold, the store's index and every audit work unchanged | Two readers had to be checked: the leader's latency sample, which now skips imported inputs, and the agent's test for uncommitted inputs, which stays right because no original time follows its entry |

The first was the plan, and its mark was already encoded. Reading the store changed it: trims and backups go by the times of segments and
entries, and never by an input's. So the only users of an input's timestamp are those that need the original time.

## Which outputs are imported

A timer's outputs have the offset of the input that it precedes. A live input can therefore be preceded by timers from both sides of the cutover.

- **The runtime marks each transaction.** It would need the cutover in every later input, and a new field in steps and effects.
- **The shard keeps the two kinds apart** (chosen). Where they meet, it saves an input that only fires the timers up to a time. An
  output or a message is then imported if its input's offset is, which the shard decides alone. The same rule covers a redrive after the
  cutover: a live input first fires the timers that are due, and an imported one afterward fires those that the copy has set up to the cutover.

The extra input is saved only if the workload has a due timer or waiting inputs, so `--finish` touches no workload, and an idle ledger gets none.

Imported outputs are left out of the watermarks of their application. A subscriber from the earliest output skips them as it skips other
applications' outputs, without reading them, and a Kafka consumer shows no lag.

## The time of a redrive

A redrive first saw the current time, or the latest record's during the import. A guest that adds a delay to its timestamp then set a live timer,
which repeated a payout of the old system. The simulator missed this, because its guest reads absolute deadlines from the input.

| Option | Gain | Cost |
|---|---|---|
| The current time, and a warning in the manual (the first design) | A guest's time never decreases | An old payout is repeated by default |
| Every descendant of the copy's timers is imported | No repetition | A recurring payout is silently withheld for ever |
| The redrive is refused after `--finish` | No repetition after it | A defect that is found late cannot be repaired, and a redrive before `--finish` still shifts its deadlines |
| **The mark `original_time` has the guest's time** | The deadlines are those of the original, so one rule, the cutover, classifies every timer | A guest's time can decrease at a redrive |

The copy's timestamp still ascends, as the store's index needs. The fold sets the timers' clock back to the mark, so that the handlers of the copy's timers
get their deadlines as times, and the shard first fires the timers that are due under the old clock. A redriven timer keeps the redrive's time in the order of
transactions, because an earlier one would precede the deployment that repairs it. Only its handler gets the original time.

The simulator's guest now checks that each imported input, also a copy, receives the time in its record.

## Each record once

Idempotency keys expire after a day, and cost memory for each record. A shard instead stores one count for each file: the records of that shard
that it has saved. The shard count is fixed, so a record has the same index in every run. A file's id is the hash of its records, so it
does not depend on the name or on line endings, and a second hash of the keys and times catches a run with another timezone.

An edited file has another id. Its first record for a key then either precedes the stored time, or equals a stored record at that
time. Both are refused. Each workload first kept the hash of only the first such record, and a file that started at the second one of the same
second was saved twice. It now keeps up to 256, and beyond that refuses any other file at that time. Refusing every equal time would also refuse a file that `split` has divided.

Reserving a file's keys before its first record would also refuse a later file whose keys the earlier one has not reached. It needs a
set of keys in each checkpoint, and a rollback across shards, and only narrows a window whose outcome is a visible error. It was not built.

## Speed

The target is 1 million records/s. On an idle 32-vCPU machine, `scripts/measure-import.py` reached [425,000](../docs/performance.md#imports), with 42 MiB for each command,
while the host withheld 0.5 s of CPU time. The limit was not located. The following figures are
from single runs on 32 cores with a load average of 35 to 55 from other work: 4 million ledger records of 40,000 uneven keys, in four files at once.

| Run | Records/s | CPU µs for each record: commands | Three log nodes | Agents |
|---|---|---|---|---|
| `import` | 250,000 to 400,000 | 3.0 | 14 | 13 |
| `import`, with each 16 MiB sorted by key | 265,000 | 2.9 | 13 | 13 |
| `append` of the same files | 316,000 | 2.5 | 14 | 14 |

An import costs the cluster what an append costs, and no function of its own stands out in a profile. `status` showed the guests waiting for CPU time.
Grouping a window of records by key was expected to save steps and cache misses, and saved 5%. It would also make the order a part of the stored progress, so it was
not built. In the script's runs on that machine, another application's calls went from a p99 of 15 to 20 ms to one of 108 to 124 ms.

## Checks

Five planted defects were tried on the simulator's `imports` variant: delivering imported messages, ignoring waiting inputs at the cutover, a live redrive, imported
outputs in a live feed, and saving a repeated batch again. It found the first four. The fifth needed two runs of one file at once, and a check that no valid
file is refused, because the order of the times hides a repetition as a refusal.

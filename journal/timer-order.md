# The order of timers and inputs

In 0.2 a due timer became an input at the end of its workload's log. The shard learns of a timer only from the step that sets it,
so while an agent was late, later inputs got ahead of it. With a pause between an authorization for 1 s and a capture 4 s later,
the capture succeeded. The simulator's variant `unordered-timers` keeps those rules, and 46 of 100 seeds ended with other
results than a fold with timers on time.

Options without numbers were argued, not built.

## Where a timer fires

| Option | Problem |
|---|---|
| The shard inserts the timer's input before a later one | It does not know the timers that waiting inputs will set |
| The fold waits for the timer's input, and takes it out of order | `input_offset` would decrease in the output log, which its index forbids |
| The shard puts an empty input before each input of a workload that may have a due timer | Calls, skips and redrives stay as they are. But a busy workload's inputs double, early dispatch cannot predict offsets, and one such input still has unbounded work |
| **The fold fires due timers before each input** | Outputs, faults and positions need a timer's identity |

## Unbounded work before one input

A timer that repeats each second has 86,400 firings due after a day's pause.

| Option | Problem |
|---|---|
| A limit for each input, after which timers fire late or fault | The result depends on lag again |
| One step for the input and all its timers | No bound on a step's size, and a fault cannot pause after the timers before it |
| **A position counts the timers since the last input** | Steps, pauses, skips and boundaries all gain that count |

The count fits in the padding of `Position`. No snapshot is taken among timers, so snapshots, the horizon and exports still
use offsets alone. A step that ends among timers also has the digest of the next input, whose timestamp made them due.

A handler that sets a due timer could stop its workload for good. Delaying such a timer by a millisecond ends that, but breaks
the order for a guest that catches up on missed days. A count of all such timers at one time would fault a workload with many
independent ones. Each timer therefore has the length of its own chain, and the 65,536th handler traps.

## One timer table

The shard had a row for each timer, and the instance had its own table. They disagreed after a fault. Now a step reports only the
workload's next timer and a count, so a log node's memory no longer grows with a workload's timers. An agent's grows: a timer has
two index entries instead of one.

A faulted timer stays in the instance without being pending, so that a later cancellation also cancels its redrive. A redrive is one
input for all timers that faulted at an offset, because one for each could exceed a request. It is not recorded as a copy of the
input there: a retried call follows copies, and would have returned the timer's outputs.

## Migrations

Running every overdue timer on the module of the next input would make the module depend on lag, so a boundary has its
deployment's start time, and earlier timers precede it. The time is in the boundary because agents share a program among shards,
whose times differ. A boundary that a pause or a withdrawal moves has none, or the fix for a faulting handler would never run it.

Under the old rules a faulted timer stays pending, and a snapshot cannot tell it from one that has not fired. Ordering all old
timers would have fired dismissed ones. Only those that are due after the deployment's start are adopted: none can have fired.

## Wrong guesses

- A skip after an operator's pause named the next input. If that only advanced the time, it was rejected and the payout before it
  fired. The shard cannot read an input's cause while it applies an entry, so the client does, and names the timer.
- A versioned field on `StepOutput` changed the bytes of version 2, because a step's outputs are not transcoded. A timer's
  output is a third variant of the body's encoding instead, which also costs other outputs no byte.
- The reference fold's first failures were the test guest's: a deposit overwrote its own trap flag, so no trap had followed a send.

# The random profile

## Problem

Each named load was fixed in turn, and the next one stalled. The benchmark needs loads that nobody chose, within the
limits of the main job, with every output checked.

## Decisions

**Draw totals, then divide them.** With independent draws of rate, record size and work per input, nearly every seed exceeds
64 MB/s or 8 cores, and scaling it back leaves a low rate. The profile draws the three totals and divides each with its own
weights, so sizes and work are quotients and the limits hold by construction. A test pins the shapes of 20 seeds.

**Keep the client out of the result.** A call connection has one request in flight, and a workload has one thread. A shape
that saturates either stalls in any system, so the ranges cap them.

**A synthetic guest instead of a second checker.** Timers and messages add inputs that no producer acknowledges, in an order
that depends on lag. The guest's hash therefore covers producers' inputs only, which the existing fold checks, and each timer
or message echoes an id that is matched with its cause. The guest itself traps if a timer fires out of order. Its work is a
power by repeated multiplication, 0.85 ns each on an AMD EPYC, which the reference computes by squaring.

**Deployments change one byte of a panic message.** The first attempt appended a custom section. Instrumentation drops those,
so the module's hash was the same and nothing migrated.

## The first 36 seeds

On 32 vCPUs, with 12 agents and 5 s each, the longest stall was 170 ms at the median. Three exceeded 500 ms: 3881828114 (2.6 s),
2596361459 (1.2 s) and 3782331778 (575 ms). The first guess, that the guest's loop was slower than 1 ns and the machine
saturated, was wrong.

The first two have thousands of short jobs per second on each agent: migrations of 82,000 small states, and inputs of 0.15 and
0.4 ms. An agent admitted one job for each of its two guest threads, and the next only in a later pass of its event loop, which
takes milliseconds while other applications fold on it.

| Option | Drawback |
|---|---|
| More concurrent jobs | A runaway application takes more cores |
| Run them in the restore pool, which admits 64 | A migration has no gas allowance, so it could block other applications' restores |
| Batch jobs by their estimated cost | A migration and a first attempt have no estimate |
| Admit eight for each thread, into a queue of their flow | An instance stays in its job for longer |

The last one keeps the thread count and the rule that each flow can start a job at once.

| Seed | Longest stall before and after, ms | p99 before and after, ms |
|---|---|---|
| 3881828114 | 1,948 to 2,639; 973 | 1,679 to 2,195; 281 |
| 2596361459 | 1,188 to 2,165; 1,010 | 317 to 909; 144 |
| 3782331778 | 484 to 575; 635 | 322 to 375; 725 |

There are two runs before and one after, and other changes lie between them. The third seed's inputs take 72 µs, so they run on the
event loop, where the queue does not apply. Of 32 further seeds, one exceeded 500 ms: 872752856, with 643 ms.

## Their causes

The CPU time of each thread in every 250 ms showed event loops at 99% beside idle guest threads. The figures are single runs on
two machines, and one seed's stall varies by a factor of three on the same code.

| Cause | Change | Longest stall, ms |
|---|---|---|
| Inputs below 200 µs ran only on the event loop | A queued input of 40 µs or more takes a free guest thread | 3782331778: 446 and 1,393 to 214, with the next row and a bound of 20 µs |
| A poll's budget was divided among all connected shards, most of which had no work. Restores, snapshots and job results waited behind arriving inputs | Each queue may use half | Not measured alone |
| A burst probably waited for the restore of a 26 MiB state, which the owner and the standby both evict when idle | Such a state is evicted only for memory | 77972679: 580 to 99 |
| The mixed profile's producers dialed their lanes in its first second | The benchmark connects them first. This changes the method, not the product | The first second's p99: 104 to 141 ms, then 37 to 76 |

With a bound of 20 µs, every trap went to a job, and a scenario test's agent no longer reported saturation.

## 100 fresh seeds

[Six exceeded 500 ms](../docs/performance.md#random-traffic). In four, the stalled application was migrating. A migration runs at a
workload's next input, so uniform traffic asks for nearly all of them within two seconds, from two guest threads on each agent.
Migrating idle workloads ahead of their inputs is not tried.

While the host withheld 3.4 cores on average, 3881828114 stalled for 3.9 s, against 320 ms on a quiet one. TLB shootdowns were 45% of
the time for freeing instances, and they wait for descheduled processors, which probably explains it.

A minute at 4.4 million inputs/s fell to half of the capacity for 23 s. The cause is not known. Merges are the suspect, because
three nodes share one disk.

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
event loop, where the queue does not apply. Of 32 further seeds, one exceeded 500 ms: 872752856, with 643 ms. What remains of
these four stalls is unexplained.

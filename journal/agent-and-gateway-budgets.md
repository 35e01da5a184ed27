# Wake-ups, and hard budgets on agents and gateways

## Problem

Four loads stalled other work or exceeded a budget: one timer in each of many evicted workloads, an upgrade of instances
with megabytes of constants, Kafka requests that stop after their length, and many Kafka consumers that catch up.

## Wake-ups

400,000 timers on 8 shards with 1 GB for each node, in a development build on a host at load 60 to 70. These are single
runs, so only the ratios mean anything. The changes were measured together.

| | Before | After |
|---|---|---|
| CPU time of the log nodes for each timer | 817 µs | 69 µs |
| CPU time of the agents for each timer | 250 µs | 84 µs |
| Slowest live call | 6.4 s | 0.28 s |

Before, 46% of all samples decoded other workloads' records at the start of a block, and 9% looked up tails.

| Choice | Instead of | Why |
|---|---|---|
| Restart points, built when a block enters the cache | A new segment format | It also serves the segments of earlier releases |
| One job for an application's bulk reads of a poll | One such job at a time | A read that waits for the archive would block the others |
| Separate queues for live and bulk work | One queue in priority order | A live restore would still wait for 64 outstanding bulk reads |
| Eviction of a bulk instance at its commit, once | CLOCK alone | A wake-up is a scan, and CLOCK cycles so fast under pressure that most live instances look unused |
| | Eviction at every commit | A receiver of messages would be restored for each one |

A wrong guess: the first version recognized a small restore by its tier. The profile showed that the load's guest has a
start function, so its restores run in another tier and none would have been evicted.

## Agents

- Only slab slots mapped a module's constants, because `mremap` cannot move a range with several mappings, and a slot that
  grew lost them too. A region now maps them again when it grows, copies the changed pages up to their end, and moves the
  rest with one `mremap`. Moving three ranges was rejected: a failure after the first leaves a hole in a live memory.
  Reserving 4 GiB for each region can exhaust the address space.
- The limit was the budget times the ratio of the estimate to the resident size, clamped to 0.5 to 16. Outside that range
  it was wrong by any factor. It is now the estimate plus the scaled free memory, which is zero at the budget for any ratio.
- A restore was admitted before its module's size was known, and a migration not at all. Both now need credit.
- The first rule gave an application one job while no memory was free. A scenario test with a limit of 0 then restored its
  small workloads too slowly, so each application also has 4 MiB of credit.

## Gateways

There were three mechanisms: a counter of requests for each token, a fair semaphore for HTTP bodies and replays, and a
percentage of one Kafka budget for each token. Only the semaphore knew applications, so it replaces the others.

One capacity for all Kafka memory deadlocks: unfetched outputs fill it, and the `Fetch` that frees them cannot be read.
Requests, outputs and members therefore have separate capacities, and a request of up to 32 KiB needs none. The semaphore
lets a scope's oldest permit grow, which prevents a deadlock of partial frames only if that permit ends soon. That is why
group members are not charged with the requests.

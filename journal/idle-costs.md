# The cost of idle applications, subscriptions and tokens

## Problem

A cluster can have one application, subscription or token for each of 40,000 merchants. 1,000 idle applications doubled the log
nodes' CPU time. 4,000 idle subscriptions raised another application's p99 from 14 to 250 ms. Beside 4,000 tokens, creating one
took 30 ms of CPU time.

## What grew, and what replaced it

| When | Cost | Now |
|---|---|---|
| Each poll of a shard | Sums over all applications: memory, deployments, credits, pending reviews, timers | Running totals, and sets of the applications that have work. Sizes by application are listed only while a budget is contended |
| Each plan | A visit to each application | Only those with a table or recent usage |
| Each second, for each shard | One response and one HTTP line for each idle subscription | One response for each connection, and one line in 5 s |
| Each new subscription, each map | A check of all subscriptions in the leader and in the client, and a wake-up of each HTTP stream | Only the new one; all only after a revocation or a route change |
| Each HTTP request | A linear search for the application's name | An index |
| Each change of the map | A copy, a comparison, and the whole map to each watcher, peer and caller | Shared pages, and the difference on the wire |
| Each poll of the metadata group | A search for the next expiry | An index |
| Each new application | The whole directory in each shard's log | The added name |
| Each 2 s on an agent with over 64 modules | Modules times deployments | One pass, only after a deployment |
| Each poll of a starting agent | A check of all modules | A cursor |

## Options for idle subscriptions

| Option | Result |
|---|---|
| A longer interval for idle cursors | Not built. After a failover, each subscription would read that interval of the shard's outputs again |
| One response that lists the idle subscriptions | Not built. The client's event loop would still visit all of them at once |
| One response that lists the others | Chosen. A stream adopts the position when it resubscribes, or in a sweep of at most 5 s. The response has the id of the leader's first subscription, so it cannot advance one that an earlier leadership dropped silently |

## Options for the map

| Option | Result |
|---|---|
| `imbl`, which has a structural difference | Its license is not among the allowed ones |
| Pages that are compared by address | Not enough. Each connection decodes its own copy, so equal pages have different addresses |
| Pages with a cached digest | Chosen |

## Measurements

The runs were on a busy 32-vCPU machine, with all changes together. The earlier figures are from other runs.

| | Before | After |
|---|---|---|
| Log nodes' CPU time for 3,000 inputs/s, with 1,000 idle applications over that without | About 2 | 0.6, 1.4 and 2.0, which is the noise of that machine |
| Cursor lines a second for each of 4,000 idle subscriptions | 9 | 0.2 |
| A caller's p99 beside them | 250 ms | 4 ms, and 10 ms without them |
| The cluster's CPU time for a new token, beside 4,000 | 30 ms | 2.4 ms |
| The same beside 40,000 | Not measured | 6.3 ms |
| The cluster's CPU time for a new application in 8 shards, beside 500 and 2,000 | Not measured | 59 and 62 ms |

On an idle machine, commit 34b41415 had a ratio of 1.10 for the first row (33.4 against 30.4 s, each the lower of two runs), within the target of 1.2.
In a profile of the log nodes, the functions on applications had 1.6% of the samples without the 1,000 applications and 1.7% with them.

## What still grows

- A shard's checkpoint holds every deployment, and the lane encodes it at each seal. They would need auxiliary rows.
- A new leader sends every deployment to each of its agents, which load each latest module.
- `status` describes every application in one poll of each shard, and an agent reports each one's memory every 2 s.
- Each log node rewrites its file of the map in a job, at most once in four ticks and for each new application.
- A change of the map copies one page, which has 1/256 of the tokens, for each receiver.
- A revocation checks every subscription once. An expensive application keeps its table, and so its part of each plan, while idle.
- An application has at most 4,096 subscriptions by default, and a gateway 32,768 connections. 40,000 subscriptions need a higher
  `max_subscriptions_per_application` and two gateways, and were not measured.

## Four million workloads

One run each on 32 vCPUs without other load, with three log nodes, 24 shards and 12 agents. The rate rose from 100,000 to 1 million
inputs/s for 10 s. The target of 99.9% within 100 ms was missed.

| Keys | Within 100 ms | p50 | p99 | Log nodes' cores | The vCPUs' wait for the host |
|---|---|---|---|---|---|
| Zipf | 91.9% | 36 ms | 198 ms | 11.5 | 20 s |
| Zipf, later, at commit 34b41415 | 88.1% | 43 ms | 206 ms | 11.3 | 36 s |
| Uniform | 4.9% | 2.5 s | 7.0 s | 18.3 | 14 s |

The later run was `tailfold bench --agents 12 --workloads 4000000 --rate 100000 --burst 10s --burst-factor 10`. It had 12 elections and no violation.

Tables and sweeps did not appear in the profile of the uniform run. Flushes and merges took 26% of the machine, and all lanes 28%.
A shard seals after 16,384 changed workloads, which is 0.4 s of that load. Nearly every input then costs a row of its workload and an
entry of tails, which are encoded, compressed and merged on each replica. A fix needs rows that the lane does not encode, so that
a seal can cover several inputs of each workload.

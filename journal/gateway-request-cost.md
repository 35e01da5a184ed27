# The gateway's cost for each request

## Problem

One gateway should answer 100,000 calls/s. Its profile was flat: about 45% kernel, and no function of its own above 6%.
Two metric lookups and the request limit took global locks, and tasks moved between threads.

## Options

100,000 calls/s over 8,000 connections on an idle 32-vCPU machine. One 4 s run each, and three for the first row, with the client polling as described below.
Every row has cached metric handles and a request limit without a queue, which were not measured alone.

| Variant | Calls/s | p99 in ms | Gateway cores |
|---|---|---|---|
| Eight threads, each a runtime of its own; the router bypassed | 100,000 | 31 to 40 | 6.7 to 7.1 |
| **The same, waking the client's thread for each command** | 100,000 | 42 | 6.8 |
| One runtime with work stealing | 100,000 | 54 | 6.8 |
| Through the router | 100,000 | 68 | 7.6 |
| Three client threads | 100,000 | 33 | 7.3 |
| Four threads | 85,000 | Overloaded | 4.9 |
| Four threads with work stealing, the earlier default | 73,000 | Overloaded | 4.7 |

A client thread that polls its queue every 200 µs under load saved under 2% of the CPU and delays sequential readers, so it was
not kept. Neither was polling the shutdown signal only after its own wake-ups: its cache misses cost more than the lock.

Separate runtimes lowered the p99 of 50,000 live queries/s from 21.5 to 12.4 ms. They cost wake-ups at lower rates: 3.4
against 2.9 cores for 40,000 single appends/s. With the log nodes and agents those appends took 315 CPU seconds per million,
so the aim of halving 245 was missed.

## The benchmark's client

With one `reqwest` client for each connection and a scan of all connections in each tick, the benchmark used 2.4 cores for
20,000 calls/s on an 8-core machine. A plain connection and a heap of due times use 1.2.

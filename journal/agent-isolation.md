# Isolation in an agent

## Problem

An agent ran each key's first expensive input on its event loop with the full gas limit, and shared every queue and
limit among applications. A looping guest on 3,000 keys stalled other workloads for 3 to 7 s, with a gas limit a
thousandth of the present default. 1.6 million keys took 8 GB, and one eviction scan 1.7 s.

The figures below are single runs of `bench --neighbor` beside 250,000 ledger inputs/s on 32 idle vCPUs, unless they say
otherwise.

## Expensive inputs

- **Two tiers of jobs.** With one, an input of 2 ms waits behind every looping input of its application. Only this design
  was built.
- **Suspending a guest** needs a native stack and an undo log for each suspended call, so it was not built. A thread for
  each application lets the kernel preempt instead.
- **Queues of workloads, not of jobs.** 30,000 queued closures would keep running after their workloads had moved.
- **Nice values were a wrong guess.** With jobs at nice 5 and 10 and 12 agents, the ledger's p99 rose from 7.7 to 26.9 ms
  with 3,000 looping keys, and from 8.4 to 39.7 ms with 30,000; with 3 agents, from 7.1 to 17.8 ms. Stalls were 36 to
  94 ms, with no hedge or move. The rise followed the number of guest threads, which points to the kernel's scheduler.
  Backlogs of 32 or more long inputs therefore run under `SCHED_IDLE`; its gain has not been measured on an idle machine.
  Using that class for every job would starve an occasional expensive input on a saturated machine.

## Memory

Linear memory is a poor measure: a ledger has 31 to 51 KB resident. The agent therefore scales its limit by the process's
resident size.

One agent with 10,000 ledgers at 50,000 inputs/s and a flood of new keys, on a machine that was running other work:

| Accounting | Budget | Peak | Waiting inputs | Ledger's longest stall |
|---|---|---|---|---|
| Linear memory; workloads that wait for memory cause no backpressure | 2.0 GB | 2.12 GB | 773,000 | 3,759 ms |
| A quarter of the first 256 KiB; backpressure; small applications exempt | 1.5 GB | 1.37 GB | 74,000 | 341 ms |

The three changes were not measured separately. In the first run the status showed the ledger waiting for memory. The
remaining stall was in the first second, when 80,000 assignments arrived at once; on the idle machine it was 46 ms.

Eviction is a CLOCK sweep over the paged slot table, which needs no list for each instance. It drops the whole slot, and
the agent asks for the assignment again at the next input, because 16 million empty slots would take gigabytes.

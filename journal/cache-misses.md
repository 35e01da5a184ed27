# Cache misses on the lanes and in the agents

## Problem

At 250,000 inputs/s, the two largest user functions only waited for memory: the lookups of `apply_records` had 8.6% of the lanes'
samples, and the prefetches of `handle_feed` 19.5% of the agents'. The search for the guest's memory in a host function had 3.6%.

The host withheld up to five of the 32 vCPUs, which changed the CPU time of equal runs by a third. Each pair below therefore
ran **at the same time** on one machine, with 12 agents and 250,000 inputs/s each. That compares CPU time, and not latency.

## Options

| Change | Cores without, and with it | Kept |
|---|---|---|
| A loaded follower applies once per tick, or at 32 KiB | Log nodes: 4.39 and 4.11; 4.30 and 4.18 | Yes |
| An instance is prefetched one input ahead, instead of 16 at once | Agents: 1.47 and 1.43. Three ahead was equal to one | Yes |
| Both, with lookups in short loops, a push for one-byte varints, a prefetch of the feed and a direct pointer to the guest's memory | Log nodes: 4.93 and 4.15; 4.58 and 4.21. Agents: 1.55 and 1.45; 1.53 and 1.48 | Yes. The last four were not timed alone |
| Profile-guided optimization | No figure: rustc 1.95 crashed in LLVM's `AsmPrinter` with the profile, also without indirect call promotion | No |

Three alternating runs, each alone on the machine, took 28.6, 35.5 and 31.6 CPU s per million before, and 27.7, 30.0 and 30.0 after.

## What remains

- The guess was that the prefetch stall would disappear behind the folds. It hardly moved, probably because it consists of page
  walks: an input touches about eight pages, each behind two levels of page tables.
- Wake-ups take 13% of the samples of both lanes and agents, and 15 to 19% at 25,000 inputs/s. Only a longer
  [interval](shared-commits.md#latency-against-cpu) or fewer threads lower that.
- Marks are first encoded in format version 1, which fails. They take 2.6% of the lanes, or 4.5% at 25,000 inputs/s.

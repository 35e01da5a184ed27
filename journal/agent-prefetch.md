# The agent's time per input

## Problem

The budget is about 2.3 µs per input in the agent. A profile of 12 agents under a load of
1,000,000 inputs/s had no single hot spot: the feed loop, `memmove`, the host-call entry and the
guest each had 3 to 9%. Those are the places that first touch a workload's memory.

`cargo run --release -p tailfold-agent --example measure_feed` isolates the agent from sockets. One
workload took 0.5 to 0.8 µs per input, and 40,000 took 3 to 6 µs, so over 80% of the time was cache and TLB
misses. They form a chain (slot, instance, Wasmtime store, instance context, linear memory), so the
processor cannot overlap them within one input.

## Decision

The agent decodes 16 feed items at a time and makes three prefetch passes over them before it folds
any: the slots, then the instances' headers, then each store, instance context, journal tail and up
to 20 lines of linear memory. The runtime learns those lines from the undo log of every 256th call,
so it needs no knowledge of the guest.

Time per input in alternating runs, on the shared 32-core machine at load averages of 38 to 50:

| Workloads | Before | After |
|---|---|---|
| 1 | 0.81, 0.67, 0.46 µs | 0.80, 0.51, 0.77 µs |
| 40,000, Zipf | 4.20, 2.79, 3.35 µs | 2.08, 1.16, 1.72 µs |
| 40,000, uniform | 5.24, 4.30, 4.98 µs | 2.43, 1.51, 1.89 µs |

The three passes were added together and not timed separately, and no other group size was tried.

## Wrong guesses and what remains

- The first design assumed that avoiding copies mattered most, and folds each input straight from
  the frame. With cold instances, the misses cost several times the whole hot path.
- The extents of Wasmtime's store and context are estimates, because its API reveals one address
  in each. A new Wasmtime version can make them less useful, never incorrect.
- [cache-misses.md](cache-misses.md) has the later changes.

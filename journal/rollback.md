# Rolling back a rejected input

A rejected input must leave the state bit for bit as it was, and a stream of such inputs must not slow other workloads.

All times are thread CPU time from `cargo bench -p tailfold-runtime` on a 32-vCPU AMD EPYC that other builds were
using (load 30 to 65). Repeated runs differed by up to 1.7×.

## Options

| Option | Cost of an accepted input | Cost of a rejection | Memory per instance |
|---|---|---|---|
| Checkpoint, and replay of the inputs since | A copy of the input, and periodic checkpoints | Restore plus replay | A second copy of the state, and the inputs |
| `mprotect` and write faults | A fault for each written page | The written pages | Several mappings |
| **Undo log written by the guest** | Two more stores and a load for each store | The written pages | None |

Only the last was built. The first was the starting design; it was dropped because its cost grows with the state. A
checkpoint is at least a capture, and a restore from memory at least as much, which gives a lower bound:

| State | Capture (a checkpoint's lower bound) | Rejection with the undo log |
|---|---|---|
| Ledger | 4 to 5 µs | 3 to 6 µs |
| 1 MiB | 140 to 170 µs | 22 to 25 µs |
| 100 MiB | 12 to 75 ms | 54 to 64 µs |

The two larger rejections are the first call after a restore, with cold caches. Write faults need mappings for each
instance, which 40,000 instances cannot have (see [guest-memory.md](guest-memory.md)).

## The design

The instrumenter puts a barrier before every store, which appends the old bytes to a log in a second memory. All
instances alias one arena as that memory, and each thread has a 64 KiB slot in it. The log is therefore always in
cache, and an accepted input discards it by doing nothing. A half-full slot is converted to page images, which bounds
the log by the size of the state.

The same log gave three more things:

- A query and `export_state` run in place and are undone, so they copy no state.
- A snapshot is copy-on-write. The scan runs in slices between inputs, and an input that writes an unscanned page hands
  over that page's image. The 12 to 75 ms capture of 100 MiB never blocks an event loop.
- A rejected `memory.grow` is undone by lowering the size in our own `LinearMemory`. Wasmtime rereads the size after a
  growth by zero pages. That is not a documented behaviour, so an assertion and a test guard it.

## What it costs

Guests that store often pay; see [instrumentation.md](instrumentation.md). A poison stream on a ledger that has never
accepted an input costs 14 to 16 µs per input, two thirds of it in the kernel: each input grows the heap, and each
rollback returns those pages. An infinite loop still runs until its gas is spent.

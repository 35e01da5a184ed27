# Instrumentation

Gas, stack depth and rollback must be the same on every machine and engine version, so they are injected into the module
at deploy time. `finite-wasm` and `wasm-instrument` were not tried: the write barrier
([rollback.md](rollback.md)) needs a pass of our own anyway, and the two counters add about 40 lines to it.

Times are thread CPU time on a 32-vCPU AMD EPYC that other builds were using (load 30 to 65).

## Cost

| Ledger input, one hot instance | Uninstrumented, bounds checks, no chain hash | The whole fold |
|---|---|---|
| Binary (about 400 gas) | 76 ns | 444 to 590 ns |
| JSON (about 11,000 gas) | 896 ns | 3.5 to 5.4 µs |

In a profile of the binary fold, SHA-256 had 35% of the samples and guest code 20%. In the JSON fold guest code had 61%,
so instrumentation slows parsing by about 2.5×. The three injected parts were not timed separately. The barrier is the
likely largest: it also logs stores to the guest's stack, and each `memory.copy` calls the host.

## Tried: gas in a local

Each basic block subtracts from a global, and the guess was that the chain of loads and stores dominated. Keeping the
value in a local and only storing it changed nothing. Alternating JSON runs took 4.76, 3.71, 4.83 and 3.54 µs with the
global, and 4.31, 5.17, 4.12 and 4.29 µs with the local. The global stays, because it is simpler.

## The stack counter was wrong at first

A frame cost its locals, its operand stack and a constant, and guests ran on the thread's stack with a 1 MiB limit. A
test with thousands of stores on each side of a recursive call overflowed the native stack at depth 20, long before the
counter. The compiler can keep values that the two sides share in the frame, so a frame's size follows the function's
length and not its locals. A native overflow is a node error, so that input would have stalled its workload forever.

A frame now also costs one unit for each 64 instructions, and guests run on a separate 256 MiB stack for each thread,
which is 8 KiB for each unit of the largest limit. Charging enough to fit 1 MiB would have refused ordinary inlined
code.

A frame does not restore the counter when it returns. Each caller keeps its remainder in a local and publishes it before
each call, so `return` and branches out of a function need no code.

## Compilation

Instrumenting and compiling the ledger takes 0.5 to 0.8 s. One process compiles under a file lock, and the others map
the result from a private directory after checking its checksum. A waiter compiles for itself after 5 s, because the
lock's holder may be frozen.

# The speed of models in the sandbox

## Problem

Scorers are the fleet's bill. On 0.4, 1,000 trees took 69 µs against 39 in plain Wasmtime, and a dense network took 558 µs as
`tailfold new` built it, against 50 in plain Wasmtime with SIMD. The targets were 47 and 70 µs.

The suspects were the gas counter in a global and the canonicalization of each NaN. The machine code showed two others:

- Without signals, each bounds check branches to a call. The compiler then kept the instance's pointer on the stack, and loaded
  it, the memory's base and its size again for every access.
- Each loop header of a function with any store checked the undo log, with a call on its cold path. No vector register survives a
  call, so the accumulators of a dot product were loaded and stored in every iteration.

## Options

These are single runs of the network with 16 accumulators and SIMD, on a machine with a load of 50 to 350. Plain Wasmtime took 38 to
55 µs in the same runs. The trees varied by a factor of two between runs there, so they decided nothing.

| Variant | µs |
|---|---|
| 0.4, without SIMD | 730 |
| 0.4, with SIMD | 164 |
| No canonicalization at all, as a bound | 137 to 147 |
| That, and traps by signals | 111 |
| That, and guard pages instead of bounds checks | 81 |
| Canonicalization where revealed, and no undo check in loops without writes | 145 |
| **That, and traps by signals** | **84** |
| That, and guard pages | 65 |

Each change hides the others' gain until all are made. The gas counter stays in its global: it costs a load, a subtraction and
a store in each iteration, and a trap needs its exact value there anyway. Keeping it in a local [had gained nothing](instrumentation.md).

**Guard pages are not built.** They would gain another fifth. Each running memory would need 4 GiB of addresses and up to four kernel
mappings, which allows about 10,000 dense memories, and the rest would run as sparse ones. A scratch memory would need a system call whenever
the next workload has another size. It would remove the slabs and the copies of growth, so it is the next step if bounds checks matter.

## Results

Release 0.4 and the new code alternated three times on a quiet machine, whose host withheld at most 0.12 s of CPU time in a run. Every
score equalled the native one bit for bit. The new code also has the sorted sparse memories and the tracking of deltas.

| µs for each input | Plain Wasmtime | 0.4 | Now |
|---|---|---|---|
| The network as `tailfold new` builds it | 44 | 647 to 666 | **68 to 69** |
| The network, both with SIMD | 44 | 159 to 161 | 68 to 69 |
| The network, both without SIMD | 239 to 243 | 647 to 666 | 279 to 283 |
| The network with one sum | 248 to 252 | 839 to 848 | 262 |
| 1,000 trees, with SIMD | 84 to 106 | 95 to 151 | 73 to 104 |
| 1,000 trees, without | 50 to 95 | 108 to 147 | 69 to 101 |
| A binary ledger among 40,000 | | 1.4 to 1.9 | 1.5 to 1.8 |
| A JSON ledger among 40,000 | | 5.9 to 6.7 | 6.1 to 7.5 |
| **A rejected JSON input** | | 5.8 to 7.4 | **15 to 17** |

The trees miss their 47 µs, but so does native code on this machine, at 47 to 89 µs: the forest does not stay in a cache that other tenants
share. They are now within the noise of plain Wasmtime. The ledger did not gain. A signal costs each rejection 10 µs.

## At compilation, not at deployment

The first plan was a new instrumented format with a new sandbox version, while older modules kept the engine's canonicalization. That
needs two instrumenters, two verifiers and two engines forever. Neither rewriting is observable, so both happen just before compilation
instead. Nothing stored changes, old deployments gain, and results no longer depend on which operators a later engine canonicalizes.

The risk is a history that replays differently, so two tests compare with the earlier settings:

- Random float programs, whose inputs are mostly NaNs with payloads, run against the engine's own canonicalization. 12,000 programs
  agreed. Of seven planted bugs, six were found within 90 programs. The seventh only made the analysis more conservative.
- Every operator that can trap runs on edge values against an engine without signals, because a rejection stores the trap's kind.

Omitting a canonicalization only where every use is arithmetic would have left one in each loop, since a sum is stored in the end.
It moves to the revealing use instead, if it cannot change any other value that reaches that use.

The operand passes through a new global, because a function can already have the engine's 50,000 locals. Compiling the largest accepted
functions now takes 43 to 414 MiB, against 323 to 549, so the estimate that refuses them is unchanged and mostly too high.

# Wide calls and checks for traps evaded the estimate of compilation memory

**Found by** a model's reading of the fix in branch-table-evades-compile-estimate.md, and then by measuring 35 generated shapes.

**Symptom.** `deploy` accepted 3,000 calls with 1,000 parameters and results each, which took over 1.9 GiB in every agent. So did
100 `if` with 1,000 values after 1,000 loads, and 30,000 truncations took 1 GiB.

**Cause.** The estimate charged each call and each operator alike. But the engine uses no signals, so a load, a division or a
truncation becomes several basic blocks, which also lengthen the table of every local and block result.

**Fix.** It charges the values of calls, returns and branches, and each operator by its class. The machine code of calls stays in
memory until the module is complete, so their values also have a limit for the whole module, which only multi-value code can reach.

| One function with | Measured, less the process's 31 MiB | Estimated |
|---|---|---|
| 100 calls with 2,000 values | 124 MiB | 125 MiB |
| 200 calls and returns with 1,000 results | 257 MiB | 254 MiB |
| 30,000 loads | 312 MiB | 307 MiB |
| 30,000 divisions | 540 MiB | 558 MiB |
| 10,000 truncations | 347 MiB | 341 MiB |
| 100 `if` with 1,000 values after 1,000 loads | 1,975 MiB | 1,741 MiB |
| 5,000 conditional stores | 328 MiB | 484 MiB |
| The largest of the marketplace example | 61 MiB | 56 MiB |

The estimate stays a model. Its lowest result was 70% of the measurement, for vector truncations. Counting the blocks of checks as
blocks in which a local is live gave three times the measurement, so they only lengthen the table.

**Cost.** The limit on a function of ordinary compiled code is lower, because its loads now count with their real memory.

**Tests.** `counts_the_values_of_calls_as_compilation_memory`, `counts_the_checks_for_traps_as_compilation_memory`.

# Compiling a small module exhausted every agent's memory

**Found by** a model's independent test of deployments.

**Symptom.** One function with 250 decision trees, 1.5 MB of text, took 1.7 GiB to compile. Every agent compiles each latest module at
its start, so all of them were killed repeatedly.

**Cause.** Cranelift keeps a table for each local and each block result, indexed by basic block. Nothing bounded that product, or the
memory for a function's instructions.

| One function with | Peak memory, of which 23 MiB is the process |
|---|---|
| 6,300 `if` with a result | 379 MiB |
| 5,000 conditional stores | 362 MiB |
| 200,000 arithmetic instructions | 224 MiB |
| 1,000 locals that are live across 3,000 `if` | 245 MiB |

**Fix.** A deployment estimates each function's memory with constants from these runs, and refuses one above 512 MiB before it compiles
anything. Existing deployments still load. Compiling in a child process with a limit was not tried: its result would differ by node.

**Cost.** Such a function must be divided. The same code in several functions is accepted.

**Test.** `validation::refuses_a_function_whose_compilation_would_exhaust_the_memory`.

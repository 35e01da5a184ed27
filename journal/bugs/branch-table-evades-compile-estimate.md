# A branch table evaded the estimate of compilation memory

**Found by** a model's independent test of the fix in [compilation-exhausts-memory.md](compilation-exhausts-memory.md).

**Symptom.** A function with 1,000 locals and a `br_table` of 16,000 entries was deployed, and took 1.8 GiB in each agent. Thousands of
`br_if` with as many locals took 1.3 GiB, and 20,000 `call_indirect` took 0.9 GiB.

**Cause.** The estimate charged each of these as one instruction, and had no term for the locals that a branch passes to its target.

**Fix.** It charges each table entry as an instruction, 40 KiB for an indirect call, and 120 bytes for each branch and each local that is
written within the target and read after it. Targets with fewer than 32 branches are skipped, to bound the estimate's own time.

**Remained.** Calls with many parameters and results; see calls-and-checks-evade-compile-estimate.md.

**Test.** `counts_branch_arguments_and_indirect_calls_as_compilation_memory`.

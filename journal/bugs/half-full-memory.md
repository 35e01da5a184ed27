# A state of half its memory limit could not be upgraded

**Found by** a model's independent test of the sandbox.

**Symptom.** A vector of 8.4 MiB under a limit of 16 MiB failed its import with an exceeded memory limit.

**Cause.** An import had twice the limit. A vector that grows by doubling ends with up to twice its size, and its freed
buffers, each too small for the next, take as much again.

**Fix.** From sandbox version 4, an import has four times the limit. Growing in place in the SDK's allocator would have
helped only rebuilt modules, and only while nothing follows the vector in memory.

**Cost.** Such a workload keeps up to four times its limit in address space. The freed buffers are zeroed.

**Test.** `a_vector_above_half_of_the_memory_limit_can_be_imported`.

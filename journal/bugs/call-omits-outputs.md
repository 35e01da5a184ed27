# A call omitted the outputs of its input

## Found by

A model's independent check of recorded requests against the promises, with small seal sizes. It then reproduced it with
default settings.

## Symptom

A call returned status 200 with `"outputs": []` for an input that had an output or a rejection. A timer had fired just
before the input, and the shard flushed a segment between the timer's step and the input's.

## Cause

A timer's output has the offset of the following input. `needs_files` therefore deferred `Query::OutputsOfInput` to the
segments, and a deferred read had no part from the active memtable. It assumed that all outputs with one input offset
commit in one step.

## Fix

`copy_suffix` runs the query on the active memtable too. An input's own outputs are in one step, so they are either all
sealed or all in that result. The callers of `OutputsOfInputs` page on by output offset, and a step stores its chain
check only at the end of an input, so neither has the mistake. The cost is one lookup in memory for a call that reads
the disk.

## Tests

`finds_the_outputs_of_an_input_wherever_a_seal_divides_its_timers` in `crates/storage/tests/store/input_outputs.rs`.

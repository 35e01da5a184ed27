# `verify --file` called a correct export malformed

## Found by

A model's independent test of audits and replay.

## Symptom

After 160,000 timers had emitted 256 bytes each before one input, `export` succeeded and `verify --file` reported a
malformed frame.

## Cause

A span cannot end inside an input, so it holds the outputs of all timers before it. The reader limited a frame to 32
MiB, and the writer had no limit.

## Fix

Both have the limit of the length field, 4 GiB, and the reader allocates only what a frame holds. The format is
unchanged, so files that release 0.3 wrote verify too. An export beyond the limit fails instead of writing an unreadable
file.

Splitting the outputs over several frames was rejected. It needs a new format and saves no memory, because a replay
keeps the outputs of one input offset until it compares them. For the same reason the old limit did not bound the memory
for a hostile file, whose module can emit as much.

## Tests

`reads_a_span_with_the_outputs_of_many_timers` in `crates/audit/src/export/tests.rs`.

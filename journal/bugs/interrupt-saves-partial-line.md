# Ctrl-C on a pipe into `append` saved a partial line

## Found by

A model's independent test of the clients.

## Symptom

In about 12% of interruptions, `append` saved `2,25` for `2,2500`, and in about 2% it also exited 0. With `--wait`,
Ctrl-C had no effect until the wait ended.

## Cause

The signal ends the writer, so the reader takes the rest of the pipe as a last line. `append` learned of the signal only
after the runtime had polled its signal driver, which could be after it had submitted that line.

## Fix

The signal handler sets a flag, which is checked before each batch is submitted and before the exit. The check runs on
the main thread, to which Linux delivers the signal. On the reader's thread it would not suffice, because that thread
can see the end of the pipe before the main thread is scheduled. The wait for outputs ends at the signal too. A writer
that dies alone cannot be told from one that omits its last line ending.

## Tests

`an_interrupted_pipeline_saves_no_partial_line` and `an_interrupt_ends_the_wait_for_outputs` in
`crates/cli/tests/cluster/interface/append_outcomes.rs`, and `is_raised_before_the_runtime_polls_its_signal_driver`.

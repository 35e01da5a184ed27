# A cursor file passed outputs that nobody had read

## Found by

A model's independent test of the command line.

## Symptom

`subscribe --cursor-file F | head -1` and a second run together delivered 1 of 100 outputs.

## Cause

The cursor was saved once the write returned, which proves only that the pipe has the bytes.

## Fix

If stdout is a pipe, the command waits until it is empty, writes the batch's last line, and waits again before it saves the
cursor. Waiting once is not enough, because `head` reads a whole buffer and discards the rest. Refusing pipes would break working programs.

A reader that reads ahead of its effects, or fails while it processes the last line, can still lose lines. It must store the cursor lines itself.

A model's independent test of this fix showed the loss with a socket as stdout, which Node.js uses. The command now also
waits for a socket's send queue. A peer that closes with unread data empties that queue too, so the socket's error is checked.

No fix is possible for a reader that reads every line and then discards some: its system calls equal those of one that processes them.

## Cost

Two waits of at least 0.1 ms for each batch. With `--cursor-file`, the command no longer exits before the pipe is read.

## Tests

`a_cursor_file_does_not_pass_lines_that_the_reader_of_a_pipe_discards` and its `socket` form in `crates/cli/tests/cluster/interface/cursors.rs`.

**Later.** [An explicit design](../ambiguous-requests.md) replaced this wait and its remainder.

# `append --format base64` split a wrapped value

**Found by** a model's independent test of the command line.

**Symptom.** `base64 FILE | tailfold append --format base64` saved 200 bytes as four records, and exited 0.

**Cause.** Each line is a record, and `base64` wraps at 76 columns.

**Fix.** Input that starts with unpadded lines of 76 or 64 columns, followed by a remainder, is refused. After only one
full line the remainder must end the input or precede another wrapped value, because records of varying sizes often start like that. A space at the end of
the first line marks such lines as records. The buffer is scanned at the first line, so a short pipe saves nothing; a long
one fails at the remainder. Waiting for it was rejected, because that would delay a live stream of 48-byte records.

A model's independent test found that values of 100 and 20 bytes are byte for byte records of 57, 43 and 20, and were split. Such
input is now refused too: if the longest line of the first buffer, up to 1 MiB, has 76 or 64 columns, and another line follows a full one.
One longer line proves that nothing is wrapped.

**Cost.** Real records whose largest has exactly 57 or 48 bytes need the space after their first line.

**What remains.** Only full lines of 64 columns stay accepted, because refusing them would stop every producer of 48-byte records. A wrapped
value after the first buffer is not recognized, because a live stream of varying sizes would then fail at random, with records saved.
`refuses_a_value_that_fills_its_lines_of_64_columns` is the expected failure.

**Tests.** `refuses_wrapped_base64_before_its_first_fragment`, `accepts_base64_records_that_have_the_width_of_wrapped_lines`.

**A regression.** A model's independent test found that a live pipe's second record waited for a third line, because the
check asked whether the input had ended. It now asks that only of a file. Test:
`returns_each_base64_record_of_a_live_pipe_without_the_next`.

**Later.** [An explicit design](../ambiguous-requests.md) replaced this detector and its remainder.

# `append` saved the cut-off last line of a file

**Found by** a model's independent test of the command line.

**Symptom.** A JSON Lines file that ended inside a record was saved with that fragment, and the complete file was then refused.

**Cause.** The check for incomplete JSON covered only lines with a line ending.

**Fix.** It covers the last line too.

A model's independent test of that fix found that a cut after a number's `-`, `.` or `e` still passed, because `serde_json` reports it as
an invalid number instead of an early end. A line without an ending is now also tested with `0` appended.

**Test.** `rejects_input_that_lines_would_split_wrongly`.

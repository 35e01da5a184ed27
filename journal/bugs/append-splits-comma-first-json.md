# `append` split JSON whose first line ends with a nested value

**Found by** a model's independent test of the command line.

**Symptom.** `{"payer":{"id":1}` and `,"amount":2500}` were saved as two records.

**Cause.** A line that starts and ends with matching brackets was assumed to be complete.

**Fix.** Every line that starts with a bracket is parsed.

**Cost.** One scan of each JSON line, in each pass over a file.

**Test.** `rejects_input_that_lines_would_split_wrongly`.

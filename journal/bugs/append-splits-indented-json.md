# `append` saved fragments of indented JSON and UTF-16

## Found by

A model's independent test of the clients.

## Symptom

`append` saved each line of indented JSON as a record and exited 0, if the JSON followed a blank line or another record,
or started with `[ {`. It did the same with UTF-16 without a byte order mark, and kept the second mark of two
concatenated files.

## Cause

The checks ran only on line 1, and recognized only a line that was exactly `{` or `[`.

## Fix

Every line is checked. One is refused if it has a NUL byte or a carriage return besides its ending, or if it is a valid
but incomplete JSON object or array. A byte order mark is dropped at the start of any line, and xz and bzip2 are
recognized as compressed.

A rule on the first and last characters alone was rejected, because it refuses text such as `[INFO] started {`. A line
that starts and ends with matching brackets is not parsed, so ordinary records cost no more.

## Tests

`rejects_input_that_lines_would_split_wrongly`, `ignores_the_bom_of_each_concatenated_file` and
`accepts_lines_that_no_json_can_continue` in `crates/cli/src/record_reader.rs`.

# A corrected workload key saved a line twice

**Found by** a model's independent test of the clients, against separate processes.

**Symptom.** After a merchant id was corrected, a second `append --idempotency-prefix` saved that payment in a second
workload and exited 0.

**Cause.** The lookup covered only the records of the current file. If the line was the last one of both workloads, no
key conflicted.

**Fix.** A run with both saved and new records lists the workloads that its token covers, and looks up the key after
the last record of each. A used one is a removed line. Comparing timestamps across workloads was rejected: an
interrupted run leaves the same pattern. The cost is one listing of the application when an import is continued. An input
without any saved record is not checked.

A pipe was checked only at its end, when its line was saved. Once it has both saved and new records, it now holds its batches
until every saved record has appeared, and prints a note. It fails at its end, and [holds any amount](pipe-hold-limit.md). The new records of batches before its
first saved one are still sent, because nothing distinguishes them from a new import.

**Tests.** `saves_nothing_after_a_changed_workload_key` and `a_pipe_saves_its_new_records_once_it_has_repeated_the_saved_ones`.

**Regression.** A model's independent test of this fix showed that an interrupted import is refused if another file
used its prefix, which release 0.3 accepted. That file's records look like removed lines: importing `[x, y]` and then `[x, z]`
(a changed key) leaves the same keys and payloads as importing `[y]`, `[x]` and then `[x, z]` (a shared prefix).

The shard's [entry for an import](prefix-after-key-expiry.md) therefore has the hash of the file that its latest run read. That
file has passed the check, and is continued without another. `continues_an_unchanged_file_whose_prefix_another_has_used` tests it.

A pipe or a longer file has no such hash and is still refused, because a refusal is less harmful than a duplicate.
`continues_a_longer_file_whose_prefix_another_has_used` is the expected failure.

**No fix for a file in which every workload key has changed**, as when a spreadsheet removes leading zeros. Importing `[x]` and then `[y]`
sends the same requests whether `y` is the corrected `x` or another merchant's file, and the manual permits the latter. Comparing payloads
does not separate them: two merchants can have equal records, and with `--key-field` the payload changes with the key.
`saves_nothing_after_every_workload_key_has_changed` is the expected failure.

**Later.** [An explicit design](../ambiguous-requests.md) replaced this search and its remainder.

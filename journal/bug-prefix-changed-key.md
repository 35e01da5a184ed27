# A corrected workload key saved a line twice

**Found by** a model's independent test of the clients, against separate processes.

**Symptom.** After a merchant id was corrected, a second `append --idempotency-prefix` saved that payment in a second
workload and exited 0.

**Cause.** The lookup covered only the records of the current file. If the line was the last one of both workloads, no
key conflicted.

**Fix.** A run with both saved and new records lists the workloads that its token covers, and looks up the key after
the last record of each. A used one is a removed line. Comparing timestamps across workloads was rejected: an
interrupted run leaves the same pattern. The cost is one listing of the application when an import is continued. Files
for different workloads that share a prefix must be concatenated to be continued. A pipe is checked only at its end, so
its line is saved and the command then fails. An input without any saved record is not checked.

**Test.** `saves_nothing_after_a_changed_workload_key`.

**Regression (open).** A model's independent test of this fix showed that an interrupted import is refused if another file
used its prefix, which release 0.3 accepted. That file's records look like removed lines. The check stays, because a refusal
is less harmful than a duplicate, and its error now names this cause and the remedy.
`tests/known-issues/refusal-shared-prefix-blocks-retry.py` shows it.

No check of the keys can separate the two cases. Importing `[x, y]` and then `[x, z]` (a changed key) leaves the same keys and
payloads as importing `[y]`, `[x]` and then `[x, z]` (a shared prefix). With `--key-field` a changed key also changes the
payload, and timestamps do not show where a run began. Holding a pipe's new records until all saved ones have appeared was
considered too. It would stall a live pipe without a message, and miss a changed first line.

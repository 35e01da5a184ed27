# A misspelled `[tuning.*]` table was ignored

**Found by** a model's independent test of the configuration.

**Symptom.** With a quota of 2 in `[tuning.isolaton]`, the nodes started without a message and created 5 workloads.

**Cause.** Each component looked up its own table, and nothing checked the others.

**Fix.** Loading `node.toml` refuses a table that no role reads, and lists the valid names.

**Test.** `refuses_an_unknown_tuning_table`.

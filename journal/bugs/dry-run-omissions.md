# The dry run hid an exceeded memory limit, and omitted inputs since the snapshot

**Found by** a model's independent test of releases.

**Symptom.** `deploy` accepted a module that allocates 100 MB for a refund, under a limit of 16 MB, and the workload
paused at its next refund. It also accepted a module that panics in a refund which 1,050 deposits and no snapshot followed.

**Cause.** A full state reaches the limit at another input in each module, so the dry run dropped every memory finding of
a workload above half of the limit. Separately, the limit of 1,000 inputs also cut the inputs since the snapshot.

**Fix.** A memory finding is dropped only if a committed input of the replayed period exceeded that limit too. The fold
starts no later than the snapshot, unless the caller asks for fewer inputs than the default.

**Cost.** The candidate folds up to one snapshot interval of each workload. The baseline already replayed those inputs.

**Tests.** `the_dry_run_reports_a_memory_limit_that_only_the_new_module_exceeds`,
`the_dry_run_folds_every_input_since_the_snapshot`.

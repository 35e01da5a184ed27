# `inspect` omits the WAL's inputs, misses deleted files, and writes

**Found by** a model's independent test of the operator's tools. On a node that was stopped with SIGTERM, `--inputs`
printed 0 of 1,200 acknowledged inputs and exited 0. `--verify` passed without a shard's directory or the WAL.

**Cause.** `--inputs` read only checkpoints, through a store that creates a missing manifest. `--verify` never compared
the directories with the WAL's groups.

**Fix.** `--inputs` applies the WAL's entries in memory, opens only a store that has a manifest, prints what it can, and
then fails with each omission. Both forms report a WAL without files, and a replica without a directory.

**Archived segments** were not read, because a data directory has neither the archive's address nor its credentials. `--inputs` now takes
both as the node does, from the `node.toml` beside the data directory or from `--config`. It also reads the source of a restore. A missing
configuration or missing credentials are an error only for a shard that needs the archive, so the local inputs can always be exported.

**Tests:** `prints_the_inputs_in_the_wal_and_reports_missing_files` and
`prints_archived_inputs_with_the_hashes_of_their_idempotency_keys`.

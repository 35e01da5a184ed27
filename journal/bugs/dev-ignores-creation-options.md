# `dev` ignored the options of a new cluster on an existing directory

**Found by** a model's review of the command line.

**Symptom.** `dev --archive-url URL` reopened a cluster without an archive and reported nothing, so it had no backup. `--shards`, `--lanes`, `--replicas` and the
other options of the archive were ignored too.

**Cause.** The settings were built only for a new directory.

**Fix.** `dev` fails if a passed value differs from the cluster's. It compares once the nodes serve, because the cluster map on the disk can be outdated.

**What failed.** The first version refused `--shards 2 --lanes 6`, even for a new directory, because a cluster stores at most one lane for each
shard. A model's independent test found that.

**Test.** `dev_refuses_options_that_differ_from_the_existing_cluster`.

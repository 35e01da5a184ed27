# A deleted trial cluster hid the cluster to restore

**Found by** a model's independent test of restores, on release 0.3.

**Symptom.** Without `s3:ListBucket`, `init --restore-from` failed on a trial cluster whose prefix was deleted. It
advised `--restore-cluster`, but named no id, and the operator could not list the bucket.

**Cause.** A deleted prefix and a refused one look alike, so the restore must not skip the latest cluster.

**Fix.** The error lists the other clusters of the catalog, the latest first.

**Cost.** None.

**Tests.** `an_unreadable_latest_cluster_does_not_hide_the_id_of_its_source`.

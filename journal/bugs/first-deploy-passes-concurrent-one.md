# An application's first `deploy` replaced a concurrent one without a dry run

**Found by** a model's reading of the fix in slow-deploy-passes-rollback.md.

**Symptom.** Two first deployments of one application overlapped. The slower one became deployment 2, with the default limits and
without a dry run on the workloads that the other had created.

**Cause.** A release required its deployment to be still the latest only if it had found one. After the conflict, a first deployment was
therefore sent again. A sibling: the release read its limits and its predecessor from shard 0, but required the id in the cluster map. While
that shard had not yet installed the latest deployment, the release passed it unchecked.

**Fix.** A first deployment requires that there is still none. Every release waits until shard 0 has the map's deployment, and
requires the lower of the two ids. Without that wait, a deployment just after a rewind of shard 0 was refused.

**Cost.** Of two concurrent first deployments that differ, the slower one fails, as later ones do.

**Tests.** `a_first_deployment_follows_no_other_without_a_dry_run`, and the end of `a_slow_deployment_undoes_no_later_one_of_its_module`.

# An empty copy of a cluster replaced its backup

**Found by** a model's independent test of the operator's tools, on release 0.3.

**Symptom.** `dev` ran on the administrator's directory of a stopped cluster. It started an empty history with the same
id, and a restore then had 0 of 40 inputs. Installing every log node again had the same effect.

**Cause.** The directories of `init` keep their bootstrap marker, and a first start did not look at the archive.

**Fix.** A first start creates no replica of a group that has a backup, and joins its peers. The test is per group,
because the archive's marker can precede the first election of a group whose nodes start late. `dev` refuses a directory
in which no log node has run if its archive has a backup or is unreadable. Refusing every directory of `init` would
break `init` followed by `dev`.

**Cost.** A first start makes one request to the archive, and a few for each group if the marker exists. A log node
still bootstraps while the archive is unavailable, so installing all nodes again during an outage is not detected.

**Tests.** `dev_refuses_a_directory_whose_cluster_has_run_elsewhere`, and
`reinstalled_nodes_start_no_second_history_over_the_backup` in the simulator.

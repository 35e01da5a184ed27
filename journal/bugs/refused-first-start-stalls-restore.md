# Shards of a restored cluster never started after S3 had refused some nodes

**Found by** a model's independent test of the fix in restored-node-needs-deleted-source.md. The bug was never released.

**Symptom.** S3 refused three of six log nodes at a restored cluster's first start. After their restart with access, they did not
restore, and the shards whose majority they were had no leader.

**Cause.** A node that could read neither the source nor the archive created empty replicas, and took a later cluster map as the sign
that its cluster had run. Its answers let the metadata group elect a leader and write such a map, although other groups had never run.

**Fix.** That node creates no replica and answers no vote. A first election needs every node, so none of its groups starts, and its next
start restores them all. It joins once a message of one of those groups shows a past election, or a later map has moved them all away.

**Cost.** While S3 refuses a node's first start, that node's groups wait, as in release 0.3.

**Test.** `nodes_that_cannot_read_the_backup_at_their_first_start_restore_it_at_their_next`, in the simulator.

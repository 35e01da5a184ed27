# One node without a route to the archive stopped the whole backup

**Found by** a model's independent test with network faults, on release 0.3.

**Symptom.** One of three log nodes lost its route to S3 and kept leading two of six shards. A restore 60 s later lost
every record since the fault, in all shards.

**Cause.** Only a leader uploads, a restore stops at the earliest end of any group, and a failing upload did not make a
leader unfit.

**Fix.** Each node probes the archive and announces the result. A leader whose upload and probe both fail hands over to
a follower whose writes have succeeded for 3 s, and that follower keeps its entries meanwhile. The node gets no
leadership for balance until its probe succeeds, and `status` names it. An outage that all nodes share causes no
election, because no follower's write succeeds.

Probes that only read were rejected: with a read-only mount or policy, the group would return to the node again and
again. Constant writes were rejected for their price and for the versions that they leave in a bucket, so a node writes
only while it or one of its leaders fails.

The first probe shared the client and the threads of the reads of archived segments. Hanging reads of single objects
then failed it, which `continues_with_takeovers_while_archive_reads_hang` showed, so it has a client of its own.

**Cost.** One transfer for each group of the node, and an uneven load until it recovers. A group still has no backup if
none of its replicas reaches the archive.

**Tests.** In the simulator: `a_node_that_cannot_use_the_archive_leads_no_group_until_it_can` and
`an_outage_of_the_archive_for_all_nodes_causes_no_election`.

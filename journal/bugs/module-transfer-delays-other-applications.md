# A large module on slow links stalls other applications

**Found by** a model's independent test of the fix in elections-on-slow-links.md.

**Symptom.** With 24 shards and links of 12 Mbit/s, the deployment of 3 MiB made another application's calls wait for 15 s and more, and
followers suspected their leaders 166 to 197 times.

**Cause.** Every shard fetches the module at once and proposes it as one entry. A node that leads 8 shards sends 16 copies, which is 48 MiB or
34 s of its link, and the metadata leader sends 16 more. A shard's later entries commit only after that entry, and a lane's shards share one
connection to each peer. Followers suspect such a leader as slow or silent. With 6 MiB, single entries also delayed the metadata group by
minutes amid such suspicions, which was not examined further.

**Fix.** [Modules leave the Raft log](../blobs.md).

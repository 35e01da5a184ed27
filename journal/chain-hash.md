# The chain hash

Every input extends the chain hash, so it is on the hot path of owners, standbys and audits. It must not depend on batch
boundaries, which rules out hashing a batch at once. Auditors compare it between an export and the cluster, so it must
resist collisions, and a non-cryptographic hash was not considered.

Dependent hashes of one link, in thread CPU time on a 32-vCPU AMD EPYC with SHA instructions, at load 35, one run:

| Link | SHA-256 | BLAKE3 |
|---|---|---|
| 207 bytes (a binary ledger input and its output) | 243 ns | 526 ns |
| 1,100 bytes | 937 ns | 2,316 ns |
| 65,600 bytes | 51.5 µs | 11.3 µs |

BLAKE3 is the hash everywhere else, and was the expected choice. It is parallel only across 1 KiB chunks, so a short
link runs its compressions one after another, and BLAKE3 alone would have used the whole 500 ns budget of a replayed
input. Links up to 8,192 bytes use SHA-256 and longer ones BLAKE3. The threshold was chosen between the measured sizes,
not tuned. A CPU without SHA instructions was not measured.

The preimage is the buffer that already holds the call's argument and its outputs, behind a 53-byte header, so a link
costs one hash call and no copy. SHA-256 is still the largest part of a binary ledger input: 35% of the samples.

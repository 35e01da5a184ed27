# A slow source delays the workloads of a restored cluster

**Found by** a model's independent test of restores, on release 0.3. It is open.

**Symptom.** With 100 ms for each request to the source, 20,000 workloads needed 13 to 18 s to process one new input each. About 830 files were remote.

**Cause, by the code.** A workload that wakes reads its snapshot, and each range of a remote file is a request. A log node has 8 threads for those, of which
at most 2 copy files, one request at a time. Both rates are therefore inverse to the source's latency, and the workloads resume slowly until the copies end.

**Why it stays.** More threads only move the latency at which 15 s are exceeded, and copying before the start delays every workload. Neither was built.

**Test.** The expected failure `hang-slow-source-delays-workloads`, whose latency of 1 s makes the result independent of the machine's speed.

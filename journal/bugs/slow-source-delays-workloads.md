# A slow source delays the workloads of a restored cluster

**Found by** a model's independent test of restores, on release 0.3. It is fixed.

**Symptom.** With 100 ms for each request to the source, 20,000 workloads needed 13 to 18 s to process one new input each. About 830 files were remote.

**Cause, by the code.** A workload that wakes reads its snapshot, and each range of a remote file is a request. A log node has 8 threads for those, of which
at most 2 copy files, one request at a time. Both rates are therefore inverse to the source's latency, and the workloads resume slowly until the copies end.

**Fix.** Each shard [copies up to 32 files at once](../restore-copies.md#remote-files). The same case takes 1.5 s, and the former expected
failure, with 1 s for each request, resumes within its 15 s.

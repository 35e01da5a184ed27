# A simulated client of release 0.2 delayed the probe of progress

**Found by** a sweep of the simulator: `restored-transfers` 5300000043 at commit 89361fe6.

**Symptom.** A workload stalled for 15 s beside a failed log node, although its shard had a confirmed majority.

**Cause.** The simulator, not the product. Its clients send half of their transfers in the session of the other application, as release 0.2
does. The metadata group lost its majority before the shard had installed the transfers' application. In the trace, batch 3 of the probe's
session holds a transfer and is refused as not installed until the end, and the probe is batch 8. The current client has a session for each
application, so it cannot wait like that. An exemption had covered this case; see simulator-exemptions.md.

**Fix.** Only the first client mixes applications, and the second one sends the probes. The check has no exemption, and the order of a
mixed session's batches is still checked.

**Test.** None of its own: the change draws other faults for that seed, so its pass shows nothing.

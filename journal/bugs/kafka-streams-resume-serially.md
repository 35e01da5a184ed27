# A Kafka producer with many topics stalls after a reconnection on slow disks

**Found by** a model's independent test of the Kafka connector. Release 0.3 has it too.

**Symptom.** With 48 topics and writes of 130 ms, a Java producer got 17 to 464 acknowledgements in 15 s instead of 1,400 after its gateway had
restarted, until the disks recovered.

**Cause,** from reading. A connection resumes one topic's stream after another, each with a commit. The request outlasts
`request.timeout.ms`, so the client reconnects and starts again.

**Status.** Open, and no fix was tried. A request could resume its streams concurrently.

**Test.** `a_first_request_with_many_streams_is_answered_in_time`, an expected failure.

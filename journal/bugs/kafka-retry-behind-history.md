# The Java producer's retry was refused after 10 later batches

**Found by** a model's independent test of the fix in kafka-reused-sequence.md.

**Symptom.** A gateway froze with five saved, unanswered batches, and a metadata refresh moved the producer to another one. After 15
batches there, it retried the first five without end. With default timeouts it renumbered four of them, which were saved twice.

**Cause.** A shard kept the last 10 batches. Five requests in flight on a connection bound the number of unanswered batches, not their age.

**Fix.** A connection's unanswered batches are its last five, so a resumption pins a shard's last five. A history keeps 20 pinned batches
besides the last 10. The client sends no new batch while an older one waits for its retry, so only changes of leader displace them.

**Rejected.** Acknowledging any batch that is older than the history: that is the loss which the history prevents.

**Five changes of leader** within one `request.timeout.ms` still displaced a pinned batch, and no size of history excludes that. After a
retriable error, however, the Java client sends nothing before it has retried its oldest pending batch. So while a history has more
than 15 pinned batches, a pipeline starts at a new batch only if that is a retry on its connection (`ResumeError::HistoryFull`). Asking for
that retry on every connection would make the pins needless, but costs every producer an error after each idle disconnection.

**Cost.** A producer's entry is charged as 2,048 bytes instead of 896. From about its fifth connection in one epoch, each new connection
costs a producer one retry backoff.

**Tests.** `a_retry_is_acknowledged_after_many_batches_on_other_connections` and `a_retry_is_acknowledged_after_many_leader_changes`.

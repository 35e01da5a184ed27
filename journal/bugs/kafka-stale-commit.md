# A delayed offset commit overwrote a later one

**Found by** a model's independent test of the Kafka connector.

**Symptom.** A Java consumer with `assign()` committed while its gateway was frozen, retried at another gateway, and then rewound
from 100 to 20 there. When the first gateway resumed, the offset was 100 again, and the next consumer skipped 80 outputs.

**Cause.** The first request was still in the socket buffer. Any request claims a group whose lease has ended, and a commit names
no state that it expects. `DeleteGroups`, `OffsetDelete` and a delayed connection to a single gateway had the same gap.

**Fix.** `groups/fence.rs`. A request was sent after its connection opened, so the connection bounds its age without a clock. A
gateway sees from the stored revision that another one has coordinated a group, and refuses changes from connections that are
older than that discovery. It also refuses a connection that a later one has overtaken; see
kafka-offset-reset.md for clients without a member id. No format changes.

**Rejected.**

- Letting only `FindCoordinator` claim a group. Any other client's `FindCoordinator` at the resumed gateway reopens the window.
- Dropping the requests of a closed connection. Behind a partition, the request arrives before the close does.
- A retriable error on an open connection. The second of two buffered commits would pass as the retry of the first.

**Cost.** `FindCoordinator` also loads the group, which is one more commit. After a takeover, a live client with an old connection
gets one retriable error and reconnects.

**Tests.** `interface::kafka::stale_commits`.

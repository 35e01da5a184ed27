# Journal

Each file records one design decision: the problem, the options with their figures, what failed, and the choice.
The figures are those of their time. `bugs/` has one file for each investigated bug.

## Measurements

- [Where the time goes](where-the-time-goes.md)
- [The baseline](baseline.md)
- [The fleet baseline](fleet-baseline.md)
- [The fleet after deltas and measured placement](fleet-after-deltas.md)
- [The fleet at full size](full-size.md)
- [Needless moves and packets in a busy fleet](fleet-churn.md)
- [Scaling](scaling.md)
- [The tail under mixed traffic](mixed-traffic.md)
- [The random profile](random-profile.md)
- [The load generator and the output check](load-generator.md)
- [State queries in a history of 500 million inputs](audit-at-scale.md)

## The data path

- [Proposal cadence, and the CPU per input](proposal-cadence.md)
- [The fixed cost of an interval, and the highest rates](interval-cost.md)
- [Rounds, and polls of only the replicas with work](rounds.md)
- [Streams, threads and polling](data-path.md)
- [One commit for an input and its step](shared-commits.md)
- [Sending inputs to agents before they commit](early-dispatch.md)
- [The bytes and the CPU of one input on a log node](entry-size.md)
- [Cache misses on the lanes and in the agents](cache-misses.md)
- [Huge page faults on the lanes](heap-reserve.md)
- [Lanes, leaders and threads](elastic-threads.md)
- [Threads, shards and affinity](threads-and-shards.md)
- [The windows of a hot key](hot-key-windows.md)
- [Latency under a short audit horizon](maintenance-latency.md)

## Replication and failover

- [Elections and leadership transfer](failover.md)
- [One leadership rule, applying at a quorum, and catching up from the log](leadership-rule.md)
- [Nodes that are slow rather than dead](degraded-nodes.md)
- [Fixed and adaptive timeouts](adaptive-timeouts.md)
- [Health from progress](health-from-progress.md)
- [Catch-up, and what a log node keeps in memory](catch-up.md)
- [One budget for bulk traffic](bulk-traffic.md)
- [Copies that keep their progress](resumable-copies.md)
- [Slowness that the successors share](shared-slowness.md)
- [New ids, recoveries and stop tokens](restart-rule.md)
- [The restart rule of release 0.1](restart-rule-0.1.md)
- [Detecting a rewound history](rewinds.md)
- [Time after all clocks are set back](clock-corrections.md)
- [Moving clients off a failed gateway or pod](client-path.md)

## Agents

- [The protocol between a shard's leader and its agents](agent-protocol.md)
- [Placement by measured demand and capacity](measured-placement.md)
- [The tails of a busy fleet](fleet-tails.md)
- [How many agents own an application's workloads](active-agents.md)
- [Takeover policy, and what the stall measurements found](takeover-policy.md)
- [Showing the load](load-report.md)
- [The agent's time per input](agent-prefetch.md)
- [Isolation in an agent](agent-isolation.md)
- [The chain hash](chain-hash.md)
- [The input digest](input-digest.md)

## The sandbox and guests

- [Instrumentation](instrumentation.md)
- [The speed of models in the sandbox](sandbox-speed.md)
- [Guard pages against slab memory](guest-memory.md)
- [Small states as changed cache lines](sparse-memory.md)
- [Rolling back a rejected input](rollback.md)
- [The SDK's state encoding and erasure](guest-sdk.md)
- [Timers and messages](timers-and-messages.md)
- [The order of timers and inputs](timer-order.md)

## Releases and faults

- [The check of each migration](migration-check.md)
- [Periods that start or end at a time](period-bounds.md)
- [The dry run before each deployment](deploy-dry-run.md)
- [Pauses, withdrawals and faults](pauses.md)
- [Rejections that no producer receives](rejected-messages.md)

## Storage, backups and audits

- [The write-ahead log](wal.md)
- [Several WAL writes in flight](concurrent-wal-writes.md)
- [The WAL on a full disk](wal-reserve.md)
- [The WAL's own directory](wal-directory.md)
- [Segment layout, compression and merges](segment-layout.md)
- [Audits from the archive, and the layout of a final segment](archive-reads.md)
- [Writing and uploading a byte fewer times](write-once-segments.md)
- [Checkpoints of the workload table](workload-table.md)
- [Idempotency keys](idempotency-keys.md)
- [Lookups of idempotency keys](key-lookups.md)
- [Trimming, the archive and repair](retention-and-archive.md)
- [Legal holds](legal-holds.md)
- [Deletion](deletion.md)
- [Deltas](deltas.md)
- [Restores](restores.md)
- [Snapshots within the bulk budget](snapshot-uploads.md)
- [Refolding the unverified deltas](refolds.md)
- [Replays that read many segments](fragmented-replays.md)
- [Replaying every workload](bulk-replay.md)
- [Backtests](backtest.md)
- [Backup and restore](backup.md)
- [Verifying and copying a long history](restore-copies.md)
- [Faults during and after a restore](restore-faults.md)
- [The pause of a restored cluster](restore-pause.md)
- [Modules outside the Raft log](blobs.md)
- [Format versions](format-versions.md)
- [Rolling upgrades from one release only](one-live-release.md)

## Flow control and memory

- [One admission on the log node](flow-control.md)
- [Fair shares of a log node](fair-shares.md)
- [A log node's memory at a moderate rate](log-node-memory.md)
- [Wake-ups, and hard budgets on agents and gateways](agent-and-gateway-budgets.md)
- [Isolation in a gateway](gateway-isolation.md)

## Interfaces

- [The HTTP API and the record commands](http-api.md)
- [Safe retries over HTTP without a key for each record](http-producers.md)
- [Imported history](imported-history.md)
- [The gateway's cost for each request](gateway-request-cost.md)
- [Calls and live queries](calls-and-live-queries.md)
- [Repeating `append --idempotency-prefix`](repeated-appends.md)
- [Requests that the cluster cannot interpret](ambiguous-requests.md)
- [Kafka on the gateway](kafka-gateway.md)
- [Kafka consumers, and the gateway in the simulator](kafka-consumers.md)
- [Sequences of idempotent Kafka producers](kafka-producer-sequences.md)
- [Errors and expiry of idempotent Kafka producers](kafka-producer-errors.md)
- [The metrics exporter](metrics-exporter.md)

## Testing and the source

- [Concurrent checks](ci.md)
- [Deterministic simulation](simulation.md)
- [Model checks](model-checks.md)
- [Planted bugs](planted-bugs.md)
- [Fuzzing the parsers](fuzzing.md)
- [The independent promise check](promise-check.md)
- [Splitting the log node, and one session for each application](source-layout.md)
- [The format of shared tables, and how a guest reads one](table-format.md)
- [The cost of idle applications, subscriptions and tokens](idle-costs.md)
- [Shared tables in the cluster](tables.md)
- [The token of each input](input-authors.md)
- [The access log](access-log.md)
- [Three kinds of page](manual.md)

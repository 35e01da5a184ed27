# A large module caused endless elections on slow links

**Found by** a model's independent test with links of 100 Mbit/s.

**Symptom.** Two minutes after the deployment of 7.5 MiB, most workloads had no output, and followers had suspected a leader 1,800 times.
Records of 1 MB had the same effect on other workloads.

**Cause.** Only complete frames counted as signs of life, so a leader that was sending was suspected after 400 ms, and lost its link after 2 s.
After 500 ms without an acknowledgement it sent the entry again with each heartbeat response. Shards and agents abandoned a module's fetch after
2 s and 5 s, however much had arrived.

**Fix.** A link that has received a part of a frame counts as a heartbeat or its response, and its round trip is not measured. A probe carries
no entries after a timeout, or if the next one is large. Both fetches time out only while nothing arrives.

**Rejected.** Splitting entries into small frames needs a new message, and the heartbeats would still queue behind them.

**Cost.** A probe without entries adds one round trip to a recovery. Each shard still transfers its own copy, which
[delays `deploy`](deploy-times-out-on-slow-link.md).

**Tests.** `a_large_frame_on_a_slow_link_causes_no_election` and `an_entry_on_a_slow_link_is_sent_once_and_keeps_its_leader`.

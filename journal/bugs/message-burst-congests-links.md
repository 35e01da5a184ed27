# A burst of messages between shards caused a congestion collapse

**Found by** a model's independent test of load on equal, slow links.

**Symptom.** 30 MB of messages among 24 shards, on links of 50 Mbit/s, took 190 s or did not end. Each log node sent 700 MiB, and another
application's calls timed out after 25 s throughout.

**Causes.**

1. The relay sent a delivery again after 0.4 to 3.2 s, although it was still queued.
2. It sent up to 128 KB with each attempt to find a leader, at least four times a second for each channel.
3. A leader whose appends had no acknowledgement for 0.5 s went back to the follower's last acknowledged entry. The late acknowledgement of
   the first append then made it repeat all others, which lengthened the queue that had caused the timeout.

**Fix.**

1. A delivery to a node whose heartbeats arrive waits for its response. It expires only after 16 times its timeout without a response to
   it or to an earlier request of its connection, which covers a blocked lane. The channels of a shard divide 512 KiB among their deliveries.
2. Until a channel has a receipt, and after each failure, it sends less than 4 KiB, if necessary no message. This needs format version 4.
3. The probe after a timeout follows the last append that was sent. Only its rejection repeats entries.

**What failed.** With the first two alone, the burst had not ended after 113 s. The sockets' counters showed that the replication links
carried most of the bytes.

**Cost.** One more commit before a channel's first large delivery in a term, and one more round trip after lost appends. Messages to a
blocked lane of a running node wait for 6.4 s instead of 0.4 s.

**Afterward.** The burst ended, but other applications waited for over 20 s meanwhile, until
[large steps and deliveries had windows](../bulk-traffic.md#a-burst-of-large-messages-or-outputs).

**Tests.** In `abandoned_receivers`: `a_delivery_that_waits_on_a_live_connection_is_sent_once` and
`the_search_for_a_leader_repeats_no_large_message`. In `flow_control`: `a_late_acknowledgement_repeats_no_queued_append`.

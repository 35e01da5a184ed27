# One cut link between two log nodes stopped the messages between their shards

**Found by** a model's independent test of partial partitions.

**Symptom.** With only the link between two of three log nodes cut, every shard was available, but 364 of 1,920 transfers were debited and
not credited until the link worked again.

**Cause.** Both nodes kept leading through the third. The relay sent only to the receiving leader, and the third node's answer named
that leader again.

**Fix.** For 10 s after a replica was unreachable, the relay sends `ForwardMessages`, which a follower passes to its leader as an ordinary
delivery. Deliveries were already idempotent, so a second path adds no duplicates. The follower accepts the request only from log nodes.

**Rejected.** Handing over the leadership when deliveries time out. A receiver's outage would cause elections in all its senders, and two
shards that send to each other could both move and stay apart.

**Cost.** It needs format version 4. After a log node fails, messages can take one more hop for 10 s. While a link is cut, the relay tries
it again every 10 s, which delays messages by one or two delivery timeouts.

**Tests.** `cut_links::messages_arrive_while_the_link_between_two_leaders_is_cut`, which also requires unchanged leaders, and
`no_replica_forwards_the_messages_of_a_client`.

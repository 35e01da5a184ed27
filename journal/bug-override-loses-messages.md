# An override loses and repeats messages of intact shards

**Found by** a model's reading of the runbook, and then shown by its script on release 0.3.0.

**How it shows.** An override rewinds two of four shards, and the producer resends its inputs. Of 40 messages, 10 never
arrive and 8 arrive twice.

**Cause.** A sender removes a message once the receiver's majority has saved it, so a rewound receiver cannot get it again.
A rewound sender folds the resent input as a new one, and the intact receiver already has the message of the lost input.

**It is open.** These designs were examined, and none was built.

| Design | Why not |
|---|---|
| Rewind every shard to one time, as a restore does | It is consistent, and deletes acknowledged inputs of shards that kept their majority |
| Drop a message whose sender, offset and data equal an earlier one's | A resent input has a new timestamp and can have another offset, so its message can differ. A new input can take the lost offset and send equal data, and that message would be lost |
| Keep a message until every replica of the receiver has it | The survivor can be down for any time. The outbox then grows without a bound, or one dead node stops every sender |
| Replay the intact senders from the time of the rewind | It restores the lost messages, but not in their order relative to later ones, and only within the audit horizon. It needs a second delivery path through the agents, which remains untried |

**No design removes the repetition.** After the override, the receiver holds a message whose input no shard has. The next
input of its sender is either that one, resent, or a new one with the same data. Its idempotency key was lost with it, and
a message carries none, so the cluster is in the same state in both cases. One needs a second message and the other none.
A message that carried the key would help only producers that use keys, and only messages that a producer's input caused
directly.

**Test.** Expected failure: `tests/known-issues/loss-override-loses-messages.py`.

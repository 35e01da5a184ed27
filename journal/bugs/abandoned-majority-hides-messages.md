# The majority that an override abandoned hid messages of the surviving history

**Found by** a model's reading of the relay. Each case was then shown by a deterministic test of the production shard code, not with processes.

**How it showed.** The old majority of a shard runs until it receives the cluster map with the override.

1. A sender delivered a message to the old majority. When its map showed the override, it asked the same leader for a receipt, which had the message.
   The survivor did not get it until the channel's next message or the sender's next election.
2. The old majority of a sender delivered a message with a later id than one of the survivor. The receiver took the survivor's for a repeat, and lost it.

**Cause.** Neither a receipt nor a delivery said which history it came from.

**Fix.** Both carry the time of their shard's last override.

1. A receipt from before the override in the sender's map is a failure, and the sender tries the next replica. A rewound channel also stays pending while its
   outbox has undelivered messages, because a receipt of the old majority can still move those to the history.
2. From format version 4, a receiver stores that time for each channel. A later one makes every message since that time new, and an earlier one is refused.

**Cost.** About 10 bytes in each delivery and receipt, and one timestamp for each channel.

**What remains.** A receiver keeps the messages that the old majority delivered before the survivor's first one. It keeps those from before the override too.

**Tests.** `a_message_that_an_abandoned_majority_saved_reaches_the_survivor` and `the_later_messages_of_an_abandoned_sender_hide_none_of_its_survivor`.

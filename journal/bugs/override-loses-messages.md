# An override lost and repeated messages of intact shards

**Found by** a model's reading of the runbook, and then shown by its script on release 0.3.0.

**How it showed.** An override rewinds two of four shards, and the producer resends its inputs. Of 40 messages, 10 never
arrived and 8 arrived twice.

**Cause.** A sender removed a message once the receiver's majority had saved it, so a rewound receiver could not get it again.
A rewound sender folds the resent input as a new one, and the intact receiver already had the message of the lost input.

**Fix**, from format version 4. A delivery names the sender's previous message, which the receiver compares with its last.

- If the receiver's is earlier, it was rewound. It saves nothing, and the sender continues from its receipt with the
  delivered messages that it now keeps. A rewind in the cluster map makes idle channels ask for a receipt.
- If the receiver's is later, the sender was rewound. The receiver keeps a fingerprint of each recent message, and does not
  save a skipped one again when a message has the same sender, input offset, index, key and data.

An earlier analysis rejected the second rule, because a new input can take the lost offset and send equal data. But the
receiver then holds exactly the message that the sender's surviving history has sent, with the right cause. What is missing
is the message of the lost input, which the operator agreed to lose. If that input is resent too, it has another offset, and its
message is saved.

A model's independent test of that fix lost 61 of 4,000 messages on 96 shards. A channel discarded its whole first chunk, which with
many channels was its only one. It now discards at most an eighth of its messages
(`channels_that_are_smaller_than_a_chunk_keep_their_latest_messages`). A channel with an empty history also logged no error, and now does.

A sender that had discarded a lost message only logged an error, and hid the gap from the receiver. It now names the discarded message. The receiver
stores the period of the gap, and `status` reports a problem until an operator resumes the application
(`the_status_reports_messages_that_a_rewound_shard_cannot_get_again`). A resumption from before the detection, which a rewound shard installs again, does not clear it.

**Cost.** A node that holds every shard keeps up to 16 MiB of messages and 8 MiB of fingerprints in memory and in its
checkpoints, until the audit horizon. Each replica hashes each received message.

**What remains.**

| Case | Why |
|---|---|
| The survivor lags by more than its senders keep. The loss is a problem in `status` | The survivor can be down for any time, so keeping every message needs unbounded space, or one dead node stops every sender. Replaying the senders would reach back to the audit horizon. It needs a second delivery path through the agents, and is untried |
| A repeated input sends other data, such as its new timestamp | No fix exists. The receiver has processed a message that the sender's history lacks. Saving the new one repeats it, and dropping it leaves the receiver without a message that was sent |
| A repeated input has another offset, because other inputs came first. That includes a repeated message, which its receiver forwards | No fix exists; see below |
| The messages precede format version 4 | Its predecessors cannot store either history |

**Another offset.** A fingerprint without the cause was tried, and passes `an_input_that_is_resent_at_another_offset_sends_its_message_once`. It only exchanges
the broken promise. The receiver has processed `a`, and the surviving history sends `x` and then `a`. Saving the second `a` repeats it. Dropping it leaves
`x` last, so a receiver that stores the latest value stays wrong for ever. No rule keeps both the order and the count. The attempt would also drop the
equal message of an acknowledged input days later, where a repeat at least leaves the receiver something to detect. It was discarded.

Rewinding every shard to one time would be consistent, and would delete acknowledged inputs of shards that kept their majority.

**Tests.** `messages_to_and_from_a_rewound_shard_are_saved_once` with processes, and those in
`crates/shard-state/src/tests/effects.rs`. Two of these are expected failures: `a_receiver_that_is_rewound_far_gets_every_message`
and `an_input_that_is_resent_at_another_offset_sends_its_message_once`.

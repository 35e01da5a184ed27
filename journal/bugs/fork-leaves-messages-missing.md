# After a fork, messages from intact shards stayed missing until their channel had new traffic

**Found by** a model's independent test of the runbook for a forked history.

**Symptom.** A virtual machine was restored with its memory, and some shards forked. After the runbook, 49 of 112 messages had arrived, and
`status --check` and `verify` passed. The other 63 arrived with the next message of each channel.

**Cause.** An idle channel requested a receipt only when the cluster map showed an override of its receiver. A fork changes no map.

**Fix.** A channel also requests a receipt when a working connection to a replica of its receiver closes, when its own shard has a new
leader, and every 10 to 20 minutes. A replica loses history only in a restart, and the runbook stops the intact one. The interval covers a
sender that had no connection to any of them.

**Rejected.** A short interval alone. A receipt needs a commit, so every idle shard would keep writing and uploading.

**Cost.** One empty delivery for each such event and each channel that has ever had a message. It needs format version 4, and the sender
repeats only the messages that it has kept.

**Test.** `abandoned_receivers::an_idle_channel_repeats_a_message_that_its_receiver_lost_without_an_override`.

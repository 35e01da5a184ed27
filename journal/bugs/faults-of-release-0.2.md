# Messages and timers that failed under release 0.2 were not found after the upgrade

**Found by** a model's independent test of upgrades.

**Symptom.** If any `redrive` had followed a rejected message under 0.2, `redrive --all` never appended that message.
`rejections --all` omitted timers whose handler had returned an error.

**Cause.** A redrive closes everything below one offset, also the messages that 0.2 did not count as faults. The scan
looked for the cause of a rejected input only to find messages.

**Fix.** The ledger already has a second offset that only `--all` advances. From format version 4, a message that a
deployment of 0.2 rejected is open if it is at or after that offset and has no copy. The scan also lists the errors of timers.

Before version 4, `redrive --all` stops at such a message, which it would otherwise close.

**Timers.** Under the rules of 0.2 an error removed the timer, so a later `cancel_timer` left no trace in the state. Firing it blindly
could expire a payment that has since been captured. The redrive therefore takes three steps:

1. It replays the later inputs, and drops each timer that the guest has set or cancelled since.
2. It appends an input that puts the timer back as a faulted one, and replays up to that input. From there on, the fold notices a cancellation.
3. It closes the fault with the ordinary input that fires faulted timers.

Only the last step changes the ledger, so a repeated or interrupted redrive fires each timer once. A single input on the condition that
none has followed the replay was rejected, because a busy workload would never meet that condition.

**Cost.** A new cause of inputs in format version 4, and one replay of the workload from its first such timer. `Client::redrive_faults`
cannot replay, and leaves the faults from that timer on open. A dismissal that runs between the last two steps discards the timer.

**Messages that an earlier scan has passed.** A `redrive --all` of 0.2 or 0.3 passed such faults with the very request that dismisses them, so
the shard has the same state in both cases. But every dismissal since 0.2 is in the administration log before it starts, and that log is never trimmed.
From format version 4, a scan that finds a passed message without a copy reads the log. If no dismissal names the workload or its application, the
message is open, and the request says so in `undismissed_end`. The shard still copies it at most once.

**What remains.** The log has no offsets, so one dismissal of the workload leaves all of them closed: reopening would repeat a message that an operator
has perhaps credited by hand. The same holds if a recovery of the metadata group can have lost records, or the token cannot read the log.
A passed timer also stays closed. Its redrive leaves no copy, so the shard could not fire it only once without a new stored set, which was not built.
`redrives_the_timer_that_a_scan_of_an_earlier_release_has_passed` is the expected failure.

**Tests.** `redrives_the_messages_that_a_scan_of_an_earlier_release_has_passed`, `redrives_no_passed_message_that_a_dismissal_can_have_covered`,
`a_plain_redrive_closes_no_message_of_format_version_2`, `redrives_the_error_of_a_timer_of_format_version_2`,
`redrives_no_timer_of_format_version_2_that_was_cancelled_later`, `a_restored_timer_fires_only_for_a_redrive_unless_it_is_cancelled_or_exists`.

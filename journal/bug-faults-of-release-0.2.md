# Messages and timers that failed under release 0.2 were not found after the upgrade

**Found by** a model's independent test of upgrades.

**Symptom.** If any `redrive` had followed a rejected message under 0.2, `redrive --all` never appended that message.
`rejections --all` omitted timers whose handler had returned an error.

**Cause.** A redrive closes everything below one offset, also the messages that 0.2 did not count as faults. The scan
looked for the cause of a rejected input only to find messages.

**Fix.** The ledger already has a second offset that only `--all` advances. From format version 4, a message that a
deployment of 0.2 rejected is open if it is at or after that offset and has no copy. The scan also lists the errors of timers.

A new offset from zero would also reopen the messages that an `--all` under 0.2 has passed. But the ledger cannot tell
those from messages that an operator dismissed under 0.3, perhaps after crediting them by hand. They stay listed as closed.

**What remains.** Such a timer is listed as closed, and is not redriven. Under the rules of 0.2 its error removed it, so
a later `cancel_timer` left no trace in the state. Firing it again could expire a payment that has since been captured, and
only a replay of all later inputs could tell. `redrives_the_error_of_a_timer_of_format_version_2` is the expected failure.

**Tests.** `a_plain_redrive_closes_no_message_of_format_version_2`,
`a_scan_lists_the_error_of_a_timer_of_format_version_2`.

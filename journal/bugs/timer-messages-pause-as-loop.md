# Timers that each sent one message were paused as a loop

**Found by** a model's independent test of timers and messages.

**Symptom.** In a chain without a cycle, each message set a timer whose handler sent one message. While the receiver
lagged, all 12 senders paused with `message_loop`.

**Cause.** The leader counted the inputs of a step that send several messages. The timers before an input have that
input's index, so two of them looked like one input that sends two.

**Fix.** The agent knows each transaction. From format version 4, a step with timers reports how many of them send several.
The leader cannot derive that from the number of pending timers, because a guest can replace one.

A second independent test showed a sibling without timers: a workload that sends two messages for each order was paused
while another sender kept their receiver's backlog from shrinking. The leader now pauses a workload only if the
deployments' `--send-to` lists lead from that receiver back to its application. Otherwise the workload waits.

**Cost.** Two bytes in each step with timers. A loop that multiplies only through separate timers is no longer paused by
coincidence. Like any other runaway loop, it slows its own application.

**Tests.** `timers_that_each_send_one_message_do_not_branch`, `a_message_loop_is_paused_until_a_deployment_ends_it`.

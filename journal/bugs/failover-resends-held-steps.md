# A leader's crash stalled an application with held senders

**Found by** a model's independent test of the fix in held-steps-deadlock.md, which caused it.

**Symptom.** With 2,000 held senders of 900 KB each, a leader's crash stalled the application's other workloads for 22 to over 60 s, and
the new leader disconnected the agents hundreds of times.

**Cause.** Holds exist only in the leader's memory. The new leader assigned every sender, and the agents sent all cached results at once.
Each step then waited for the application's rate, only to be discarded.

**Fix.** Cached results are sent only while the application has space for uncommitted results. They wait in a queue of their own, which
takes turns with the other workloads, and count as instance memory meanwhile. The leader refunds the rate of a step that it discards, which
also covers senders whose instances were evicted.

**Tests.** `held_senders::a_new_leader_receives_held_steps_within_the_limit_of_uncommitted_results` and
`discarded_steps_use_none_of_their_applications_rate`.

# No append was acknowledged on slow disks

**Found by** a model's independent test of the core log.

**Symptom.** With writes of 2.2 s on all log nodes and ten calls a second, no call completed for 24 to 51 s, although the leader never
changed. No data was lost. 81a7bf20 raised the frequency from 2 to 10 of 12 runs.

**Cause.** After 3 s without a response, a producer resent its batches under new request ids and ignored the responses to the old ones.
Each resend needed over 3 s again. Since 81a7bf20, a follower whose appends time out gets no further entries until it has acknowledged
those that were sent, so a commit can wait for two writes.

**Fix.** A producer accepts a success for any transmission of a batch in its session, and for any pending request for a session.
A refusal still counts only for the latest transmission. No timeout has changed.

**Rejected.** Reverting 81a7bf20, which ended a congestion collapse that needs no fault. A longer timeout for each resend: every batch would
still lose its first attempt.

**Limit.** One append can still wait for over 15 s on such disks, while earlier ones are acknowledged. The likely cause is that the leader
refuses its queue after 2 s, and the producer's window restarts from 1.
`each_append_is_acknowledged_in_time_although_each_commit_takes_seconds` is the expected failure.

**Test.** `appends_are_acknowledged_although_each_commit_takes_seconds`. Without the fix, it fails with writes of 3.2 s, but not of 2.2 s.
With real processes and 2.2 s, the longest interval without a completed call is now 6.6 s in 7 runs.

# A leader with a degraded link kept leading under large inputs

**Found by** a model's independent test of the fix in [elections-on-slow-links.md](elections-on-slow-links.md), which caused it.

**Symptom.** With inputs of 1 MB and one log node's egress at 4 to 30 Mbit/s, that node's shard stalled for up to 17 s instead of 0.7 s.

**Cause.** Any part of a large frame counted as a heartbeat and discarded the round trip that waited for it, however slowly it arrived.
So the followers found the leader neither silent nor slow.

**Fix.** Each lane remembers its peak receive rate, which halves in 9 s. A frame that arrives at under a tenth of it no longer discards the
round trip, so the usual verdict of slowness follows. During that deposition, partial frames renew no lease.

**Rejected.** Measuring every round trip would depose each leader that sends a large entry on a uniformly slow network. It was not run.

**Cost.** If all links slow down together, leaders can change until the peak has decayed. A lane that has recently received nothing at a
high rate has no reference, and keeps the slow leader: see the known issues.

**Why passive measurements cannot fix that.** In `a_slow_leader_is_replaced_without_an_earlier_fast_transfer`, each follower has received only small
frames, and then a large one at 1 MB/s. It observes exactly that on a network whose every link has 1 MB/s, where an election would only repeat
the entry's transfer, as in [elections-on-slow-links.md](elections-on-slow-links.md). Round trips of small frames do not show a link's
bandwidth. So any rule on these observations replaces the leader in both cases or in neither. Followers would have to send each other bulk
probes, which is new traffic just when links are saturated. That rule would also fail `a_large_frame_on_a_slow_link_causes_no_election`, whose
first case has the same slow paths and fast ones between the followers. Nothing was changed.

**Test.** `a_leader_whose_large_frames_arrive_far_below_the_peak_rate_is_replaced`.

# A second survivor reports a fork when the lost majority returns with its disks

**Found by** a model's independent test of the overrides. **Open.**

**Symptom.** Three of five replicas stop, one survivor is overridden, and the three start at once with their disks, against the
runbook. In about one round of five, the other survivor reports a lasting fork. If a returning node runs release 0.3, a group can
instead keep two leaders.

**Cause.** The logs show that the new leader adds the second survivor as a learner with its old data, and that this replica has committed
the old majority's entries up to the index at which those replicas stop. It probably asks to join while it holds the override's entry
uncommitted, and the old majority's leader then replaces that entry. A replica with a conflict accepts no removal. The case with release
0.3 was not analyzed.

**Tried.** No fix. A simulator scenario failed before the symptom, because the simulator's monitor rejects the two leaders of one
term that these steps produce. With processes the symptom depends on a race, so it has no expected failure.

# The metric of the backup's age ignored the other groups

**Found by** a model's review of the fix for busy shards.

**Symptom.** With an archive that is slower than the load, each group's backup is recent but has gaps.
`tailfold_backup_age_seconds` stayed low, while a restore reached only the last time that all groups covered.

**Cause.** Each leader exported the age of its own latest period. Only `status` intersected the periods.

**Fix.** Each node announces the intersection of the periods that it leads. While the intersection of all is empty, the
metadata leader's metric counts from the last common time that its node has seen.

**Cost.** About 20 bytes in each health message. The metric can overstate the age, if an earlier period of one group
overlaps the others' latest. After a restart it counts from the first comparison.

**Tests.** `keeps_the_last_common_time_while_recent_periods_are_disjoint`.

# The survivor of `force-sole-voter` waited for the lost nodes after a restart

**Found by** a model's independent test of the overrides.

**Symptom.** The survivor lost power after the command had succeeded, and then reported "Only 0 of 3 replicas can vote".

**Causes.** A node answers the override before it has written it. And before format version 4, the map cannot say whether the group
has regrown, so a rebooted survivor cannot be told from an old image of it, which would lose inputs by leading alone.

**Fix.** The command returns once the survivor has applied each override. A survivor of release 0.3 does not report the end of its log,
so the command does not wait for it. The second case stays open: the wait is better than the loss, and another override ends it.

**Tests.** `an_override_on_a_slow_disk_is_durable_when_the_command_returns`, and the expected failure
`an_overrides_survivor_leads_after_a_reboot_before_version_4`.

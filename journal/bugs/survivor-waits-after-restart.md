# The survivor of `force-sole-voter` waited for the lost nodes after a restart

**Found by** a model's independent test of the overrides.

**Symptom.** The survivor lost power after the command had succeeded, and then reported "Only 0 of 3 replicas can vote".

**Causes.** A node answers the override before it has written it. And before format version 4, the map cannot say whether the group
has regrown, so a rebooted survivor cannot be told from an old image of it, which would lose inputs by leading alone.

**Fix.** The command returns once the survivor has applied each override. A survivor of release 0.3 does not report the end of its log,
so the command does not wait for it. The second case stays open: the wait is better than the loss, and another override ends it.

**Why no safe rule exists before version 4.** In one history, the survivor reboots while the lost nodes are down. In another, those
rejoin and acknowledge inputs, become unreachable, and the survivor starts from an image of the time of that reboot. The placement is the
same in both, and a map of version 3 has no field for the difference, so even a gateway with the latest map gives the survivor
the same input. Leading would lose inputs in the second history. Release 0.3 must be able to store and forward each map, so no field can be added.

**Tests.** `an_override_on_a_slow_disk_is_durable_when_the_command_returns`, and the expected failure
`an_overrides_survivor_leads_after_a_reboot_before_version_4`.

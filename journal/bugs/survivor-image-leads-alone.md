# After a restore or an override, one old disk led alone

**Found by** a model's independent test of the fix for [old sole voters](old-sole-voter.md), which caused it.

**How it showed.** A cluster was restored on one log node, or overridden, and grew to three. That node returned with an
earlier disk while its peers were frozen. It led alone although it had the current map, and up to 3,778 inputs were lost.

**Cause.** A sole voter with any override in its log had no witnesses, so that a rebooted survivor would not wait for
the lost nodes. A restore counts as an override, and the exemption never ended.

**Fix.** A leader reports its override count to the map once the group has several voters, or its placement has no other
node (`settled_override_counts`). Only a sole voter with a higher count is exempt, and it repeats its recovery when a
later map ends the exemption.

**Rejected.** Shrinking the placement to the survivor: the metadata group's cannot return to one replica, and a reboot
before that change would stall.

**Cost.** Before format version 4 is active, nobody is exempt. A survivor that reboots before the lost nodes are back then
needs `force-sole-voter` again.

**Test.** `an_image_of_an_overrides_survivor_does_not_lead_once_the_group_has_regrown` in the simulator.

# The backup stayed stopped after the survivor of an override was lost

**Found by** a model's independent test of an earlier fix; release 0.3 did not have it.

**Symptom.** The survivor of `force-sole-voter` uploaded a batch and lost its disk. The replaced majority returned and
served appends, and never uploaded again.

**Cause.** A leader that read a higher override count stopped for good. See
[replaced-majority-writes-backup.md](replaced-majority-writes-backup.md).

**Fix.** It continues once every member follows it and every log node responds, because a survivor with its data would
have deposed it. The members alone prove nothing: a cut-off majority moves the survivor's replicas to spare nodes. A
timeout alone was rejected, because a survivor can be down for any time. The last batch must also be 10 s old; without
that, each new leader broke the run of a copy of the survivor that still uploaded. `status` names the action.

**Cost.** A survivor that is gone must be emptied and started, or removed, before the backup continues.

**Tests.** `the_backup_continues_after_the_survivor_of_an_override_loses_its_disk`, in the simulator.

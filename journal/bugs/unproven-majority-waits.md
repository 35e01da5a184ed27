# A running majority waits if too few of its disks are proven current

**Found by** the project's own model checks, and reproduced by a model's independent test of the core log.

**Symptom.** One replica is dead or frozen. One of three, or two of five, return without their marks. A majority runs, and the shard waits.

**No fix is possible** while an old image on a minority of the disks loses nothing. Take the dead leader A, and the rebooted replicas R,
which form a majority with A. The other replicas have the log up to entry n.

| History | Before A stops | R starts from |
|---|---|---|
| 1 | Nothing more happens | Its current disks, which end at n |
| 2 | A and R commit and acknowledge n + 1. The messages to the others are lost | Images that were taken at n |

Both are within the fault model: R is a minority, and A can return with its disk. Every running replica has the same disk, mark and messages
in both. A rule that continues in history 1 therefore continues in history 2, and gives index n + 1 to another entry.

Only state that survives a power loss and is not restored with an image can tell them apart, such as a hardware counter for each write.
Committing on more than a majority would instead stop the group at the first failure of three replicas, or the second of five.

**Tests.** `two_of_three_replicas_cannot_tell_a_power_loss_from_an_old_image` and
`four_of_five_replicas_cannot_tell_two_power_losses_from_two_old_images` run both histories, compare the replicas' complete states, and show the
loss after a forced confirmation. tests/known-issues/stall-power-loss-beside-dead-replica.py is the expected failure.

# A voter that was being replaced could not regain its vote

**Found by** a model's independent test of membership changes, on release 0.3.0.

**How it showed.** A draining node lost power and returned during a long copy. When another replica crashed 15 s later,
the shard stopped, although two of its three voters ran with intact disks.

**Cause.** A leader admitted a new id only from a node in the placement, which omits the drained node from the start.

**Fix.** It also admits and promotes a new id of a registered node that still has a vote.

**Cost.** A draining node that lost its disk copies the shard once more before it leaves.

**Test.** `a_voter_that_is_being_replaced_regains_its_vote_after_a_power_loss` in the simulator.

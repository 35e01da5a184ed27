# A resent step was refused as invalid

**Found by** a model's independent test of the core, after an earlier one had seen it once.

**Symptom.** An agent logged that the shard had refused its step as invalid, discarded the instance and replayed it. The outputs were right.

**Cause.** A resend encodes all results anew. It joined the inputs before a deployment boundary with the timers that precede the migration.
Those timers read the input at the boundary, so the step crossed it.

**Fix.** Timers that follow a step's last input start another step. The results do not know the boundaries, and need not.

**Test.** `timers_that_precede_a_deployment_boundary_have_a_step_of_their_own`.

# Waiting inputs ran on a withdrawn module

**Found by** a model's independent test of the core, from a suspicion in a reading of the code.

**Symptom.** A workload's migration to a canary had failed. When that canary's module was then deployed to all keys, which withdrew the
running module, 100 waiting inputs still committed that module's outputs.

**Cause.** The shard tested whether the last boundary's deployment was withdrawn. After a failed migration, an earlier one runs.

**Fix.** It also tests the running deployment, so the workload migrates or pauses before its next input. That changes how an entry applies,
so it starts with format version 4.

**Test.** `waiting_inputs_leave_a_withdrawn_module_on_which_a_failed_migration_kept_them`.

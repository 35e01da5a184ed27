# One guest's outputs blocked other applications and exceeded the memory budget

**Found by** a model's independent test of storage.

**Symptom.** A guest emitted 16,384 empty outputs for each input of a backlog. The leader reached 2.4 GiB with a budget of 640 MiB, and
another application's call was unanswered for 45 s.

**Cause.** Only inputs waited for the store's flushes. Steps kept sealing memtables, so all inputs waited for as long as the backlog lasted.

**Fix.** Steps and snapshot parts follow the rule for inputs: the dominant writer's wait at two sealed memtables, and all at three. The
agents' limit of uncommitted results bounds what queues meanwhile, and the wait causes no second owner.

**Cost.** Outputs pause while the disk is that far behind.

**Tests.** `store_backlog` in the agent's scenarios.

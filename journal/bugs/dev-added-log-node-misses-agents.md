# A log node that `dev` added dialed the agents' former ports

**Found by** a model's independent test of the operator's tools.

**Symptom.** After `dev` had reopened a directory with another `--base-port` and more log nodes, the new nodes' shards processed nothing.

**Cause.** A new node got the client's address overrides, which omit the agents.

**Fix.** A new log node also gets the address of each moved agent.

**Test.** `a_log_node_that_dev_adds_reaches_the_moved_agents`.

# Agents depended on dialing the log nodes in their file

**Found by** two models' independent tests, of the core and of the operator's tools, on release 0.3.0.

**How it showed.** There was no output in three cases. A firewall dropped the agents' connections to a leader. An agent of
a cluster from release 0.1 was upgraded after every log node had been replaced. An agent moved after such a replacement.

**Cause.** Modules and large snapshots used only a connection that the agent dials. An agent's `cluster-map.json` was
refreshed only at its start, and one that named format version 1 blocked that start until a node in it answered.

**Fix.**

- After a failed dial, large transfers use the leader's own connection for a minute.
- An agent adds each leader that connects to its `cluster-map.json`.
- It waits for a later format version only if a log node answers. If one reports version 1 later, it restarts and waits.

**Rejected.** A permanent watch of the map by every agent: each change would go from every log node to 1,000 agents.

**Cost.** Behind such a firewall, a transfer waits up to 2 s for the dial once a minute, and inputs queue behind it.

**Tests.** `an_agent_that_can_dial_no_log_node_fetches_its_module` and
`an_agent_with_the_map_of_replaced_log_nodes_starts_and_moves` in `crates/cli/tests/cluster/startup.rs`.

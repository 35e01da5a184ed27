# A drain beside a second dead node did not end

**Found by** a model's independent test of the operator's tools, on release 0.3.0.

**How it showed.** Two of five log nodes with five replicas were dead. The operator added a node and drained one of the
two, which kept 8 of its 10 replicas.

**Cause.** The controller gave the new node to the first leaving node of each placement, whichever was drained.

**Fix.** It prefers a draining node. The runbook adds the node before the drain, so that is not enough: a group of more
than three replicas now also drops a node that is both dead and draining, if the undrained nodes are at least the replica
count. Four voters tolerate one failure, like five of which one is dead, and the group grows again when a node is available.

**Test.** `empties_a_drained_dead_node_beside_another_dead_node` in `crates/log/src/controller/planner/tests.rs`.

`node drain` now fails after its `--timeout` if no running node can take a replica, instead of waiting without end. Test:
`a_drain_fails_while_its_only_spare_node_is_down` in `crates/cli/tests/cluster/startup.rs`.

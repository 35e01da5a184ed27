# Moving clients off a failed gateway or pod

## An isolated gateway

A gateway that could not reach the log nodes answered each `Produce` with `REQUEST_TIMED_OUT`, and named itself the
leader. The Java producer requests metadata only after a disconnection or an `InvalidMetadataException`, so it saved 0
of 150 records in 150 s beside a healthy gateway. A stopped gateway stayed in the broker list, which failed `listGroups`.

| Option | Result |
|---|---|
| Close the connection at the shard timeout | Not built. It takes 20 s, the gateway still names itself, and it does not find stopped gateways |
| Answer a `Produce` with `NOT_LEADER_OR_FOLLOWER` | Not built. Clients take it to mean that nothing was saved, and a part of the batch can be |
| Store liveness in the cluster map | Not built. Each flap would be a replicated change, and would need the metadata group |
| Heartbeats through the memory of each shard's leader | Built. One message per shard, gateway and second, with no consensus round. The same exchange finds a stopped peer, and a gateway that reaches only some shards |

"Some shard does not answer" is not enough to give up clients, because a shard that is down is down for every gateway.
A gateway therefore compares its count of unreachable shards with the others' counts.

Stock clients found four mistakes that the simulator's model did not:

1. An isolated gateway answered only `Metadata`, and closed the connection at any other request. Consumers of
   librdkafka and kafka-python sent `FindCoordinator` or `Fetch` first on every new connection, lost the `Metadata`
   request behind it, and never left. Only producers are now disconnected, and consumers receive Kafka's own errors.
2. A gateway that had lost one of three log nodes refused its consumers, but kept renewing its groups' leases on the
   shards that it still reached. The members timed out after 45 s and received every output again.
3. It reported an application that was deployed during the isolation as unknown. It now answers
   `LEADER_NOT_AVAILABLE` and omits itself, which moves the Java client. `kcat` still exits at that error.
4. kafkajs restarts its consumer as a new member when it loses its only connection, and then waits 30 s for its old
   session. A disconnection of a waiting request can still cause that.

Removing a stopped gateway from the list creates a hazard: a client that learned the list meanwhile knows only the
other gateway, which a rollout stops next. Kafka refreshes such a client when leadership returns to the restarted
broker. We have no such event, so a gateway closes its connections when a peer returns.

A frozen gateway cannot close anything. Only the client's request timeout moves it, so the manual sets that to 5 s.

## A restarted log pod

Behind a headless Service, a pod's name resolves to its old address until the caches expire. Peers and gateways have
different caches, so leadership returned to the pod while gateways could not reach it, for 19 to 28 s. Each pod now has
a ClusterIP Service.

We did not make leadership wait for the clients. A log node does not know all of its clients, and one that is
partitioned would keep the placement unbalanced. With a stable address, peers and clients recover together: a connection
attempt to the old pod ends after 2 s, and the new one leads only after it has started and been stable for 2 s. A
kube-proxy that lags by more than that on a client's machine still delays that client.

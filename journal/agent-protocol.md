# The protocol between a shard's leader and its agents

## Problem

One protocol has to cover the steady state, a takeover, a lagging workload, an evicted instance, a
new leader and two racing owners, with bounded memory at both ends.

## Push the new inputs, pull everything else

The first design had the leader keep a cursor for each assignment and push history from its store.
It was dropped before it was built, because the leader then has to know which instances an agent
holds: eviction, a failed restore and a full buffer each need a message and a state.

Now a push is only an optimization. The leader skips inputs when an agent's window is full, the agent
discards inputs when its buffer is full, and the agent asks for whatever lies between its instance and
the tail. The cost is one more round trip in a restore. In the virtual-time scenarios, where each
message and each commit takes 1 ms, a killed owner stalls its workloads for less than 25 ms.

## Resending after a refusal

Two owners cut their steps at different offsets, so a refusal can return a position in the middle of
an agent's step. Keeping only the sent steps would force the agent either to trust that position or
to restore. The journal keeps the position after every input instead (72 bytes each, until the
commit), so any committed position can be checked and resent from.

Resending at once after each refusal was the first plan, and fails on paper. For a workload that always has steps
in flight, the resend duplicates steps that then commit, so it is refused, which causes the next
resend, without end. The agent therefore stops sending after a refusal until its last step has a
verdict. That costs one round trip for each refusal.

## Affinity

A frame costs as much CPU as tens of inputs, so an agent should serve few shards. Each shard has
three home agents or its share of all agents, whichever is more.

The sets come from node indexes, not from rendezvous hashing over all agents, which would leave some
agents with no shard and others with several. Between 24 × 3 agents and a divisor of that count, the
load is uneven by up to two to one: with 50 agents, 22 serve two shards and 28 serve one.

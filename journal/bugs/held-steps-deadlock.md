# A burst of messages deadlocked its application

**Found by** a model's independent test of messages and flow control.

**Symptom.** When 400 inputs each sent 1,000 payments within one application, processing stopped for good after about 30,000 outputs.
A slow receiver in another application stalled workloads that sent nothing.

**Cause.** The leader held the senders' steps until the receivers' backlog shrank. The agent counted those uncommitted results against
the application's share of the shard, so the receivers could not fold.

**Options.**

| Option | Verdict |
|---|---|
| Raise either limit | Moves the deadlock |
| Separate space for transactions that send, with a rollback when it is full | The agent cannot know in which workloads messages wait, and the leader admits exactly those |
| Tell the agent which steps are held, and count them separately | Needs a new message, and the leader's memory then grows with the senders |
| **Discard the step, and release the workload until it has credit** | Chosen. It uses the existing assignments, so it works with older agents too |

**Fix.** The leader keeps only what the first step needs, 256 bytes for each workload. A released instance counts for no share, and is evicted
under memory pressure or after 30 s. A standby keeps its assignment. Steps that agents resend no longer accumulate in the leader either.

**Cost.** A step that waited is sent twice, and its workload's inputs are read again. After an eviction it is folded again too.

**Tests.** `runaway::held_senders` in the simulator.

# Calls and live queries

## Calls

A checkout needs its own payment's verdict. Reading output 0, or following from the tail, returned another payment's.

A call is an append, and then a read of the outputs of the offset that the append returned. The leader holds the read until a
step passes that offset. It needs no read barrier: committed outputs never change, so a deposed leader can only fail to answer.
A retry with the same idempotency key gets the same offset, so retries and failovers need no further state.

Not built: outputs in the append's response, which would delay a whole batch for its slowest workload, and a subscription in
each gateway, which would carry every output to every gateway.

## Live queries

A replay for each read reached 1,400 reads/s, and 9 to 70 for a state with 10,000 payments. The owner has the state, but
it runs ahead of the log and can have folded an input that never commits. So it returns its offset and chain hash with the
answer, and the leader uses the answer only after a step with that offset and hash has committed. Requests with one argument
share an evaluation, and an answer is cached until the workload's next input. A read barrier excludes a deposed leader.

The first version asked the owner after the barrier, and the owner answered after folding everything that had arrived. The
answer then waited for the commit of inputs that were newer than the request. Now the evaluation starts when the request
arrives, and the owner answers before the inputs that follow in its feed. This change was not measured alone.

Beside 250,000 inputs/s, 50,000 queries/s had a p50 of 4.7 ms and a p99 of 12.4 ms, against a goal of 5 ms. A busy lane reads
clients once in each proposal interval, and a hot workload's answer still waits for one commit.

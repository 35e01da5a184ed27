# The restart rule of release 0.1

[restart-rule.md](restart-rule.md) describes its replacement.

## Problem

Raft assumes that a disk never forgets. An old image, an emptied directory or a discarded WAL breaks
that silently: the replica votes again, forms a majority with a lagging peer, and acknowledged inputs
disappear. The design named three proofs (a mark on tmpfs, a comparison with all peers, a new replica
id) and left their details open.

## Decisions

**A vote floor instead of "catch up, then vote".** Taken literally, the design deadlocks after a
power loss of the whole cluster: the most up-to-date replica confirms, but the others can catch up
only from a leader, and electing one needs their votes. The options were a second, leaderless
catch-up protocol, or a floor. With a floor, a replica that has compared votes only for logs that
reach the highest position that any peer reported. For an election this is the same as having caught
up, and it needs no new messages. Only the floor was built.

**Generations.** A mark cannot cover a directory that ran on another host and came back as the image
that the first host's mark describes; locally that is a process crash. So every comparison proposes
a new generation, which all peers store before they answer, and peers refuse earlier generations.
With that check disabled, `an_image_that_matches_the_mark_of_an_earlier_host_is_fenced` fails on its
first seed with "group 0 committed index 628 in terms 2 and 3". A new generation also tells the leader
to forget the replica's matched index, which the `raft` crate never lowers by itself.

**An old disk keeps its data and its id.** The design rejoins it as a learner. That needs a majority
of the others, which a whole-cluster restart may not have, and copies data for nothing. An old disk
is compared like any other. Even a rejoin keeps the log and only changes the id: any follower's state
is a valid state for a learner that has promised nothing.

**The replica draws its new id.** If the leader assigned it, a node that was wiped twice could accept
a delayed message for its previous id.

**Initial replicas compare too.** An image taken before the first start contains the bootstrap marker,
so the marker proves nothing. The cost is that a new cluster waits for all its initial nodes.

**A deleted replica leaves a tombstone** with the membership that removed it. Otherwise an old image
could complete its comparison with former peers that answer "no data".

**Followers announce their generation and committed position to each other.** Three of 200,000
simulation seeds stalled because a fact was known to one follower only, and followers exchanged
nothing before an election. In two, a follower fenced a forgotten generation only after the leader
had died. In the third, only a replica below its floor knew that its promotion had committed.

| Option | Verdict |
|---|---|
| Send each peer the generation that is recorded for it | A replica that is comparing takes its own proposal for a fence, and starts over each time |
| Add the committed position to the comparison's reply | Fixes only the third seed, and changes the wire format |
| A new message with both facts | Needs wire version 2, which rules out a rolling upgrade |
| A vote response with term 0 | Chosen. It already carries both facts, and version 0.1.0 checks its generation and then ignores it. |

Two scripted scenarios reproduce the stalls and fail on their first seed without the announcement.
The restart model includes it.

**Among three nodes, a replica with a readable disk rejoins only if a peer was replaced.** A comparison that took over 2 s
used to become a rejoin. With three nodes that happens only while both peers run and one is
unreachable from this replica. It gave up a good id, and in one of 175,000 seeds a single corrupt disk
then left the group without a majority for good. Waiting ends by itself when the partition does. The
cost is that the group tolerates no failure meanwhile, which `status` reports. Keeping both ids until
the promotion would avoid that cost, and was not built.

## Wrong guesses

The model check, the simulator and a review found these; the scripted tests found none of them.

- *A write sequence at or past the mark proves the disk current.* An unconfirmed replica also writes,
  for example when it records a peer's generation. After one such write and a crash, an old image
  passed the mark. The hard state now records that it was written while unconfirmed.
- *A floor is always reachable.* It can be an uncommitted entry whose only holder then loses its
  disk, and the group waited forever. A replica now repeats its comparison while there is no leader.
  That repetition first proposed the same generation again. A peer with an old image had relearned
  the generation without its nonce and refused it forever, so a repetition now proposes none.
- *An image that matches an earlier host's mark is harmless until it is fenced.* It sends nothing
  that counts, but it still receives. A heartbeat commits up to the index that the replica had matched
  on the other host, and so made it apply entries that the leader had replaced. A follower now takes
  a heartbeat's commit index only if its log ends in the leader's term. A review found this; the
  model replicates whole logs, and no random seed had reached it.
- *A peer that has recorded a generation keeps it.* It loses the record with its own disk. After its
  rejoin or comparison it was a healthy voter that accepted the moved replica's old image, and two
  scenarios lost committed entries that way. The leader now sends its records ahead of each membership,
  and a reply to a comparison carries the sender's generation.
- *Any single-voter change is safe with one old disk.* The model found two leaders when a group
  shrinks from three voters to two while the removed voter keeps running. A move therefore adds
  before it removes. A rejoin does remove first, but the id that it removes no longer runs.

## Result

In the simulator (five seeds, up to 1 ms of network and 3 ms of disk latency), killing the leader and
a follower and restarting only the follower delayed an append by 28 to 179 ms, with no help from the
dead node.

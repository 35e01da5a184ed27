# Deterministic simulation

## Problem

The restart rule, checkpoint transfer, membership changes and repair interact in ways that a scripted test does not
reach. Process tests take seconds for one schedule and cannot lose power.

## Choices

- **Production code above the sockets.** The simulator implements `Network`, `Executor` and `FileSystem`, and checks only
  what clients, the wire and the disks show.
- **Connections, not datagrams.** Duplication and reordering arise as they do with TCP: a reset reaches the two ends at
  different times, so an old transmission can arrive after its resend.
- **A subset of the faults for each seed,** because with all of them on the cluster is rarely up for long enough to
  reach a deep state.
- **A last phase with a minority stopped for good.** Healing alone hides a takeover that depends on the archive or on a
  particular replica.
- **Cost.** A seed takes about 90 ms of CPU in the dev profile and 60 ms in release, against a goal of 50 ms. The profile is flat (memmove 6%,
  the allocator 13%), so it was left alone.

## Faults found in the product

Two seeds have shown a wrong result. Two other safety faults came from the model; see
[model-checks.md](model-checks.md). The simulation's other findings were stalls:

| Rate when found | Fault | Fix |
|---|---|---|
| 9% of seeds | A lagging majority needed a checkpoint, whose seal entry could not commit without that majority | The log in memory reaches back to the durable checkpoint |
| 1 in 600 | Followers with many uncommitted entries refused the entry that would have committed them | Only committed entries count as backlog |
| 1 in 600 | A comparison's floor was an uncommitted entry whose only holder then lost its disk | Repeat the comparison while there is no leader |
| 1 in 2,500 | A takeover from a stale instance read inputs from an archive that was down | Fall back to the snapshot |
| 1 in 2,500 | A fetch waited 5 s on each replica that would never have the checkpoint | A follower refuses at once |
| 1 in 5,000, then 1 in 40,000 | A peer knew a generation that its replica had proposed and forgotten, and fenced it later | Store the comparison and its generation before sending it |
| 3 in 40,000 | The floor came from a learner that had an entry before its leader had written it | A learner reports its committed position |
| 2 in 40,000 | The only log that could win belonged to a replica with a corrupt store | It campaigns after 2 s, replicates and hands over |
| 1 in 40,000 | A mark named an entry that was never committed, and barred the only log that could win | A mark raises the floor only if a peer has no data |
| 2 in 30,000 | Only a learner held its own promotion and a later entry | It campaigns after 2 s |
| 1 in 100,000 | A delayed comparison of a dead process fenced its successor, which had an old image | A generation is at least the wall time |
| 3 in 100,000 | An initial replica that had rejoined under a new id, and had no checkpoint yet, discarded its log at its next start | Its log starts at the initial position whatever its id |
| 1 in 100,000 | A follower kept waiting for the checkpoint of an earlier leader | It takes the new leader's earlier checkpoint |
| 2 in 20,000 | A group reported three voters one WAL write before a restart would have kept the third. All three nodes then failed, and one for good. (The first guess, that the promotion was uncommitted, was wrong.) | The status waits for that write. Until then the rejoin still counts as a failure. |
| 1 in 45,000 | **Not a stall.** A new shard with two of five replicas down and one clock a year behind stamped that year. When the others returned, its time jumped a year, which expired its idempotency keys and trimmed its inputs. | A group without a committed time waits for clocks that agree |
| 1 in 45,000 | A candidate learned each generation from a peer before the comparison reached it, and fenced every attempt | A repeated comparison asks all known voters at once |
| 1 in 200,000 | **Not a stall.** A time query in the entry that set the horizon was checked against the previous horizon, and answered | The new horizon applies at once |

## Stalls that are not fixed

Both were found after the code was frozen, and each fix would change the restart rule or elections without a review or
a model check. Neither seed showed a lost input or a wrong answer. The seeds reproduce on commit 6964877.

| Seeds | Fault | Possible fix |
|---|---|---|
| 3077569, 3191792 | A replica proposes a generation to only one follower, and then returns with an old image that matches its mark. Followers exchange no Raft messages, so it is fenced only in the next election, and its new comparison waits for the dead leader. | Exchange the recorded generations when a link opens |
| 3087500 | A promotion commits, one of the two earlier voters loses power before it records that, and the other's disk is then emptied. The first asks only the emptied node for a vote. The new voter knows of the commit but is below its floor, so it never campaigns. | Let a comparison carry the committed position |

## Limits that the simulation showed

- A replica that rejoins under a new id has no vote until its promotion. With five replicas, a rejoin and two emptied
  disks at once left a group without a majority. The fault schedule now counts a rejoin as a failure.
- With one of three nodes unreachable and another's clock behind, shard time stood still. This was first accepted as a
  limit, and the check exempted such runs. It was a fault; see [promise-check.md](promise-check.md). After the fix and
  without any exemption, 3 of 20,000 seeds failed, each on an input sent in the first half second. In the one that was
  read, the clock fell behind at 92 ms. Exempting those runs was a second mistake: a later sweep showed that such a run
  can save a retry twice and trim acknowledged inputs. No run is exempt now.
- A start that must create a file is refused on a full disk.

## Faults in the simulator

Each of these first looked like a product fault.

- The reference fold reset the state on a migration to the same module. The runtime rightly keeps it.
- A failed sync dropped direct writes as it drops dirty pages, which made a healthy WAL look corrupt. Direct writes leave
  no dirty page. The real fallback for file systems without direct I/O did have this problem, and now drops its cached
  pages when it opens a file.
- A frozen process that was killed never refused the connections in its backlog.
- With a horizon of 1 s, a probe's output was trimmed before a subscriber had noticed a dead connection.
- The stopped minority was computed from a placement that the controller was still changing. This recurred in 1 of
  200,000 seeds, which stopped two of four voters. The map must now stay the same across a convergence check.
- A delayed append with an unknown outcome was saved while the history was read back, so a subscriber had an output past
  the end of the reference. The check now first waits for delayed packets and for one more probe of each workload. It
  loses no assertion.

## Seeds

| Seeds | Code | Result |
|---|---|---|
| 10,000 to 49,999 | Early | 8 stalls, no other violation |
| 100,000 to 129,999 | With those fixed | 2 stalls, no other violation |
| 1,000,000 to 1,099,999 | Commit 2290dc8; release, 24 minutes on 6 threads | 5 stalls, no other violation |
| 2,000,000 to 2,019,999 | With the extrapolated clock | The 3 lagging timestamps above, no other violation |
| 2,100,000 to 2,119,999 | With key-free traffic, peer isolation and initial images | 2 stalls, no other violation |
| 2,200,000 to 2,239,999 | With early dispatch | No violation |
| 2,300,000 to 2,344,999 | With early dispatch of keyed inputs | The jump of a year (2312209), the comparison livelock (2340533) and the delayed append (2300553) |
| 2,400,000 to 2,459,999 | With those three corrected | No violation |
| 3,000,000 to 3,199,999 | Commit 6964877 | The 3 unfixed stalls, the late horizon (3162020) and the wrong minority (3075268) |
| 4,000,000 to 4,099,999 | Commit 1ac2e9a, the final servers; 5 minutes on 32 cores | No violation |

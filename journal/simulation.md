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
- **Cost.** An untargeted seed takes about 90 ms of CPU in the dev profile and 60 ms in release, against a goal of 50 ms. The profile is flat (memmove 6%,
  the allocator 13%), so it was left alone.

## Faults found in the product

Two safety faults came from the model; see [model-checks.md](model-checks.md). The untargeted seeds found these, which
are stalls unless marked:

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
| 2 in 200,000 | A replica proposed a generation to one follower only, and returned with an old image that matched its mark. It was fenced only in the next election, and then waited for the dead leader. | Followers announce their generations; see [restart-rule-0.1.md](restart-rule-0.1.md) |
| 1 in 200,000 | Only a replica below its floor knew that its promotion was committed | Followers announce their committed positions |

## Targeted seeds

Three stalls in 200,000 seeds meant that random times rarely reach a half-finished comparison or promotion. A third model,
which wrote none of the product, therefore made half of the seeds targeted; `docs/internals/testing.md` describes them. The others
kept their meaning.

| Step | Result |
|---|---|
| Bursts, triggers on protocol events and three rounds | No product fault in about 6,000 targeted seeds. The guess that density was missing was wrong. |
| Links that stay blocked, repeated faults, a return to the previous host, an early outage, and a minority that loses only some paths | The faults below, at about 1 in 2,000 targeted seeds |
| Control: remove the announcements that fixed the three stalls | 1 of 3,000 targeted seeds fails, and none of 3,000 others |

| Seeds | Fault | Fix |
|---|---|---|
| 10100463 and 10102727 on af938b6 | A leader that reached no agent handed over, again and again, to a follower that reached only the leader | A backoff after a failed transfer |
| 10103435 on af938b6 | Each handover took up to 6 s, so two useless ones passed 15 s | A presumed lease no longer delays the timer, and a turn is 4 s |
| 50003181 | A peer with an old image refused a repeated comparison forever | A repeated comparison proposes no generation |
| 10213823 on 26dd2c2, 10307151 on ae1224a | **Not a stall.** Two rejoins left five nodes with three voters. Two of those had clocks an hour ahead, and the shard time jumped for good. | The clocks of the placement's other nodes count too |
| 52009378 on ae1224a | Every node lost power just after a deployment, before storing the new map. While the metadata group waited for a dead peer, a shard that had the application refused its appends. | A leader installs an application only after its node has stored the map |
| 10664361 on 1e62dfa, untargeted | An image from before a rejoin was added as a learner, while every status still showed three confirmed voters. One more stopped node stalled the shard. | The status omits a voter whose node has a learner |
| 21005684 on 8af6b92, and 8 of 25,000 on 3fee9f1 | **Not a stall.** Timestamps lagged by 10 to 21 s with one node down, a clock behind and a restarted leader. This was a documented limit, which the bound of 10 s had hidden until the previous fix lengthened some idle waits. | Each replica keeps its time reference beside its marks |
| 23133391 on 1b042d6 | A rebooted replica with a good disk could not reach one peer, and rejoined under a new id. While the group had two voters, one of them restarted, found earlier bit flips and discarded its state. The group had no majority, although two nodes held the log. | Among three nodes the replica keeps its id; see [restart-rule-0.1.md](restart-rule-0.1.md) |

**No seed found the worst fault; reading did.** An image that matches its former host's mark is confirmed until a peer
fences it. If the leader's heartbeat came first, it committed the image's replaced entries, because the leader remembered
the index that the replica had matched on the other host. Five versions of the scripted scenario passed, since the fence
usually wins that race, before `an_image_that_matches_an_earlier_mark_commits_none_of_its_replaced_entries` failed. The
`ReplicaAgreement` check now also compares the committed positions in votes and announcements.

## A stall of release 0.1

Its peers now tell such an image that it was replaced, and the exemption for moved replicas is gone.

In seed 24012938 on 7474987, a node is rejoining after an emptied disk. It then returns to its earlier host with the image
from before the rejoin, which has the previous replica id and matches that host's mark. The leader promotes the new id,
which no disk holds any more. A status lists nodes, not replica ids, so all three replicas report three confirmed voters.
The run stops the leader 0.2 s after that start, and the shard stalls.

Two of three replicas have failed, so the stall itself is correct. The fault is the status that omits the first failure.
The seed fails in the same way without 7474987. In a modified run that restarted the stopped node, the group converged and
every history was correct. Since 920f511 the leader promotes no learner whose node answers under another id. An image
that returns after the promotion still reports itself as confirmed until it reaches a leader.

Seed 25011471 stalls on 7474987 and 920f511 through another omission. A group has four voters during a move, and the new
placement excludes the one that is rejoining. The status omits that voter, so the other three equal the placement. The run
stops one of them, which leaves two of four. Since 85ef703 the status lists that voter. A status that lists replica ids
would also fix the remaining case.

## Limits that the simulation showed

- A replica that rejoins under a new id has no vote until its promotion. With five replicas, a rejoin and two emptied
  disks at once left a group without a majority. The fault schedule then counted a rejoin as a failure, until [recoveries](restart-rule.md) made that unnecessary.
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
- A subscription from the earliest output starts at the horizon without an error. The probe waited for an output before
  that start (seed 10002699). It is now repeated, as after a refused cursor, within the same 15 s.
- The schedule took a rejoin for finished too early, and then emptied a second disk: when the leader dropped the learner
  (10111318), and when the promotion was committed but only the leader had synced that (10300611). `tailfold status`
  reports the replica as unconfirmed in both cases, and the schedule now waits as long. The group does stall for good
  in the second case, which `docs/guarantees.md` states.

[promise-check.md](promise-check.md#third-review) has the review of the stopped minority and the delayed append.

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
| 3,000,000 to 3,199,999 | Commit 6964877 | The 3 stalls that announcements fixed (3077569, 3191792, 3087500), the late horizon (3162020) and the wrong minority (3075268) |
| 4,000,000 to 4,099,999 | Commit 1ac2e9a; 5 minutes on 32 cores | No violation |
| From 10,000,000, in seven interrupted sweeps | With targeted seeds, up to commit 1e62dfa | The faults under [Targeted seeds](#targeted-seeds) |
| 22,000,000 to 22,024,999 | Commit 3fee9f1 | 8 lagging timestamps, no other violation |
| 23,000,000 to 23,174,999 | Commit 1b042d6 | 1 stall (23133391), no other violation |
| 24,000,000 to 24,199,999 | Commit 7474987 | 1 stall (24012938), no other violation |
| From 25,000,000, unfinished | Commit 920f511 | 1 stall (25011471), no other violation |
| 26,000,000 to 26,099,999 | Commit 85ef703 | No violation |
| 30,000,000 to 30,125,999 | The new consensus core, without exemptions, with planned reboots and with damage during rejoins | 1 stall (30026188), no other violation |
| 100,000 seeds | Commit 5c51882 | No violation |
| 40,000,000 to 40,099,999 and 50,000,000 to 50,399,999 | Commit c3aab7e | 9 failures. In 4, a shard forgot the metadata leader (fixed in a0a1710, without a dedicated test). In 1, two replicas without agents alternated as leader (fixed in 4e300d6; about 11 s of stall remain). 4 were in the simulator (3 fixed in 9d7a250, 1 in a73c72b) |
| 8,000 `upgrade`, 8,000 `transfers` and 960 `restored-transfers` | Commit c3aab7e | No violation |
| 70,000,000 to 70,499,999 | Commit cf4b9a4 | No violation |
| From 71,000,000: 4,000 each of `upgrade` and `transfers`; 2,000 each of `restore` and the three `keeps-*` variants | Commit cf4b9a4 | No violation |
| From 71,000,000: 2,000 `restored-transfers` | Commit cf4b9a4 | 2 restores to an earlier time reported a missing checkpoint (71000031, 71001325; fixed in 9e9ef11), no other violation |
| 72,000,000 to 72,100,031 | Commit 52849df | 1 stall (72031148; fixed later, see [catch-up.md](catch-up.md#a-damaged-leader-and-a-lagging-follower)), no other violation |
| From 72,000,000: 10,240 `restore` | Commit 52849df | No violation |
| From 72,000,000: 20,480 `restored-transfers` | Commit 52849df | In 4, the latest restore moved back or failed (72005261, 72012772, 72014488, 72015417). In 72014488, a trim deleted a segment between the first checkpoint and the first index. In the others, the planner skipped a run whose first checkpoint only a later run named. Both are fixed in d1ccf80; see [promise-check.md](promise-check.md#simulation-and-review) |
| From 73,000,000: 49,575 `plain`, 9,890 `restore` and 19,640 `restored-transfers` | Commit d1ccf80 | No violation. Another 1,535 seeds had no result at the sweep's timeout |
| From 73,000,000: about 800 `restore`, with a limit of 120 s each | Commit df2e82f | 73000804 exceeded the limit on busy cores, and passed alone in 21 s. Its 2,401 restores started threads for every plan. Without those it takes 5 s, and 60 other seeds take 11 s instead of 75 s |
| 74,000,000 to 74,014,999 | Commit e1f63c8, before a rebase | No violation. 72031148 now draws other faults, so `replication_tests/damage.rs` scripts its stall |
| From 73,000,000: 10,080 `restore`. From 74,000,000: 1,500 `restore`, 1,800 `restored-transfers`, and 600 each of `upgrade` and `transfers`. From 74,015,000: 3,000 `plain` | Commit d68edc6 | No violation and no hang; the slowest seed took 10.7 s |

## Sweeps of release 0.3

Each sweep ran on 16 machines of 8 cores. Machine N, from 12 to 27, ran one variant from the seed `base + N * 1,000,000`.

| Base | Code | Seeds | Failures |
|---|---|---|---|
| 500,000,000 | 5fa030f | 26,200 | 18 |
| 600,000,000 | f850e7f, with the first corrections | 71,600 | 8 |
| 700,000,000 | a017df5, with further corrections | 105,800 | 3 |
| 800,000,000 | c92d960, with the lead of 4bbe28a | 98,400 | 3 |
| 900,000,000 | 04f99e8 | 129,600 | 3 |
| 1,000,000,000 | c4c319f, with the starts of terms | 127,000 | 2 |
| 1,100,000,000 | fefca1b, with the handover for an update | 222,000 | 1 |

### Faults in the product

| Seeds | Fault | Fix |
|---|---|---|
| 5 of 2,000 `releases`, such as 524001742 | A shard's leader that could not reach the metadata leader never received a resumption or a deployment | A metadata follower answers, if it has a leader and its node knows no newer map. Without those conditions it could serve a history that a rewind had replaced |
| 724007583, 824006463 | The only such follower was one that the placement already omitted | The leader also asks the other log nodes |
| 924004899, 1024007506 | The shard's leader reached no metadata replica at all. Its workload was paused, so no waiting input made it hand over | It hands over after 6.5 s without the update. While the metadata group is down and an update is pending, the leadership therefore rotates |
| 615011843, 715007511 | A leader without agents handed over to a node outside the placement, which returned the group after 50 ms, again and again | That node waits until its successor has been stable for 2 s. Waiting for the whole backoff would delay a drain by up to 120 s |
| 613004614, 621000339 | An idle shard did not dial its only agent, which was draining, and `status` called it stalled | It dials draining agents if there are no others |
| 618002398 | After all clocks were set back, a leader whose own clock was an hour ahead reported 1.5 s as the backup's age, for 2.5 s | The lead is measured against a majority of clocks |
| 819001021, 827000231 | A restore skipped a cluster that was restorable only to a time outside every reported period, and took the previous cluster | The choice of the source uses the planner |
| 924000945 | **Lost a file.** A new replica copied the leader's damaged key file. The only intact voter was then removed, because one that had died 1.3 s earlier still counted as intact | Only a caught-up voter counts |
| 926006368 | **Lost a module.** The leader's copy was damaged, and the other was the last entry of a lagging follower. The leader had restarted and knew no earlier term, so the follower could not commit that entry, and replaced it with the damaged checkpoint | A checkpoint keeps the starts of the last 256 terms. Refusing the checkpoint would have kept the entry and stalled for good |
| `restored-payments` 72, at 8e2e75f | `status` reported 14.6 s for a wait of 16.1 s, after a clock correction and restarts | See [health-from-progress.md](health-from-progress.md#clock-corrections) |
| 520000553, 520001335 | `status` called a node degraded | An idle link's sample counts once (f850e7f) |
| The scenario `a_leader_with_a_slow_disk_hands_over_once` | A leader with a backlog of flushes admitted no input and wrote no WAL. Its measured latency decayed, and nobody deposed it for 4.8 s | The latency does not decay during a backlog |

### Faults in the simulator

Each was diagnosed at the commit of its seed. A seed that passes on later code shows nothing: all 15 that were tried did.

| Seeds | Cause | Correction |
|---|---|---|
| 515005321, 525001191 | A repair rewrites a replica's workloads in version 3, while its peers keep the unchanged ones in version 2. The values were equal | The check compares decoded workloads |
| 513000576 and 3 others | The operator chose a rollback from a shard's list, which lacked its previous rollback | A refusal is accepted if the metadata group has a newer deployment |
| 519000309, 625003393 | A client's retry of a pause arrived after the final resumption. The variant's name suggested a restore, but none had happened | The checks wait until submitted changes have ended |
| 516000566 | The metadata group had lost its majority before the shard had the second application, whose append preceded the probe in one session | The exemption for a first deployment covers every application, if a shard says that it lacks one |
| 519000328 | A node that joined after the clocks were set back kept the old time, which made two wrong clocks in one group | New hosts get the correction |
| 627000196 | A time before the first restorable one was refused as `NoCommonTime`, not `TooEarly` | Both are accepted |
| 627000561 | A leader that keeps 2 KiB of entries cannot cover a transfer of 350 ms under load, so a learner fetched checkpoints for 60 s | With that limit, the load ends after 3 s. With 1 MiB it continues |
| 25001146, 622000495, 723001414 | A shard's time follows a jump of all clocks up to a heartbeat later. A group that was joined meanwhile expired, and an output had the old time | The exemption for a jump extends 500 ms past it |
| 1023008354 | A pause exempted a subscriber with a dead connection from catching up before the archive's outage | The run first waits for the subscribers |
| 1121003695 | The task that fills the table of groups continued across a jump of 26 hours, and took the slot of a group that had expired in it | It stops at a jump |
| 521000133, 522000153 | librdkafka renumbered a record after another topic's error, and a request was delayed by 11 days. No broker can recognize either retry | See [kafka-producer-errors.md](kafka-producer-errors.md) |

### Open failures

An interrupted sweep of about 60,000 seeds had two failures. Its code was that of a1c04f8 without 1680a16, up to small differences.

| Seed | Failure |
|---|---|
| `kafka` 2105410306 | A record of a librdkafka producer with two topics is saved twice, through one gateway. The gateway sent `InvalidRecord` for one topic while the other's batch had an unknown outcome from an earlier connection, and the client renumbered that batch |
| One of `restore` 2105015000 to 2105016599 | A report of an unreachable node and of replicas that do not vote. Not diagnosed |

# Time after all clocks are set back

## Problem

A group's time never decreases. When all clocks ran 10 minutes fast and were corrected, each group stood still at its own last
value. No timer fired. A restore stops at the lowest of those values, so it had 50 to 90 of 1,000 acknowledged inputs, while the age,
measured in the same stopped time, was 2.2 s.

## Options

| Option | Verdict |
|---|---|
| Cut each group at its own position | Not built. An entry records its cause's time and not its group, so consistency could not be checked |
| Raise each group to the highest stopped time | Not built. It repairs the cut, and timers still wait for the whole correction |
| Send the raised time as the node's clock | Not built. Peers extrapolate a clock at full speed, so the lead would never end |
| **A floor that continues at half speed** | Timers take twice as long, and the lead ends after twice its size |

A node's lanes share the floor, and every batch to a peer carries it. All nodes have a link to the metadata group's nodes, so it
reaches groups that share no node. The simulator does not show that this exchange is needed: 200 seeds pass without it, because
their groups nearly always overlap.

Two limits keep the floor from spreading an error:

- A group follows it only up to its own time reference, which advances at full speed. Otherwise two wrong clocks among nine nodes
  would trim the history of every shard, and not only of those that they share.
- An observation is dated at the next tick. A lane can freeze after it reads its clock, and would then date a fresh time too early.

## The age

Three formulas failed the simulator's check, which requires the age to cover the elapsed time since the last missing input.

| Formula | Counterexample |
|---|---|
| The time since the leader saw the period grow | A leader that reads another's batch after an outage claimed 1.9 s for 3.3 s |
| The highest age of any group | After an outage each group was fresh, but their latest periods did not intersect: 0.4 s for 3.6 s |
| A lag in the log's time, scaled by the leader's own lead | The leader's clock was the one that nobody had corrected: 2.7 s for 3.7 s |

A group's age now starts when the replica applied the period's last entry. The cluster's is also at least the distance from the
common period to the latest group's time, doubled while any leader reports a lead. One slow clock can therefore double the age.

A leader that is elected during an outage of the archive cannot read the period. It counted from its election, so a rolling restart
lowered an age of 41 s to 10 s, which would end an alert. Once a read has failed, it now counts from 1970. A null age was not used,
because `null < 30000` is true in jq and JavaScript. Replicating the period's end would be exact, but needs a new command in both kinds of group.

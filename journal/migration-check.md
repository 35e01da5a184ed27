# The check of each migration

## Problem

A canary moved 10% of a deposit to a new field. `rollback` and one input deleted it, and `status --check` stayed healthy.
A plain `deploy` lost a renamed field that the guest's `query` did not show. The dry run was the only check: `rollback`,
`promote` and `Client::deploy_module` skipped it, it compared `query` results, and a state can change between the dry run
and the migration, which for a dormant workload is weeks later.

## Who decides

| Option | Result |
|---|---|
| A loss fails the migration | The workload silently stays on the old module, and the verdict enters the chain hash, so the comparison could never change again |
| The agent reports `ChangedState`, and the shard refuses that step and pauses | Chosen. It is how faults pause |

The verdict never commits, and each call of the check is rolled back. No history therefore depends on the comparison: an
audit replay skips it, and a later release can improve it without a format version.

## What is no loss

The first plan excused an absent field that equals the old module's initial state. That fails for the commonest canary, a
`#[serde(default)]` field in each item of a map, because the initial state has no item. It also says nothing about bytes.

So the old module imports the new export, and if it then exports every value again, nothing was lost. That needs no
knowledge of the encoding. The initial state is still consulted first: it is cheaper, and `Default` can differ from
`#[serde(default)]`. It also tells field names from map keys, so the stored reason names `/cards` and never a card number.

Not detected: another order of an array (a hash set has one after each import), and a value that `export_state` omits.
The dry run still compares `query` results for the second.

## Cost

Gas of the test guest's migration, which the test `the_check_costs_less_gas_than_the_migration` bounds:

| Map entries | Without the check | With it |
|---|---|---|
| 100 | 0.93 million | 1.14 million |
| 100,000 | 1,058 million | 1,259 million |

A migration that drops a field adds an import and an export. The host parses only the parts whose text differs, but
again at each level of nesting, so the depth is limited to 64 and deeper values are compared as text.

## The way out

A directive such as `resume --allow-state-change` needed new replicated state for each workload and application. A newer
deployment already ends a pause, so the way out is to repeat the command with `--allow-state-change`. Two things were
missing:

- The workload's path still led through the deployment that paused it. It now bypasses that one, as it does an unloadable
  module, and the direct migration is checked in turn.
- A second `rollback` went one deployment further back, which is the last thing that its operator wants. With the option,
  directly after a rollback without it, it repeats that rollback.

A promotion keeps the canary's allowance, because it is the same change. A rollback never keeps its source's.

That first held for every canary, including the one that accepts a loss in a single paused workload. `deploy` then advised
`promote`, which dropped the field in all the others. Such a canary has the stable deployment's module, so it passes nothing on.
Requiring the option at every promotion would have broken the scripts that follow the manual of 0.2.

## Simulation

Operators' actions were too rare in the plain variant: 300 seeds had 3 such pauses. The variant `releases` has 91 in 200
seeds. Of those 200:

| Planted defect | Failed seeds |
|---|---|
| None | 0 |
| No check | 120, for a lost value |
| No import into the old module | 34, for a pause without a loss |

## Failing closed

**Problem.** The check above excused whatever it could explain as a change of the layout. Seven bugs later it knew fields named
`version`, told maps from structs by inserting unknown names, and imported a state up to 32 times to see which answers vary. It had
1,850 lines, and four ways to lose a value silently were still known, with a fifth that paused wrongly. Each fix had created the
next case, because JSON does not say what a difference means. Only the module's author knows.

**Decision.** The author says it: `--allow-change PATH`. Every other value must be at its path afterward. The dry run prints the
options, so a declaration costs one paste, and unlike `--allow-state-change` it leaves the rest of the state checked.

Two exceptions remain, because their cases are too common to declare, and declaring them would also accept real losses at that path.

| Question | Options | Chosen |
|---|---|---|
| Who may drop a field with its default? | Every deployment, as before; only a return to an earlier module | The return, and any deployment for a field that starts as zero and still is. A deployment has a dry run that prints the path, and a rollback happens in a hurry. `Deployment::has_earlier_module` records it, because a workload that paused at a rollback bypasses that rollback, and the next deployment of the same module withdraws nothing |
| What is a default inside a map's entry? | Whatever the running module restores; only zero or empty | Zero or empty. A recomputed entry of a nested map is restored too, and was one of the known losses. The price: a new `"status":"Active"` in each entry needs a declaration in its rollback |
| Who says that an array is a set? | Either module; only the old one | The old one. The new one also says so for a list that it turns into a set |
| Is an `IndexSet` ordered? | Probe with reversed elements; state the limit | The limit. A hash set of two elements keeps a given order in half of its seeds, so telling them apart needs the 32 imports again |
| A tie in `query` | Repeat imports; declare it | Declare it. Without a seed, no number of imports tells it from an omitted value |
| One namespace for the export and the answer? | Yes; a prefix for the answer | Both: a plain path covers the two, and `query:` only the answer. A `query` that emits a bare number has the path `""`, which would otherwise declare the whole export |
| Does a rollback inherit the withdrawn deployment's paths? | | No. They were declared for the other direction |

**Wrong guesses.** At first no forward deployment could remove any field. That refused the canary of a module that drops a field which
most merchants never use, and the only way out, declaring the path, also dropped it for those who do.

The set probe first compared the number of elements. Thinking through a failure of the property test showed that the
probe can make an inner list equal to its neighbor, which an enclosing set then drops, so it now counts arrays too. Trying both pairings
of a reordered array at each level would take exponential time. The comparison instead stops at such an array, and continues once the
probe of its level has decided.

**Evidence.** `properties.rs` generates pairs of state types, runs the check on them, and compares its verdict with one that knows the
types. It also requires that the printed paths suffice, and that an added field and its rollback need none.
CI runs 3,000 cases of each property, and 1 million passed once. Five planted defects failed after 6 to 741 cases: every reordered array as
a set, no test for a gained name, no test for zero, no comparison of answers, and any length of an array. Longer runs found two real
defects. A zero passed as removed although another element of its array had gained it, and a list of equal sets failed the probe of a set
beside it.

**Cost.** CPU time and peak memory of the comparison alone, with its two inputs, in a debug build on a busy machine, one run each:

| Shape | Sizes in MB | Seconds | MB of memory |
|---|---|---|---|
| A reordered map whose entries gain a field | 2, 8, 35 | 0.2, 0.9, 4.3 | 18, 72, 241 |
| Every entry changed, below a name of up to 1 MB | 1, 5, 20 | 0.2, 0.9, 4.2 | 28, 104, 426 |
| One reversed array | 0.7, 3, 12 | 0.1, 0.6, 2.1 | 17, 61, 289 |
| A reversed pair in every entry | 1, 4, 17 | 0.5, 2.2, 10.6 | 43, 169, 649 |
| One change below 60 arrays | 0.7, 3, 12 | 0.3, 1.2, 4.8 | 11, 34, 118 |
| A binary tree, 33 to 41 levels deep, whose leaves gain a field | 1, 4, 17 | 2.6, 12, 52 | 26, 93, 363 |

The tree first took 12, 61 and 311 s, because each level hashed all levels below it again. A whole dry run of an SDK guest with 5,000, 20,000
and 80,000 cards, each with a hash set, took 0.4, 1.4 and 6.0 s of CPU time.

**What remains.** Each level parses its text again, which is the tree's remaining factor; one pass that indexes the brackets would remove it.
An agent also runs the check when it replays a committed migration, where nothing reads its verdict.

## What SDK guests on a cluster showed

The generated types had no collection with initial elements and no marker of the SDK, and their imports filled an absent field with its
initial value. Each gap hid a wrong verdict.

| Case | Before | Change |
|---|---|---|
| A rollback past a hash set with four initial elements | 388 of 400 workloads paused, because the comparison with the initial value depended on the order | That comparison uses the probe for sets. None paused |
| `deploy` of the earlier module, with a map that has integer keys | Refused for `query:` paths. The export has markers, so the default answer did not count as its repetition | Markers are ignored there, which also saves one comparison |
| A field starts as 500, its `#[serde(default)]` is 0, and an input sets it to 0 | Any deployment dropped it | Only a return consults the import's default |
| A refusal while format version 4 is active | It printed `--allow-change`, which that version refuses | It names `--allow-state-change` |

Agents of 0.4 and 0.5 can disagree during an upgrade: the first migrates, and the second pauses. Only one verdict commits, and both have
one chain hash. Skipping the check until the activation would lose values, and keeping the old one only postpones the same pause. The
changelog therefore puts the dry run before the first agent's upgrade.

**Memory.** The credit of a migration was three times its instance, and a hash set of integers needs more. The credit is now 16 times, and
elements are paired by sorting instead of by a hash table. The peak resident size of one agent, in a debug build on a busy machine, one run each:

| Hash sets of `u64` | Budget in MiB | Before the migration | Peak before the change | Peak after it |
|---|---|---|---|---|
| 12 workloads, each with an export of 10 MB | 1,024 | 450 | 1,741 | 546 |
| One workload with an export of 99 MB | 2,048 | 490 | 2,227 | 1,845 |

The first row took 62 s instead of 35 s, because the migrations then ran one at a time. An application always gets one job, so a single
large state can still exceed the budget. So can an undeclared change of every element of a large array, because each change is kept.

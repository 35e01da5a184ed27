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

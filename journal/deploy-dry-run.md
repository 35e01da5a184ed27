# The dry run before each deployment

## Problem

A renamed field with `#[serde(default)]` erased every balance, and the dry run reported nothing: it looked only for
failed migrations, in the 100 busiest workloads. A loss can depend on a value that one dormant merchant has.

## Which workloads

No sample finds one workload in 40,000, so all are compared. The figures are for 40,000 ledgers with 4 million inputs,
on a 32-vCPU machine with a load average of 15 to 50.

| Version | Wall time | User and system CPU |
|---|---|---|
| Restore, clone and migrate twice: five new instances for each workload | 41 s, 38 s | 34 s and 124 s |
| Migrate into a copy without a clone, and reset instances for reuse | 5.8 s | 16 s and 20 s |
| Also zero a rollback's single added page instead of `madvise` | 14 to 17 s, at three times the load average | 18 to 22 s and 7 to 10 s |

The expected cost was the reads, so the first version already took each position from the listing and read no outputs.
The real cost was `mmap`, `madvise` and their TLB shootdowns among eight threads.

## What counts as a change

A `HashSet` is an array in another order after each import, and JSON cannot tell it from a `Vec`. Arrays are therefore
compared as multisets. The price is that a migration which only reorders a list passes.

## Modules that bypass `deploy`

Released clients send only the instrumented module, so the metadata leader cannot instrument a source. A check of
imports and exports would accept a module with the right names and no counters. Instead the leader removes the injected
code, instruments the rest again and requires equal bytes.

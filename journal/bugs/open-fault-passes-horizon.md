# A rejected message passed the audit horizon and was dropped

**Found by** a model's reading of journal/rejected-messages.md, and then models' independent tests of releases.

**Symptom.** A receiver rejected a payment, and the fault stayed open for longer than the horizon. `redrive` closed it as
expired, so the sender stayed debited.

**Cause.** Trims ignored open faults, and the scan for faults read only inside the horizon.

**Fix.** From format version 4, a trim keeps the rejections in each workload's ranges of open faults, and their inputs,
in the base segment. It takes the ranges from the workload table of the store's own checkpoint, so nothing new is stored
or passed at a restart. Only the two queries of the scan return these records. Every other read, and so every audit, still
finds them trimmed and sees no gaps. The record of a copy is kept while that copy is waiting or has an open fault.

| Rejected option | Reason |
|---|---|
| Hold back the shard's trim | One forgotten fault keeps every application's history, and a shorter horizon frees no disk |
| Keep the workload's inputs from its first open fault | A busy merchant's whole history stays on the local disk, and each trim rewrites it |
| Copy each faulted input into the replicated state | A bad release then fills the memory of every replica |

**Cost.** Each trim reads the workload table. A closed fault's records stay until the shard's next trim. If more than 64
ranges have merged, the deliberate rejections between their faults are kept too.

**Tests.** `trims_keep_only_open_faults_and_hide_them_from_other_reads`,
`redrive_appends_an_open_fault_after_its_history_is_trimmed`. The simulator's `payments` variant no longer excludes short
horizons.

**A sibling.** A model's independent test of recorded histories showed that `rejections --all` and `redrive --all` failed
while a workload's inputs passed the horizon, because each read checked it again. A scan now applies it once, at its start,
and continues after records that a trim has removed meanwhile. `a_scan_of_the_history_continues_while_its_inputs_expire`
shows that.

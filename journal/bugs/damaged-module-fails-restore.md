# A damaged object of a superseded module fails a restore

**Found by** a model's independent test of the backup, as a suspicion.

**Symptom.** With one flipped bit in a module's object under `backup/metadata/files/`, `init --restore-from` fails and reports a corrupt `.blob` file.
With one in the segment of the administration log, `init` succeeds, and the log nodes exit and name the object.

**Why it stays.** Both are reported, and nothing is restored wrongly. A superseded module is needed: a restore has the whole audit horizon, whose replay runs
that module, and a rollback deploys it again. While the cluster runs, the scrub uploads such a file again. The error of `init`
[now names the object](restore-names-temporary-file.md) instead of a temporary file.

# `append` refused a long concatenation from a pipe

**Found by** a model's independent test of the fix in prefix-changed-key.md.

**Symptom.** `cat eu us | tailfold append --idempotency-prefix` could not continue the import of `eu` if `us` had over 128 MiB. The error
said that the input lacked a record that it had. Release 0.3 accepted it. A pipe with many workloads in key order also took quadratic time.

**Cause.** The limit on held batches was an error, on the assumption that saved records are close together. And the application was listed
again whenever the pipe passed the one workload that the previous listing had found.

**Fix.** At the limit the batches are sent, and a missing record is an error at the pipe's end. The application is listed once. Only the
end of the resulting list of unrepeated records is looked up again.

**Rejected.** Holding only new records, because those can exceed any limit too.

**A second fix.** Past the limit, a line with a changed workload key was saved twice before the run failed. Held batches beyond
128 MiB now move to an unnamed temporary file, and none is sent early.

**Cost.** Such a pipe needs room in `TMPDIR`. One that never repeats a saved record saves nothing, however long it is.

**Tests.** `continues_a_pipe_whose_saved_records_are_further_apart_than_it_can_hold` and
`saves_no_changed_workload_key_of_a_pipe_that_exceeds_its_memory`. No test counts the listings.

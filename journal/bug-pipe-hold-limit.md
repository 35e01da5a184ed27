# `append` refused a long concatenation from a pipe

**Found by** a model's independent test of the fix in bug-prefix-changed-key.md.

**Symptom.** `cat eu us | tailfold append --idempotency-prefix` could not continue the import of `eu` if `us` had over 128 MiB. The error
said that the input lacked a record that it had. Release 0.3 accepted it. A pipe with many workloads in key order also took quadratic time.

**Cause.** The limit on held batches was an error, on the assumption that saved records are close together. And the application was listed
again whenever the pipe passed the one workload that the previous listing had found.

**Fix.** At the limit the batches are sent, and a missing record is an error at the pipe's end. The application is listed once. Only the
end of the resulting list of unrepeated records is looked up again.

**Rejected.** Holding only new records, because those can exceed any limit too.

**Cost.** Past the limit, a line with a changed workload key is saved before the run fails, as in release 0.3.

**Test.** `continues_a_pipe_whose_saved_records_are_further_apart_than_it_can_hold`. No test counts the listings.

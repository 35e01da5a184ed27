# `append --file` sent a file that had changed since its check

**Found by** a model's independent test of the clients, against separate processes.

**Symptom.** A file was truncated while it was sent. The command saved a fragment of a line, omitted the rest and
exited 0.

**Cause.** The second pass took an early end for the end of the input.

**Fix.** The first pass keeps the size and hash of each MiB, and the second fails before it returns a block that
differs. That covers a rewrite of the same length too. Modification times cannot tell that from added lines, which are
permitted. It costs a hash and a copy in each pass.

**Test.** `a_second_pass_returns_only_checked_records`.

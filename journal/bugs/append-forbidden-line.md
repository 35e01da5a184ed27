# `append --file` saved most of a file with a forbidden line

**Found by** a model's independent test of the clients, against separate processes.

**Symptom.** With one key outside the prefix of its token, the command saved 88,457 lines, and named another line,
sometimes without the cause.

**Cause.** The check of a file did not cover permissions, and a failed producer did not keep its first error.

**Fix.** The check looks up the least and the greatest workload key, which have the prefix only if all keys do. That
costs two requests, and fails if one of their shards is unavailable. The refusals of a failed producer name its first
error.

**Test.** `saves_nothing_of_a_file_with_a_forbidden_key` and `a_failed_producer_names_its_first_failure`.

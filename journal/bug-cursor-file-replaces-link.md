# `subscribe --cursor-file` replaced a symbolic link

**Found by** a model's independent test of the clients.

**Symptom.** The link became a regular file, and its target stayed absent or stale. Once a deployment created the link again, `--latest`
skipped every output since the last run.

**Cause.** The cursor is saved by renaming a temporary file to the path.

**Fix.** The command resolves the path first, also through a link whose target does not exist yet.

**Test.** `saves_the_cursor_in_the_target_of_a_symbolic_link`.

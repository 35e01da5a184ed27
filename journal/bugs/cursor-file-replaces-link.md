# `subscribe --cursor-file` replaced a symbolic link

**Found by** a model's independent test of the clients.

**Symptom.** The link became a regular file, and its target stayed absent or stale. Once a deployment created the link again, `--latest`
skipped every output since the last run.

**Cause.** The cursor is saved by renaming a temporary file to the path.

**Fix.** Each save resolves the last component of the path, also through a link whose target does not exist yet.

**What failed.** The first version resolved the whole path once. A model's independent test switched a linked directory during a run.
The cursor stayed in the old directory, and the next run with `--latest` skipped outputs.

**Tests.** `saves_the_cursor_in_the_target_of_a_symbolic_link` and `saves_the_cursor_in_the_current_target_of_a_linked_directory`.

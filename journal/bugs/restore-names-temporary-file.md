# A restore named a temporary file instead of a damaged object

**Found by** a model's independent test of the backup.

**Symptom.** After a flipped bit in a module's object, `init --restore-from` failed with the path of a file that did not exist.

**Cause.** A file that is still read from the source reported a wrong checksum under its future local path.

**Fix.** It reports the object's name.

**Test.** `a_restore_names_the_damaged_object_of_a_module`.

# A killed upload kept trimmed records in a directory archive

**Found by** a model's independent test of retention, on release 0.3.

**Symptom.** A leader was killed during an upload. Its staging file still held the records long after their trim.

**Cause.** The file had a random name beside its object, and nothing deleted it.

**Fix.** Uploads stage their files in one directory, under a hash of the object's name, and the object's deletion
removes them. Listing the object's own directory would read up to 300,000 names for each deletion, and NFS lacks
`O_TMPFILE`.

**Cost.** One listing of an almost empty directory for each deletion. Staging files of earlier releases remain.

**Tests.** `a_deletion_removes_what_an_interrupted_upload_has_staged`.

# On a full disk, a shorter horizon freed nothing

**Found by** a model's independent test of the storage.

**Symptom.** A shard with 320 MiB of state filled its disk. After the runbook's `retention`, every trim failed with `No space left on device`,
and 1,280 MiB of expired inputs stayed.

**Cause.** A trim writes one complete base before it deletes anything, and only 256 MiB were free.

**Fix.** After that failure, the expired segments become bases in the manifest, without a write. Reads skip the outputs of bases, and the inputs
and snapshots before each workload's last snapshot in them, so they answer as after a whole trim. Each base is then rewritten by itself with
the selection of all of them, unless half of it would remain. Once that has freed space, an ordinary trim joins them. Earlier releases read
only one base, so this needs format version 4.

**Rejected.** Reserving the size of the next base: it is unknown until the trim has run, and other files can take the space. Trimming one segment
at a time with its own selection: a segment without a snapshot keeps all its inputs. Doing so with the selection of all: a merge could
meanwhile thin away the snapshot that the dropped inputs depend on.

**With an archive.** An archived segment cannot become a base, so a trim that included one freed nothing, and expired local segments were never
archived either. After such a failure they now move to the archive, whatever their stage, and the trim then has their space. This also works in format
version 3. The first attempt archived them without a pause: the stubs took the last free blocks, no manifest could be written, and so no segment was deleted.
Each now waits for the manifest of the previous one.

**Cost.** Those segments are uploaded only to be deleted, and the trim reads its records back from the archive.

**What remains.** If the expired local segments are smaller than the base, the trim still lacks space. Dropping the stubs first would make the only index of
those records remote, and needs a new kind of base. A cluster without an archive needs format version 4.

**Tests.** `frees_expired_records_although_the_kept_ones_exceed_the_free_space`,
`keeps_every_answer_through_restarts_and_transfers_while_trims_lack_space`,
`makes_space_for_a_trim_of_archived_segments_by_archiving_the_local_ones`, and the expected failure
`trims_archived_segments_on_a_disk_that_is_full_of_stubs`.

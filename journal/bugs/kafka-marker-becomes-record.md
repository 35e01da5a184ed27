# kafka-python 2.0.2 returned a marker as a record

## Found by

A model's independent test of the clients.

## Symptom

A consumer with a key prefix received a record with the key `00 00 00 01` and six zero bytes, which no workload had emitted.

## Cause

A control batch takes a consumer past the outputs that it may not see. This client returns the batch's record.

## Fix

For `Fetch` version 4, the client's last, the control record has the offset before the requested one, and the batch's last
offset reaches the end. The client discards the record and continues after the batch. Later versions keep the record at
the end, so that automatic commits reach it.

A batch without records, as compaction leaves, was rejected: this client reads the last record of every response unconditionally.

## Cost

A version 4 consumer gets no marker across an epoch's jump, or if the partition has only one output. Its lag then stays
above 0 until its next output.

## Tests

`a_marker_has_no_visible_record_in_fetch_version_4` in `crates/cli/tests/cluster/interface/cursors.rs`.

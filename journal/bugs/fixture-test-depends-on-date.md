# The test of the stored data directories failed from a fixed date

**Found by** a model's run of the test suite.

**Cause.** Its check of a fixture's backup omitted that backup's retention, so the restored cluster used the default
lifetime of idempotency keys and the default horizon, which the fixture's age passed.

**Fix.** The check restores with the backup's retention. The fixtures and the assertions are unchanged.

**Test:** `stored_formats::replays_every_committed_data_directory`.

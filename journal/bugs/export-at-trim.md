# An export that a trim overtakes reports a divergence

**Found by** a model's independent test of the operator's tools, which froze exports until a trim had passed.

**Cause.** A trim keeps the inputs since the last snapshot without their outputs, and a read omits trimmed outputs. Only
an export's start told that from a mismatch.

**Fix.** A mismatch at an input that is now before the horizon is the horizon's error. The export cannot start again,
because its first frames are written.

**Test:** `an_export_that_a_trim_overtakes_reports_the_horizon`.

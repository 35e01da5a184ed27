# `--wait 30` selected the workload 30

**Found by** a model's independent test of the clients, against separate processes.

**Symptom.** `append --file F --wait 30` saved every line in a workload named `30`, and exited 0.

**Cause.** Only a valid duration was taken as the optional value, so the number became KEY.

**Fix.** A number with a missing or wrong unit is taken as the value too, and refused. A numeric KEY must precede
`--wait`.

**Test.** `takes_no_number_after_wait_for_a_key`.

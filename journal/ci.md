# Concurrent checks

**Problem.** A cold `.ci/run` took 45 minutes on 32 cores, and two of five runs failed without a defect in the product. Its 21 checks ran
in series, six clusters ran at once, and all of them shared one disk.

**Decision.** The checks run concurrently. Each check that starts nodes, and each process test, has its own process, network and file
systems in memory. [Testing](../docs/internals/testing.md#continuous-integration) has the rules.

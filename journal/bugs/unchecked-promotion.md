# A promotion released a module that its dry run had not checked

**Found by** a model's independent test of releases, on release 0.3.

**Symptom.** During the dry run of `promote`, another operator deployed a module for one test key. `promote` succeeded, and
that module governed every key.

**Cause.** `Change::Promote` named no canary, so the metadata group copied whichever was the latest by then.

**Fix.** `promote_canary` passes the id that it checked as the change's [expected state](late-changes.md), and fails if
that is no longer the latest. Before format version 4, the client compares the ids after the dry run, which leaves a window
of one round trip.

**Cost.** One more read of the cluster map.

**Test.** `a_promotion_releases_only_the_canary_that_was_checked`.

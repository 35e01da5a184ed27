# The migration check assumed that a module imports its own export

**Found by** a model's independent test of the fix in migration-swaps-tuple-fields.md.

**Symptom.** After a module whose `import_state` reads only its predecessor's state, as docs/guests.md shows, `deploy`
refused an unchanged `HashSet`. If that import dropped a list, swapped tuple fields passed instead.

**Cause.** The old module told sets from lists whenever it had an import. A failed import meant "list", and any missing
element of the nesting level meant "set". The comparison of `query` had the same assumption (found by reading): a value
that only the old import drops counted as omitted from the export.

**Fix.** The old module first imports its unchanged export. It decides about the arrays that keep their elements, and the
new module about the others. Elements are counted by path, so one array cannot stand in for another. If that import
loses a value, the old answer of `query` is compared with the new module's, for reset values only.

**Cost.** One more import and export in a migration that reorders an array. Where the new module decides, a list that
becomes a set passes.

**Tests.** `the_target_identifies_the_sets_that_the_source_does_not_import`,
`a_value_that_only_the_import_of_the_source_drops_is_no_loss`.

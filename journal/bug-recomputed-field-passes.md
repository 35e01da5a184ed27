# The migration check passed a balance that the new module set to zero

**Found by** a model's independent test of releases.

**Symptom.** Module 2 computed `balance` from the payments in its `import_state`. Module 3 set it to 0. `deploy` succeeded, and nothing paused.

**Cause.** A change was excused if the old module had the value again after importing the new export. That shows that the information
survives, but not that the new module has it right: module 2 never read the field.

**Fix.** From sandbox version 4, that import no longer excuses a field that the new export still has, if it is reset or is another number.
A number that had its initial value may become another one than zero, as the version of a layout does in a rollback. Fields inside arrays
are left out, because the elements of a set that have lost a field cannot be paired.

**Cost.** A migration that converts a number's unit needs `--allow-state-change`, even if the old module can convert it back.

**What remains.** Such a field inside an array, or one that becomes another nonempty text, still passes. So does a second case of that
test: `[[1,2],[2,1]]` becomes `[[2,1],[1,2]]` by swapped tuple fields, by a reordered set of tuples, or by two reordered sets. It is a loss
only if neither level is a set, and the check decides about each level alone; either choice alone would refuse an unchanged state.
`swapped_fields_of_mirrored_tuples_are_a_loss` is the expected failure.

**Test.** `an_overwritten_field_is_a_loss_although_the_source_computes_it_again`.

# The migration check passed a balance that the new module set to zero

**Found by** a model's independent test of releases.

**Symptom.** Module 2 computed `balance` from the payments in its `import_state`. Module 3 set it to 0. `deploy` succeeded, and nothing paused.

**Cause.** A change was excused if the old module had the value again after importing the new export. That shows that the information
survives, but not that the new module has it right: module 2 never read the field.

**First fix.** From sandbox version 4, that import no longer excused a field outside arrays that was reset or was another number, unless
the number had its initial value. A second independent test passed a dropped entry of a map, a total of 0 that became 200, and a flag that
became true. The list of changes also refused a rollback that sets the version of a layout to 0.

**Fix.** The rule is inverted, and lists what the old module's import may excuse: a removed field, a value of another type, and a constant,
which has each module's own initial value. Every other change is a loss, also in a text or an array. Elements of arrays are paired by the
fields that both sides have, so a set of structs can lose a field.

**Cost.** A migration that converts a number's unit or a text's format needs `--allow-state-change`, even if the old module can convert it
back.

**What remains.** The exceptions trusted the old module's import, and migration-check-excuses-lost-values.md narrows them. A dropped entry of a map that the initial state lacks, such as one in
an entry of another map, has the same exports as a removed field with a default. Looking for the name in the module's bytes would not tell them
apart, because short keys occur there by chance. Taking every name that the initial object lacks for a key was tried, and refuses the removed field
of an internally tagged enum. `a_dropped_entry_of_a_nested_map_that_the_source_computes_again_is_a_loss` is the expected failure.

**Test.** `an_overwritten_field_is_a_loss_although_the_source_computes_it_again`.

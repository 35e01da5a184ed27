# The migration check took lost values for changes of the layout

**Found by** a model's reading of the fix in recomputed-field-passes.md, and then shown with SDK guests on a cluster.

**Symptom.** A rollback paused no workload in the first five cases, and every workload in the last.

| Case | Example |
|---|---|
| Each module's import sets a value to its own default | `limit` goes from 100 to 50 |
| Another variant of an enum, which the old module computes again or starts with | `[{"Credit":5}]` becomes `[{"Debit":5}]` |
| A dropped entry of a map that the initial state lacks or has filled | `{"a":{"EUR":1,"USD":2}}` loses `USD` |
| Another value of another type, which the old module computes again | `6` becomes `"0.00"` |
| A value that only `query` shows, beside a tie in the same map | Each card's `limit` goes from 500 to 100 |
| A version of the layout that only `import_state` sets | `version` goes from 2 to 3 |

**Cause.** The check judged by the form of the exports. Every absent name was a removed field, every other type a conversion, and every
change from one initial value to the other a version. One varying value in an answer excused its whole map.

**Fix**, from sandbox version 4:

- A constant and a forgotten limit have the same exports and imports, so no probe separates them. Only a version is still excused, and its name
  identifies it. Its value must be the module's initial one, or the one that the module's import gives the other's initial state. A counter of
  events that is named `version` has neither.
- A nested object whose only name changes is another variant.
- The new module imports the old export with an unknown name in each nested object that lost one. A struct drops it, and a map keeps it.
- A value of another type must contain the old one's numbers and texts. Otherwise the old module imports the new export with `null` in its
  place. If it restores the value even then, it has not converted it back.
- A varying value in an entry excuses only the values of that name in the other entries. Floats still count by map: a sum whose rare result has
  the probability 1/33 shows it before the import and in none of 32 repetitions for 1.1% of the entries, so a large map would nearly always pause.

**Cost.** A constant other than a version, and a nested struct whose only field is replaced, need `--allow-state-change`. A migration that removes
a nested field adds an import and an export, and one that converts values adds them for each such field.

**Corrections.** A model's independent test of this fix, with SDK guests on a cluster, found two false pauses and two losses:

| Symptom | Cause | Fix |
|---|---|---|
| A tie that selects a key of a nested map paused 7 of 100 workloads | The key counted as a struct's field, and had to vary itself | An object in which two values other than floats vary is excused as a whole |
| `false` to `"Active"` paused every workload with that default | A lenient import restores its default from `null` | A change from default to default is not probed, nor a zero in an entry |
| An allow list dropped entries without a pause | It drops the unknown name, as a struct does | A second probe gives that name `null`, which a struct ignores and a typed map refuses |
| `/format/decimals` changed without a pause | Any segment of the path could name a version | Only the last one does, apart from an index, `major`, `minor` and `patch` |

**What remains.**

| Case | Why no probe shows it |
|---|---|
| The new module does not parse a nested map that both compute again, filters one whose values can be `null`, or refuses the unknown name, as for keys of an enum | The map then answers every probe as a struct with `deny_unknown_fields` or a cached struct does, whose removed field is permitted |
| The old module parses a value's new type, and then computes it again | It refuses `null` as a module does that converts the value back |
| A zero in an entry becomes a wrong value of another type | No initial state shows the new default of an entry |
| The state itself is an enum, or a map that does not start empty | Not probed: nearly every outermost object is a struct, and each removed field would cost an import |
| A varying answer hides an omitted float, a plain entry, a value of the same name, or one beside two varying values | A rare result of a sum or a tie has the same samples |

**Tests.** `a_change_from_one_default_to_another_is_a_loss_unless_it_is_a_version`, `a_version_that_only_the_import_sets_is_no_loss`,
`another_variant_of_an_enum_is_a_loss`, `a_dropped_entry_of_any_map_that_the_target_imports_is_a_loss`,
`another_value_of_another_type_is_a_loss_unless_the_source_reads_it`, `a_tie_behind_a_sorted_export_is_no_loss`,
`a_default_of_another_type_is_no_loss`, `an_entry_that_an_allow_list_drops_is_a_loss`, `a_setting_below_the_name_of_a_version_is_no_version`.

**Two corrections**, after a model's independent test. Passing every change from one default to another of another type lost a limit of 500 that
became "100.00", so a default with a digit other than 0 is probed again; a lenient import of 500 as "500.00" therefore pauses. And a version
at `/version/number` or `/schema/revision` paused. Accepting `number` below any such name then lost a setting at `/format/number`. The tests are `another_default_amount_of_another_type_is_a_loss` and
`a_setting_below_the_name_of_a_version_is_no_version`.

**Three more**, after the next such test. All conversions in a map's entries shared one probe, so a real conversion hid another field's lost
default. Each name in an entry now has its own probe, up to 16, because the names can be the keys of a nested map; later ones still share
one. `/schema/number` and a version that changes its type paused, as regressions of the two corrections. The tests are
`a_conversion_in_an_entry_hides_no_loss_of_another_field` and `a_version_of_another_type_is_no_loss`.

That fix is incomplete, as a further test showed: the fields of an optional struct, `spent.amount` and `limit.amount`, and names after the
sixteenth still share a probe. JSON does not tell a map's key from a field's name, and a probe for each key would pause every entry that holds
its default, at one import each. The expected failure is `a_conversion_in_an_optional_struct_hides_no_loss_of_another_field`.

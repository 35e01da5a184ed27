# `deploy` removed calls from a stripped guest

## Found by

A model's independent test of replay and guests.

## Symptom

A C guest whose exports were `begin_call(); handler(...); flush_outputs();` emitted nothing if it was linked with
`--strip-all`.

## Cause

That is also the form of the wrappers that wasm-ld generates for a module with constructors. Without a name section,
`find_wrappers` assumed wrappers, so the first call moved to the start function and the last was deleted.

## Fix

The module must show who wrote its exports. A compiler pads each call's index to five bytes for its relocation, and the
linker writes its own calls unpadded.

| The exports have that form, and | Result |
|---|---|
| One has a padded call | They are the guest's code, and run as written |
| The first function has a name | They are wrappers if it is `__wasm_call_ctors` |
| Another function has a padded call | No tool has encoded the module again, so the linker wrote them |
| None of these | The module is refused, and the error names `--export=__wasm_call_ctors` |

Refusing every stripped module of that form would be simpler, but it would refuse guests that have constructors and
work. Stored modules are already instrumented, so their histories replay unchanged, and an affected guest must be
deployed again.

## Tests

`keeps_every_call_of_a_stripped_guest_without_constructors` and
`refuses_a_module_that_does_not_show_whether_it_has_command_wrappers` in `crates/runtime/tests/sandbox/constructors.rs`.
`counts_from_the_value_that_a_constructor_set` shows that a stripped guest's constructor still runs once.

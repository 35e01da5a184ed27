# An export that ends at a time omits a timer that was due by then

**Found by** a model's independent test of the audit commands, as a lead.

**Symptom.** `state --time T` included a timer that was due by T. `export --to T` did not, because the input that fired it is stamped later.

**Finding.** This is the specified result, and the code is unchanged. `--to` ends "with the last input at or before this time",
docs/internals/timers.md says that the end of a period precedes the timers before the next input, and an export is compared with
`state --offset N`, which it equals. The timer is in the next period's export, so consecutive exports omit nothing. Including it would
end the file inside an input, at a state that no offset names.

**Change.** docs/audit.md, which did not have the rule, now states it beside the command.

# One application's token saw and stopped another's consumer

**Found by** a model's independent test of the Kafka connector.

**Symptom.** A token limited to `shop` listed a group of `payroll` that had no committed offsets, read its members, and fenced one by
joining with its instance id.

**Cause.** A token had to cover every application with offsets in the group, which is true of none.

**Fix.** It must also cover the members' applications: that of a member's token, or the subscribed ones if the token has none. A scoped
member's subscription is not used, because one unreadable topic would lock it out of its own group. The coordinator checks this in any
format version. From version 4 the generation stores the names, for `ListGroups` and for the next coordinator.

**Test.** `a_group_without_offsets_is_closed_to_the_tokens_of_other_applications`.

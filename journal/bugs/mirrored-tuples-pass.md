# The migration check passed swapped fields of tuples that mirror each other

**Found by** a model's independent test of releases.

**Symptom.** A list held a payment and its refund, `[[1,2,100],[2,1,100]]`. The new module swapped payer and payee, and `deploy` succeeded.

**Cause.** The result is also the reversed list. The check paired the elements crosswise, so no tuple was reordered, and it ignored the order within
elements when it judged the list, so the list was not reordered either.

**Fix.** Such an array is ambiguous: either it or its elements are reordered. That is a loss if neither is a set, which the existing probes decide.
Either reading alone would refuse a set of tuples or a list of sets.

**Cost.** A few imports, only for a state with such an array. Several arrays share each probe, and are bisected only if both levels have a list.

**Test.** `swapped_fields_of_mirrored_tuples_are_a_loss`.

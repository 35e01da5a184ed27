# An output stays readable just past the horizon

**Found by** a model's comparison of the documents' promises.

**Symptom.** A read or a cursor is refused up to 1/512 of the horizon late, which is 19 hours at 400 days.

**Cause.** Outputs expire at the marks of `OutputTimes`, which are thinned.

**Why expiry cannot be exact.** A Kafka consumer asks for the earliest offset, and fetches it one round trip later. A reader that
follows `first_offset` does the same. If a shard committed outputs more often than that, an exact horizon has passed the offset by
then, and the shard has four choices.

| Choice | Result |
|---|---|
| Refuse the fetch | The consumer resets and is refused again, for as long as those outputs expire |
| Continue at the next unexpired output | It skips outputs without an error |
| Name a later offset as the earliest | It omits outputs inside the horizon |
| Serve the output | It is readable past the horizon |

Only the last one loses nothing, so some delay is necessary. Its length is not. Outputs of format version 3 have their commit time,
from which a shorter one could be built, at the cost of a read, usually from the archive, for each request of the earliest offset.
That was not built.

Keeping every mark was tried. The test passes, since its outputs are a second apart, and `expires_no_output_early_and_none_much_late` fails on its bound.
A busy shard would hold 346 million marks at 400 days, or 5.5 GB in memory, and every checkpoint would encode them. It would also have the first row's effect.

**Test.** `expires_each_output_at_the_horizon`, which is expected to fail.

**Later.** [Another attempt](../ambiguous-requests.md) has the current state of the remainder.

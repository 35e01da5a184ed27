# A Kafka seek failed while outputs expired

**Found by** a model's independent test of the Kafka connector.

**Symptom.** With a horizon of 10 s under load, 68 of 450 seeks to a time before it got `NOT_LEADER_OR_FOLLOWER`, which librdkafka's
`offsets_for_times` does not retry.

**Cause.** The bisection ends at the oldest output. If that expired meanwhile, its read failed the search.

**Fix.** A read of the search continues at the first retained output.

**Test.** `a_seek_to_a_time_before_the_horizon_succeeds_while_outputs_expire`.

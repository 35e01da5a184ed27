# A revoked token was valid again after an override

**Found by** a model's reading of the journal, and shown by another model's test of overrides.

**How it showed.** The survivor lacked a revocation, and the gateway was frozen during the override. When it resumed, it
dropped its newer map for the recovered one, and accepted the token.

**Cause.** The metadata leader collects maps for 3 s, and its recovery supersedes every later offer.

**Fix.** The recovered map names the version and the tokens from which it continued. A gateway whose previous map was
later than that version revokes those of the tokens that its map lacked.

**What remains.** A token returns if no running gateway, and no log node that runs during the recovery, received its
revocation. If no copy of the revocation remains, no fix is possible: the survivors are in the same state as if the token
had never been revoked, and must accept it in that history. Revoking every token would lock the operator out. A log node
that starts only after the recovery does have a copy, which is not used. Expected failure:
`a_revocation_outlives_every_node_that_received_it`.

**Cost.** Each gateway has one more connection to each log node.

**Test.** `a_gateway_that_missed_the_recovery_revokes_a_token_again` in `crates/cli/tests/cluster/interface/rewinds/lost_majorities.rs`.

# A revoked token was valid again after an override

**Found by** a model's reading of the journal, and shown by another model's test of overrides.

**How it showed.** The survivor lacked a revocation, and the gateway was frozen during the override. When it resumed, it
dropped its newer map for the recovered one, and accepted the token.

**Cause.** The metadata leader collects maps for 3 s, and its recovery supersedes every later offer.

**Fix.** The recovered map names the version and the tokens from which it continued. A gateway whose previous map was
later than that version revokes those of the tokens that its map lacked.

A log node does the same with its stored map when it starts after the recovery, and with any earlier map that it is offered. It
names those tokens to the metadata group once a second, until its map lacks them. It uses only a replicated group's map from
before the latest override, because any other can lack a token that it never had.

**What remains.** A token returns if every log node that stored its revocation is emptied or stays down, and no gateway that
received it still runs. No fix is possible: the survivors are in the same state as if the token had never been revoked, and must
accept it in that history. Revoking every token would lock the operator out. A node's copy is also unused before format version 4,
after a second override, and if the node restarts between storing the recovered map and the repeated revocation. Expected failure:
`a_revocation_outlives_every_node_that_received_it`.

**Cost.** Each gateway has one more connection to each log node.

**Tests.** `a_gateway_that_missed_the_recovery_revokes_a_token_again` and its log node form, in `crates/cli/tests/cluster/interface/rewinds/lost_majorities.rs`.

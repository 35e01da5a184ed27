# During an upgrade, a healthy agent of an earlier release is reported as degraded

**Found by** the rolling upgrade test, which timed out in about 1 run of 40: with new log nodes, `status` kept
reporting that an agent of 0.2 "is degraded: its answers take 250 ms". Both failures that were examined had this symptom.

**Cause.** A leader and an agent count the feed's bytes in their wire version. A batch that is sent during the handshake
is counted in the oldest version, and the difference is subtracted from the agent's acknowledgements. Release 0.3 did
that for every batch and every agent, so an older agent's acknowledgements fell one byte further behind with each of its
steps. Later batches hid the deficit under load. An agent on probation receives only a probe in each tick, so each answer
appeared to take a tick, and the probation never ended. The deficit also reduced the agent's window.

**Fix.** The leader records the difference only during the handshake, for each version, and subtracts that of the
negotiated one.

With log nodes of 0.4 and agents of 0.2, three short loads had 28 false "inputs are unanswered" before, and none after.

**Wrong guesses.** The first failure was on a saturated machine, and looked like real slowness. The test printed no
`status` problem at its timeout; it now does.

**Test:** `an_agent_of_each_live_version_acknowledges_exactly_what_was_sent`.

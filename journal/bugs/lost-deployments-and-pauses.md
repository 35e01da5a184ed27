# Shards disagreed on a deployment or a pause after an override

**Found by** a model's independent test of the operator's tools, on release 0.3.0.

**How it showed.** An override rewound the metadata group and half of the shards. A deployment directly afterward reused
the id of a lost one, so 17 of 32 workloads ran another module than the rest. After a lost `pause`, `status` said that
the application was paused while 14 of 32 calls had outputs.

**Cause.** The metadata group accepted releases before the shards had returned its lost deployments, and nothing
returned lost directives.

**Fix.** From format version 4, a recovery lists every shard in the map's `unreported_shards`. A shard's leader commits one
command, which shows that it is current, returns its deployments, and then reports for each application its last
directive and whether it is paused. If that directive is the latest and the state differs, the metadata group issues a
pause or a resumption under the lost id, and asks every shard again. Until the list is empty, the metadata leader refuses
releases and directives for one key as unavailable. It accepts a directive for a whole application, which gives every
shard the same state.

**Rejected.** The adopted map's `latest_deployment` as a floor: no map may have survived, and ids must stay dense. Pausing
whenever shards disagree: a lost `resume` would stop an application. A new id for the restored directive: a resumption
would end later pauses of single keys in the intact shards.

**Cost.** After a recovery of the metadata group, releases wait until every shard has a leader.

**Before format version 4**, the list cannot be stored. A client whose release finds a recovery in the map therefore asks every shard itself, and waits until
none has a deployment that the map lacks. The request names that recovery, and the leader refuses it after a later one, because a client retries a request
across a recovery. Until version 4 is active, each release costs one more read of the map, and the first one of each
application after a recovery needs every shard. At first every later one did too: a model's independent test found that one unavailable shard blocked
`rollback` long after an override. The client now skips the check if the latest deployment followed the recovery, which it can read with the right to audit.
Version 3 cannot store that a check has passed in any other way. The refusal speaks only of its own attempt, because an earlier one can have succeeded.

**What remains.** No complete fix exists before version 4: version 3 stays active only while a node runs release 0.3. As a gateway it makes no check, as
the metadata leader it ignores the named recovery, and as a shard's leader it reports no pause. The check also omits an application that the map has lost whole.
Expected failure: `a_lost_pause_reaches_the_rewound_shards_before_version_4`.

**Tests.** `crates/cli/tests/cluster/interface/lost_changes.rs`.

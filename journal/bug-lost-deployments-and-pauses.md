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

**What remains.** Before format version 4 is active, the list cannot be stored. No complete fix exists there: version 3
stays active only while a node runs release 0.3, which can lead the metadata group and accepts the release, or lead a shard and sends no
report. A leader of this release could ask each shard before every release, which would protect some mixed clusters. That was not built. Expected failure:
`a_release_reuses_no_lost_id_before_version_4`.

**Tests.** `crates/cli/tests/cluster/interface/lost_changes.rs`.

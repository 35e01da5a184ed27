# Old disks of an earlier membership: the two cases that stay open

**Found by** models' independent tests of the fix for [old sole voters](old-sole-voter.md).

## An isolated old image serves a fork

A cluster grows from A to A, B and C. A then starts from an image that precedes the growth, and only a client with the map
of that time reaches it. It acknowledges inputs at offsets that B and C have used.

**No fix is possible.** In a second history, the cluster never grew, and A lost power at the time of the image. A has the
same disk in both, no mark, and receives the same messages from the same client. It must serve in the second history,
since it is the whole cluster, so it serves in the first. The same holds for any number of old disks that are all the voters
of an earlier membership.

Every other case has evidence and uses it: a log node, gateway or client with a later map. One gap among those was
[the image of an override's survivor](survivor-image-leads-alone.md). Expected failure:
`tests/known-issues/loss-isolated-old-image-forks-history.py`.

## Disks that are put back on purpose wait

The operator puts back A's image deliberately, and a gateway keeps its later map. The cluster waited without naming a
cause, and the overrides timed out, because the command line refused every earlier map.

**It cannot resume by itself.** In a second history, A's image came back by accident while B and C are briefly cut off. A
and the gateway are in the same state in both, and serving in the second loses acknowledged inputs. Only the operator
knows which one it is.

**Fix of the rest.** A client's timeout says that the log nodes have an earlier map than its own. The override commands
work without a received map, and a sole voter accepts `force-sole-voter` from a client that it refuses for its later map.
The recovered map outranks every stored one, so no file must be put back.

**Tests.** `a_first_disk_that_is_put_back_names_the_later_map_and_resumes_by_an_override` in
`crates/cli/tests/cluster/startup.rs`. Expected failure of the wait: `tests/known-issues/stall-restored-disk-waits-for-later-map.py`.

"""Each synchronous write of the three log nodes takes 1.2 s, at which calls still finish in
about 5 s. The leader crashes. The two others elect a leader, and output resumes within 15 s.
With --one-disk, only one follower is slow, by 2.2 s, and the limit is 30 s. Control: the same
disks, and a follower crashes. Requires root and clang."""

import sys
import time

from support.faults import NodeCluster, enter_private_namespaces, run_shell
from support.harness import SUPPORT_DIRECTORY, Result, require, run_check

TIMEOUT_S = 17


def check_slow_election(is_control: bool) -> Result:
    cluster, has_one_slow_disk = (
        NodeCluster(options="--shards 1 --lanes 1"),
        "--one-disk" in sys.argv,
    )
    library_path = cluster.directory / "slow_disk.so"
    run_shell(f"clang -O2 -shared -fPIC -o {library_path} {SUPPORT_DIRECTORY / 'slow_disk.c'}")
    for node_id in cluster.log_ids:
        cluster.environments[node_id] = {
            "LD_PRELOAD": str(library_path),
            "WRITE_DELAY_PATH": f"{cluster.directory}/delay-{node_id}",
        }
    with cluster:
        require(cluster.measure_call("merchant", 20) < 20, "no output before the fault")
        time.sleep(3)
        leader_id = cluster.get_status()["shards"][0]["leader"]
        follower_ids = [node_id for node_id in cluster.log_ids if node_id != leader_id]
        for node_id in follower_ids[:1] if has_one_slow_disk else cluster.log_ids:
            (cluster.directory / f"delay-{node_id}").write_text(
                "2200" if has_one_slow_disk else "1200"
            )
        latency_s = max(cluster.measure_call("merchant", 20) for _ in range(2))
        cluster.kill_nodes(follower_ids[1] if is_control else leader_id)
        stall_s = cluster.measure_call("merchant", TIMEOUT_S)
        return stall_s <= (30 if has_one_slow_disk else 15), (
            f"stall_s={stall_s:.1f} (timeout {TIMEOUT_S}); latency_before_crash_s={latency_s:.1f}"
        )


enter_private_namespaces()
run_check(check_slow_election, attempt_count=3)

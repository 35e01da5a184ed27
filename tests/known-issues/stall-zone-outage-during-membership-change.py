"""A shard with replicas in three zones continues without one zone. Six log nodes are in three
zones. The operator raises the replica count to 5 (--drain: drains one node), and one zone is cut
off when the leader logs a fourth voter. Before and after the change, the other two zones hold a
majority. The control cuts the same zone off 5 s later."""

import re
import subprocess
import sys
import time

from support import faults
from support.faults import NodeCluster, enter_private_namespaces
from support.harness import BINARY, poll_until, require, run_check

enter_private_namespaces()
run_shell = faults.run_shell
faults.run_shell = lambda command: run_shell(
    re.sub(r"@z(\d)", lambda match: f"@z{int(match[1]) % 3}", command)
)


def find_four_voters(cluster):
    for node_id in cluster.log_ids:
        for voters in re.findall(
            r"changing the membership group=0 voters=\[(.*?)\]", cluster.read_node_log(node_id)
        ):
            if len(indexes := [int(index) for index in re.findall(r"log-(\d+)", voters)]) == 4:
                return indexes
    return None


def check_zone_outage(is_control):
    with NodeCluster(6, 2, 1, "--shards 1 --lanes 1 --replicas 3") as cluster:
        require(
            cluster.measure_call("m1", 20) < 20 and cluster.poll_health(20),
            "the cluster is not healthy",
        )
        arguments = ["drain", "log-2"] if "--drain" in sys.argv else ["set-replicas", "5"]
        command = subprocess.Popen(
            [BINARY, "node", *arguments, "--cluster", cluster.directory / "cluster"],
            stdout=subprocess.DEVNULL,
        )
        require(
            poll_until(lambda: find_four_voters(cluster), 30, 0.002),
            "the shard never had four voters",
        )
        zones = [index % 3 for index in find_four_voters(cluster)]
        zone = max(zones, key=zones.count)
        zone_ids = [f"log-{zone}", f"log-{zone + 3}"]
        time.sleep(5 if is_control else 0)
        cluster.drop_packets(
            cluster.list_links(
                zone_ids, [node_id for node_id in cluster.node_ids if node_id not in zone_ids]
            )
        )
        time.sleep(0.5)
        stall_s = cluster.measure_call("m1", 17)
        command.kill()
        print(cluster.run_command("status").stdout)
        return (
            stall_s < 15,
            f"stall_s={stall_s:.1f} voters={find_four_voters(cluster)} isolated={zone_ids}",
        )


run_check(check_zone_outage, attempt_count=8)

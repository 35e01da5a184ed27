"""A cluster grows from one log node to three. Every node stops, and log-0 starts from an image
that precedes the growth. The cluster resumes from it. Control: the gateway's cluster-map.json is
restored too."""

import shutil

from support.harness import Result, make_keys, poll_until, require, run_check
from support.installed import InstalledCluster

KEYS = make_keys(16)


def check_restored_disk(is_control: bool) -> Result:
    with InstalledCluster(1, options="--shards 1 --lanes 1") as cluster:
        data_directory = cluster.get_node_directory("log-0") / "data"
        map_path = cluster.get_node_directory("gateway-0") / "cluster-map.json"
        cluster.start_cluster()
        cluster.kill_nodes("log-0")
        shutil.copytree(data_directory, cluster.directory / "image")
        initial_map = map_path.read_bytes()
        cluster.start_nodes("log-0")
        cluster.wait_for_health()
        cluster.start_nodes(cluster.add_node("log"))
        require(
            poll_until(lambda: len(cluster.get_status()["shards"][0]["replicas"]) == 2, 60, 0.2),
            "the shard did not gain a second replica",
        )
        cluster.wait_for_health()
        cluster.start_nodes(cluster.add_node("log"))
        require(
            poll_until(lambda: "log-2" in map_path.read_text(), 60, 0.2),
            "the gateway did not save a map with log-2",
        )
        cluster.kill_nodes(*cluster.processes)
        shutil.rmtree(data_directory)
        shutil.copytree(cluster.directory / "image", data_directory)
        cluster.clear_boot_state("log-0")
        if is_control:
            map_path.write_bytes(initial_map)
        cluster.start_nodes("log-0", "gateway-0", "agent-0")
        acknowledged_count = len(cluster.append_inputs(KEYS, timeout_s=20))
        return acknowledged_count == len(KEYS), f"acknowledged_count={acknowledged_count} of 16"


run_check(check_restored_disk)

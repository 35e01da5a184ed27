"""A cluster grows from one log node to three. While the other nodes are down, log-0 starts from
an image that precedes the growth, and a client with the cluster map of that time appends. No
offset is acknowledged twice. Control: the image follows the growth. Requires root."""

import json
import shutil
import signal
import subprocess
import time

from support.faults import NodeCluster, enter_private_namespaces
from support.harness import BINARY, Result, require, run_check, wait_until


def save_image(cluster: NodeCluster) -> None:
    cluster.kill_nodes("log-0", signal_number=signal.SIGTERM)
    shutil.copytree(cluster.get_data_path("log-0"), cluster.directory / "image")
    shutil.copytree(cluster.directory / "cluster", cluster.directory / "old-cluster")
    cluster.start_nodes("log-0")


def check_old_image(is_control: bool) -> Result:
    with NodeCluster(log_count=1, options="--shards 1 --lanes 1") as cluster:
        require(cluster.append_record("merchant", b"\x01first"), "the first append failed")
        if not is_control:
            save_image(cluster)
        cluster.add_log_node()
        cluster.add_log_node()
        wait_until(
            lambda: len(cluster.get_status()["shards"][0]["replicas"]) == 3, 60, "three replicas"
        )
        time.sleep(6)
        require(cluster.poll_health(30), "the cluster is not healthy before the fault")
        if is_control:
            save_image(cluster)
        receipt = cluster.append_record("merchant", b"\x01second")
        require(receipt, "the second append failed")
        cluster.cut_power(*cluster.node_ids)
        shutil.rmtree(cluster.get_data_path("log-0"))
        shutil.copytree(cluster.directory / "image", cluster.get_data_path("log-0"))
        cluster.start_nodes("log-0")
        result = subprocess.run(
            [
                BINARY,
                "append",
                "probe",
                "merchant",
                "--data",
                "\x01third",
                "--json",
                "--timeout",
                "30s",
                "--cluster",
                cluster.directory / "old-cluster",
            ],
            capture_output=True,
            text=True,
        )
        if result.returncode != 0:
            return True, f"the third append failed: {result.stderr}"
        offset = json.loads(result.stdout)["offset"]
        return offset != receipt[
            "offset"
        ], f"second_offset={receipt['offset']} third_offset={offset}"


enter_private_namespaces()
run_check(check_old_image)

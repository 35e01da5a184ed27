"""`inspect --inputs` on a stopped log node prints every acknowledged input, also of a cluster whose
segments are archived. Control: no archive."""

import subprocess
import tempfile
import time

from support.harness import BINARY, Result, make_keys, run_check
from support.installed import InstalledCluster

TUNING = """[tuning.replication]
seal_interval = "1s"
[tuning.store]
seal_size_bytes = 8192
merge_fan_in = 2
final_segment_size_bytes = 4096
block_size_bytes = 512"""


def check_inspect(is_control: bool) -> Result:
    with tempfile.TemporaryDirectory() as archive:
        options = "" if is_control else f"--archive-url file://{archive} --archive-after 1s"
        with InstalledCluster(options=f"--shards 2 --lanes 1 {options}") as cluster:
            for node_id in cluster.list_nodes("log"):
                cluster.append_config(node_id, TUNING)
            cluster.start_cluster()
            data_directory = cluster.get_node_directory("log-0") / "data"
            command, input_count = [BINARY, "inspect", data_directory, "--inputs", "probe"], 0
            # Each round gives the node more segments, and time to archive them.
            for _ in range(1 if is_control else 10):
                input_count += sum(len(cluster.append_inputs(make_keys(40))) for _ in range(30))
                time.sleep(5)
                cluster.stop_nodes("log-0")
                result = subprocess.run(command, capture_output=True, text=True)
                if result.returncode != 0:
                    break
                cluster.start_nodes("log-0")
            line_count = len(result.stdout.splitlines())
            return (
                result.returncode == 0,
                f"line_count={line_count} of {input_count} {result.stderr}",
            )


run_check(check_inspect)

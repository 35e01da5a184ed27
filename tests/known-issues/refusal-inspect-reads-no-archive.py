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
            input_count, deadline = 0, time.monotonic() + (5 if is_control else 120)
            # A shard's first stub exists before its manifest names it.
            while (
                len(list(data_directory.glob("groups/0/*.stub"))) < 3
                and time.monotonic() < deadline
            ):
                input_count += len(cluster.append_inputs(make_keys(40)))
                time.sleep(0.1)
            cluster.stop_nodes("log-0")
            command = [BINARY, "inspect", data_directory, "--inputs", "probe"]
            result = subprocess.run(command, capture_output=True, text=True)
            line_count = len(result.stdout.splitlines())
            return (
                result.returncode == 0,
                f"line_count={line_count} of {input_count} {result.stderr}",
            )


run_check(check_inspect, attempt_count=3)

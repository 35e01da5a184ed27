"""A log node cannot write its cluster map while its WAL works, as after a failure of the data disk
beside `wal_dir`. `status` reports that within 15 s of a change of the map. Control: the write
succeeds, and `status` reports no failed disk."""

import re
import time

from support.harness import Result, poll_until, run_check
from support.installed import InstalledCluster


def check_failed_disk_report(is_control: bool) -> Result:
    with InstalledCluster(options="--shards 1 --lanes 1") as cluster:

        def has_report() -> bool:
            pattern = r"log-2.*(cluster.map|data disk|data directory)"
            return any(re.search(pattern, cause) for cause in cluster.list_problems())

        def block_map_file() -> bool:
            """Return False while the node is writing the temporary file."""
            try:
                (cluster.get_node_directory("log-2") / "data/cluster-map.tmp").mkdir()
            except FileExistsError:
                return False
            return True

        cluster.start_cluster()
        while not (is_control or block_map_file()):
            time.sleep(0.1)
        cluster.read_command_output("node", "drain", "gateway-0")
        is_reported = poll_until(has_report, 15, 0.5)
        return is_reported != is_control, f"is_reported={is_reported}"


run_check(check_failed_disk_report)

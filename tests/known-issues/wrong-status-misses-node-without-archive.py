"""An archive is added to a running cluster as docs/backup.md says, but log-2 is omitted. After
30 s, a backup exists or `status --check` fails. Control: all three nodes get the table."""

import time

from support.harness import Result, make_keys, run_check
from support.installed import InstalledCluster


def check_partial_archive(is_control: bool) -> Result:
    with InstalledCluster(options="--shards 6 --lanes 1") as cluster:
        cluster.start_cluster()
        cluster.append_inputs(make_keys(24))
        archive = cluster.directory / "archive"
        archive.mkdir()
        for node_id in cluster.list_nodes("log")[: 3 if is_control else 2]:
            cluster.stop_nodes(node_id)
            cluster.append_config(node_id, f'[archive]\nurl = "file://{archive}"')
            cluster.start_nodes(node_id)
            cluster.wait_for_health()
        time.sleep(30)
        status = cluster.run_command("status", "--check")
        print(status.stdout)
        has_backup = cluster.run_command("backup", "wait", timeout_s=5).returncode == 0
        object_count = sum(path.is_file() for path in archive.rglob("*"))
        return has_backup or status.returncode != 0, (
            f"{has_backup=}; status_check_exit_code={status.returncode}; {object_count=}"
        )


run_check(check_partial_archive)

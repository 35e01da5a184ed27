"""The operator raises restore_window_seconds in each log node's node.toml, and later runs `node
add log`. The new node has the cluster's window. Control: the copies in the cluster directory are
edited too."""

import tempfile
import tomllib

from support.harness import Result, run_check
from support.installed import InstalledCluster


def check_added_node(is_control: bool) -> Result:
    with (
        tempfile.TemporaryDirectory() as archive,
        InstalledCluster(
            options=f"--shards 1 --lanes 1 --archive-url file://{archive} --restore-window 60s"
        ) as cluster,
    ):
        for directory in ["hosts", "prod/nodes"] if is_control else ["hosts"]:
            for path in (cluster.directory / directory).glob("log-*/node.toml"):
                path.write_text(
                    path.read_text().replace(
                        "restore_window_seconds = 60", "restore_window_seconds = 180"
                    )
                )
        cluster.start_cluster()
        configs = [
            tomllib.loads((cluster.get_node_directory(node_id) / "node.toml").read_text())
            for node_id in ("log-0", cluster.add_node("log"))
        ]
        existing_window_s, added_window_s = (
            config["archive"]["restore_window_seconds"] for config in configs
        )
        return (
            added_window_s == existing_window_s,
            f"added_window_s={added_window_s}, expected {existing_window_s}",
        )


run_check(check_added_node)

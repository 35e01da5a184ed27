"""A log node with another copy at its URL hands over. log-2 has an outdated URL, and the real
archive is unmounted for 20 s. Afterward, a restore from the real archive must have what `backup
wait` confirms. --control unmounts nothing."""

import subprocess
import tempfile
import time
from pathlib import Path

from support.backup import NodeCluster
from support.harness import make_keys, run_check
from support.installed import InstalledCluster

KEYS = make_keys(16)


def check_outage(is_control):
    with tempfile.TemporaryDirectory() as root:
        real_path, copy_path = Path(root) / "real", Path(root) / "copy"
        real_path.mkdir()
        with InstalledCluster(
            options=f"--shards 4 --lanes 1 --archive-url file://{real_path}"
        ) as cluster:
            cluster.start_cluster()
            receipts = cluster.append_inputs(KEYS)
            cluster.read_command_output("backup", "wait")
            cluster.stop_nodes("log-2")
            subprocess.run(["cp", "-a", real_path, copy_path])
            config_path = cluster.get_node_directory("log-2") / "node.toml"
            config_path.write_text(config_path.read_text().replace(str(real_path), str(copy_path)))
            time.sleep(6)
            cluster.start_nodes("log-2")
            time.sleep(14)
            print("before:", cluster.list_problems())
            if not is_control:
                real_path.rename(Path(root) / "unmounted")
                time.sleep(20)
                (Path(root) / "unmounted").rename(real_path)
            time.sleep(15)
            receipts += cluster.append_inputs(KEYS)
            exit_codes = [
                cluster.run_command("backup", name).returncode for name in ("wait", "verify")
            ]
            print("after:", cluster.list_problems())
        with NodeCluster(f"--lanes 1 --restore-from file://{real_path}", 10) as restored:
            restored.run_init()
            restored.start_nodes()
            restored_count = restored.count_inputs(KEYS)
        return (
            restored_count == len(receipts),
            f"restored_count={restored_count} of {len(receipts)}; wait and verify exited with {exit_codes}",
        )


run_check(check_outage, attempt_count=3)

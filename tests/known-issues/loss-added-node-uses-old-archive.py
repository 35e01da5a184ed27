"""The operator changes `[archive]` in each log node's node.toml as documented, and later runs
`node add log`. Default: the archive was moved while all nodes were stopped. If `backup wait`,
`backup verify` and `status --check` succeed, a restore from the new URL has every acknowledged
input. --window: restore_window_seconds was raised from 8 to 180. A time that is 80 s old stays
restorable. --absent: the archive was turned on in the running cluster. `backup wait` succeeds,
and every archived input stays readable. Control: the added node's table is edited too."""

import json
import shutil
import sys
import tempfile
import time
from pathlib import Path

from support.backup import NodeCluster
from support.harness import Result, make_keys, run_check, wait_until
from support.installed import InstalledCluster

KEYS = make_keys(40)
VARIANT = next((name for name in ("window", "absent") if f"--{name}" in sys.argv), "moved")


def check_added_node(is_control: bool) -> Result:
    with tempfile.TemporaryDirectory() as root:
        old_path, new_path = Path(root) / "old", Path(root) / "new"
        old_path.mkdir()
        options = {
            "moved": f"--archive-url file://{old_path}",
            "window": f"--archive-url file://{old_path} --restore-window 8s",
            "absent": "",
        }[VARIANT]
        with InstalledCluster(options=f"--shards 8 --lanes 1 {options}") as cluster:

            def edit_archive_table(node_id: str) -> None:
                path = cluster.get_node_directory(node_id) / "node.toml"
                text = path.read_text()
                path.write_text(
                    {
                        "moved": text.replace(str(old_path), str(new_path)),
                        "window": text.replace(
                            "restore_window_seconds = 8", "restore_window_seconds = 180"
                        ),
                        "absent": f'{text}\n[archive]\nurl = "file://{old_path}"\nafter_seconds = 1\n',
                    }[VARIANT]
                )

            def tune_node(node_id: str) -> None:
                if VARIANT == "absent":
                    cluster.append_config(
                        node_id,
                        "[tuning.store]\nseal_size_bytes = 8192\nmerge_fan_in = 2\nfinal_segment_size_bytes = 4096\nblock_size_bytes = 512",
                    )

            for node_id in cluster.list_nodes("log"):
                tune_node(node_id)
            cluster.start_cluster()
            receipts = cluster.append_inputs(KEYS)
            cluster.stop_nodes(*cluster.list_nodes("log"))
            if VARIANT == "moved":
                shutil.copytree(old_path, new_path)
            for node_id in cluster.list_nodes("log"):
                edit_archive_table(node_id)
            cluster.start_nodes(*cluster.list_nodes("log"))
            cluster.wait_for_health()
            for _ in range(40 if VARIANT == "absent" else 0):
                receipts += cluster.append_inputs(KEYS)
            early_time = json.loads(cluster.read_command_output("backup", "wait", "--json"))[
                "latest_time"
            ]
            time.sleep(8 if VARIANT == "absent" else 0)

            added_id = cluster.add_node("log")
            tune_node(added_id)
            if is_control:
                edit_archive_table(added_id)
            cluster.start_nodes(added_id)
            wait_until(
                lambda: (
                    time.sleep(0.5)
                    or any(shard["leader"] == added_id for shard in cluster.get_status()["shards"])
                ),
                90,
                f"{added_id} to lead a shard",
            )
            for _ in range(20):
                receipts += cluster.append_inputs(KEYS)
                time.sleep(3.5 if VARIANT == "window" else 0.5)
            cluster.wait_for_health()
            exit_codes = {
                " ".join(command): cluster.run_command(*command).returncode
                for command in (("backup", "wait"), ("backup", "verify"), ("status", "--check"))
            }
            if VARIANT == "absent":
                print(cluster.run_command("status").stdout, file=sys.stderr)
                unreadable_count = sum(
                    cluster.request(
                        "GET", f"/v1/apps/probe/workloads/{key}/inputs?from=0", timeout_s=1
                    )[0]
                    != 200
                    for key in KEYS
                )
                return (
                    not any(exit_codes.values()) and unreadable_count == 0,
                    f"exit_codes={exit_codes} unreadable_count={unreadable_count} of {len(KEYS)} workloads",
                )
            cluster.kill_nodes(*cluster.processes)
        source = (
            f"file://{new_path}"
            if VARIANT == "moved"
            else f"file://{old_path} --restore-time {early_time}"
        )
        with NodeCluster(f"--lanes 1 --restore-from {source}", 20) as restored:
            if error := restored.try_init():
                return False, f"exit_codes={exit_codes}; {error}"
            restored.start_nodes()
            expected_count, restored_count = (
                len(receipts) if VARIANT == "moved" else len(KEYS),
                restored.count_inputs(KEYS),
            )
        return (
            restored_count == expected_count,
            f"restored_count={restored_count} of {expected_count} acknowledged inputs; exit_codes={exit_codes}",
        )


run_check(check_added_node)

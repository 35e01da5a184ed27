"""A log node of a restored cluster that starts from the directory of `init` joins its healthy
peers, also if the source is deleted and the archive is down. Control: the archive is available."""

import shutil
import tempfile
from pathlib import Path

from support.backup import NodeCluster
from support.harness import Result, make_keys, poll_until, run_check, wait_until

MAX_START_COUNT = 3


def check_node_start(is_control: bool) -> Result:
    with tempfile.TemporaryDirectory() as root:
        archive = Path(root) / "archive"
        archive.mkdir()
        with NodeCluster(f"--archive-url file://{archive} --shards 3") as source:
            source.create_with_probe()
            source.append_records("probe", [(key, b"\x01payment") for key in make_keys(30)])
            source.read_command_output("backup", "wait")
        with NodeCluster(
            f"--archive-url file://{archive} --restore-from file://{archive} --resume"
        ) as restored:
            restored.run_init()
            data_directory = restored.get_node_directory("log-2") / "data"
            shutil.copytree(data_directory, Path(root) / "initial-data")
            restored.start_nodes()
            wait_until(
                lambda: restored.get_status()["remote_file_count"] == 0,
                30,
                "the files to be copied",
            )
            restored.read_command_output("backup", "verify")
            shutil.rmtree(archive / source.cluster_id)
            restored.kill_nodes("log-2")
            restored.clear_boot_state("log-2", must_exist=False)
            shutil.rmtree(data_directory)
            shutil.copytree(Path(root) / "initial-data", data_directory)
            if not is_control:
                archive.rename(Path(root) / "unmounted")
            for start_count in range(MAX_START_COUNT):
                restored.start_node("log-2")
                if not poll_until(lambda: restored.processes["log-2"].poll() is not None, 10, 0.1):
                    return True, f"log-2 runs after {start_count} exits"
            return (
                False,
                f"log-2 exited at each of {MAX_START_COUNT} starts: {restored.read_node_log('log-2').splitlines()[-1]}",
            )


run_check(check_node_start)

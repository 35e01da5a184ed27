"""A segment of which one replica still has an intact copy survives damage to its object. One log
node is down while its peers archive the segment. The object is then damaged at rest, with an
unchanged entity tag, and the node returns. `tailfold verify` must then pass, or the node must
keep its copy. Control: no damage."""

import os
import tempfile
import time
from pathlib import Path

from support.backup import NodeCluster
from support.harness import Result, poll_until, run_check, wait_until


def check_surviving_copy(is_control: bool) -> Result:
    options = "--shards 1 --archive-after 20s --restore-window 8s --audit-horizon 100s"
    with (
        tempfile.TemporaryDirectory() as archive,
        NodeCluster(f"--archive-url file://{archive} {options}") as cluster,
    ):

        def list_files(node_id: str, extension: str) -> list[Path]:
            return list(cluster.get_node_directory(node_id).glob(f"data/groups/0/*.{extension}"))

        def has_copy(node_id: str) -> bool:
            return any(path.read_bytes() == content for path in list_files(node_id, "segment"))

        cluster.create_with_probe()
        time.sleep(3)
        cluster.append_records(
            "probe", [("merchant", b"\x03" + os.urandom(20)) for _ in range(500)]
        )
        wait_until(
            lambda: list(Path(archive).glob("*/shard-0/*.segment")),
            40,
            "the upload of a final segment",
        )
        object_path = min(Path(archive).glob("*/shard-0/*.segment"))
        content = object_path.read_bytes()
        cluster.read_command_output("retention", "--audit-horizon", "1h")
        wait_until(lambda: has_copy("log-2"), 20, "log-2 to write the final segment")
        cluster.kill_nodes("log-2")
        wait_until(
            lambda: list_files("log-0", "stub") and list_files("log-1", "stub"),
            40,
            "the archival of the segment",
        )
        if not is_control:
            metadata = object_path.stat()
            object_path.write_bytes(bytes(byte ^ 1 for byte in content))
            os.utime(object_path, ns=(metadata.st_atime_ns, metadata.st_mtime_ns))
        cluster.start_node("log-2")
        poll_until(lambda: list_files("log-2", "stub"), 40, 0.2)
        is_verified = poll_until(
            lambda: cluster.run_command("verify", "probe", "--timeout", "3s").returncode == 0, 10, 1
        )
        return is_verified or has_copy(
            "log-2"
        ), f"is_verified={is_verified}, log-2 has its copy: {has_copy('log-2')}"


run_check(check_surviving_copy)

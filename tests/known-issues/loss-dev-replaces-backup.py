"""`init` created a cluster for one machine, with loopback addresses, and its node directories
were installed elsewhere as in docs/deployment.md. While it is stopped, `tailfold dev` runs on
the administrator's directory, which is the default of both commands. Either `dev` refuses, or a
restore from the archive still has every acknowledged input. Control: `dev` does not run."""

import signal
import subprocess
import tempfile
import time

from support.backup import NodeCluster
from support.harness import BASE_PORT, BINARY, Result, make_keys, poll_until, run_check
from support.installed import InstalledCluster

KEYS = make_keys(40)


def check_dev(is_control: bool) -> Result:
    with tempfile.TemporaryDirectory() as archive:
        with InstalledCluster(
            options=f"--shards 2 --lanes 1 --archive-url file://{archive}"
        ) as cluster:
            cluster.start_cluster()
            receipts = cluster.append_inputs(KEYS)
            cluster.read_command_output("backup", "wait")
            cluster.stop_nodes(*cluster.ports)
            has_started = False
            if not is_control:
                launcher = subprocess.Popen(
                    [
                        BINARY,
                        "dev",
                        "--data-dir",
                        cluster.cluster_directory,
                        "--base-port",
                        str(BASE_PORT),
                    ],
                    stdout=subprocess.DEVNULL,
                )
                has_started = poll_until((cluster.cluster_directory / "cluster.json").exists, 60)
                time.sleep(8)
                launcher.send_signal(signal.SIGINT)
                launcher.wait(60)
        with NodeCluster(f"--lanes 1 --restore-from file://{archive}", 30) as restored:
            if error := restored.try_init():
                return False, f"has_started={has_started} {error}"
            restored.start_nodes()
            restored_count = restored.count_inputs(KEYS)
        return (
            restored_count == len(receipts),
            f"has_started={has_started} restored_count={restored_count} of {len(receipts)} acknowledged inputs",
        )


run_check(check_dev)

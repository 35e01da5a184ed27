"""An export of a workload's whole horizon is slower than one trim, because the command is
stopped with SIGSTOP. It completes, or fails with a horizon error. It never says that an intact
history does not match its replay. Control: the horizon is 1 h, so nothing is trimmed."""

import os
import signal
import subprocess
import sys
import time

from support.backup import NodeCluster
from support.harness import BINARY, PROBE, Result, poll_until, require, run_check


def check_export(is_control: bool) -> Result:
    with NodeCluster(
        f"--shards 1 --lanes 1 --audit-horizon {3600 if is_control else 40}s",
        log_config='[tuning.replication]\nseal_interval = "1s"',
    ) as cluster:
        cluster.create_with_probe()
        # A larger memory makes snapshots rare, so that a trim keeps many inputs without their outputs.
        cluster.deploy_module(
            "large",
            PROBE.replace(b'(memory (export "memory") 1)', b'(memory (export "memory") 256)'),
        )
        for _ in range(27):
            cluster.append_records("large", [("m1", b"\x01" + os.urandom(4)) for _ in range(1000)])
            time.sleep(0.02)
        cluster.read_command_output("state", "large", "m1")
        append_end, exports = time.monotonic(), []
        for from_offset in range(0, 4000, 250):
            directory = cluster.directory / f"export-{from_offset}"
            directory.mkdir()
            exports.append(
                subprocess.Popen(
                    [
                        BINARY,
                        "export",
                        "large",
                        "m1",
                        directory / "m1.tfx",
                        "--from",
                        str(from_offset),
                        "--timeout",
                        "5m",
                        "--cluster",
                        cluster.directory / "cluster",
                    ],
                    stderr=subprocess.PIPE,
                    stdout=subprocess.DEVNULL,
                    text=True,
                    start_new_session=True,
                )
            )
            poll_until(lambda: any(path.stat().st_size for path in directory.iterdir()), 20, 0.0005)  # noqa: B023
            exports[-1].send_signal(signal.SIGSTOP)
        for index, export in enumerate(exports):
            while time.monotonic() < append_end + 40 + index / 2:
                cluster.append_records("probe", [("m2", b"\x01")])
                time.sleep(0.25)
            export.send_signal(signal.SIGCONT)
        errors = [export.communicate(timeout=60)[1].strip() for export in exports]
        print(*errors, sep="\n", file=sys.stderr)
        verification = cluster.run_command("verify", "large")
        require(verification.returncode == 0, f"verify failed: {verification.stdout}")
        mismatches = [error for error in errors if error and "horizon" not in error]
        return (
            not mismatches,
            f"mismatch_count={len(mismatches)} of {len(exports)} exports; {mismatches[:1]}",
        )


run_check(check_export, attempt_count=3)

"""A timer becomes due after the old cluster has stopped. An input that cancels it is first sent
after that deadline, in the restore's pause and with an idempotency key. The
timer precedes that input, and the state at a time between the two includes the timer or reports
it as unfired. Control: the input is sent after `resume --all`."""

import json
import sys
import tempfile
import time
from datetime import UTC, datetime

from support.backup import NodeCluster
from support.harness import Result, require, run_check
from support.installed import InstalledCluster


def check_late_input(is_control: bool) -> Result:
    with tempfile.TemporaryDirectory() as archive:
        with NodeCluster(f"--shards 2 --lanes 1 --archive-url file://{archive}") as source:
            source.create_with_probe()
            source.deploy_module("events", InstalledCluster.build_events_guest(source))
            source.append_records("events", [(key, b"t 8 12000") for key in ("k0", "k1")])
            time.sleep(0.5)
            source.read_command_output("backup", "wait")
        time.sleep(13)
        audit_time = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        with NodeCluster(f"--lanes 1 --restore-from file://{archive}", 20) as cluster:

            def read_states(label: str) -> list[dict]:
                states = [
                    json.loads(
                        cluster.request(
                            "GET",
                            f"/v1/apps/events/workloads/{key}/state?time={audit_time}",
                            timeout_s=30,
                        )[1]
                    )
                    for key in ("k0", "k1")
                ]
                print(
                    label,
                    [
                        {
                            name: value
                            for name, value in state.items()
                            if name in ("state", "unfired_timer_count", "error")
                        }
                        for state in states
                    ],
                    file=sys.stderr,
                )
                return states

            cluster.run_init()
            cluster.start_nodes()
            read_states("paused")
            if is_control:
                cluster.read_command_output("resume", "--all")
            cluster.read_command_output(
                "append", "events", "k0", "--data", "c 8 0", "--idempotency-key", "late"
            )
            cluster.read_command_output("resume", "--all")
            require(
                cluster.measure_call("events", "k0", 40) < 40, "k0 has no output after the restore"
            )
            read_states("resumed")
            outputs = cluster.read_command_output("read", "events", "k0").splitlines()
            has_fired = any("f 8" in output for output in outputs)
            return has_fired, f"has_fired={has_fired} outputs={outputs}"


run_check(check_late_input)

"""log-0 and log-1 are cut off from every other machine, and still reach the archive. The
operator takes them for lost, runs `force-sole-voter log-2`, and replaces and removes them. If
`backup wait` then succeeds, a restore has every input that was acknowledged after the override.
Control: log-0 and log-1 are killed too. Needs root and nft."""

import os
import subprocess
import sys
import tempfile
import time

from support.backup import NodeCluster
from support.faults import enter_private_namespaces
from support.harness import PROBE, Result, make_keys, require, run_check
from support.installed import InstalledCluster

KEYS, LOST_IDS, LOST_GROUP_ID = make_keys(40), ["log-0", "log-1"], 61000
enter_private_namespaces()


def check_override(is_control: bool) -> Result:
    with tempfile.TemporaryDirectory() as archive:
        with InstalledCluster(
            options=f"--shards 2 --lanes 1 --archive-url file://{archive}"
        ) as cluster:
            ports = ",".join(str(cluster.ports[node_id]) for node_id in LOST_IDS)
            rules = f"add table inet faults; add chain inet faults output {{ type filter hook output priority 0; }}; add rule inet faults output ct direction original meta skgid {LOST_GROUP_ID} ct mark set 1"
            subprocess.run(["nft", rules], check=True)
            os.setegid(LOST_GROUP_ID)
            cluster.start_nodes(*LOST_IDS)
            os.setegid(0)
            cluster.start_nodes("log-2", "agent-0", "gateway-0")
            cluster.wait_for_health()
            cluster.deploy_module("probe", PROBE)
            receipts = cluster.append_inputs(KEYS)
            cluster.read_command_output("backup", "wait")
            subprocess.run(
                [
                    "nft",
                    f"add rule inet faults output ct mark 1 ct original proto-dst != {{ {ports} }} meta l4proto tcp drop".replace(
                        "ct mark 1", "meta l4proto tcp ct mark 1"
                    ),
                ],
                check=True,
            )
            subprocess.run(
                [
                    "nft",
                    f"add rule inet faults output meta l4proto tcp ct mark != 1 ct original proto-dst {{ {ports} }} drop",
                ],
                check=True,
            )
            if is_control:
                cluster.kill_nodes(*LOST_IDS)
            time.sleep(5)
            print(cluster.list_problems(), file=sys.stderr)
            cluster.read_command_output("node", "force-sole-voter", "log-2", "--accept-data-loss")
            cluster.start_nodes(cluster.add_node("log"), cluster.add_node("log"))
            for node_id in LOST_IDS:
                cluster.read_command_output("node", "drain", node_id)
                cluster.read_command_output("node", "remove", node_id)
            cluster.wait_for_health()
            for _ in range(10):
                receipts += cluster.append_inputs(KEYS)
                time.sleep(2)
            require(not cluster.list_lost_inputs(receipts), "the live cluster lacks inputs")
            results = {
                " ".join(command): cluster.run_command(*command, timeout_s=40)
                for command in (("backup", "verify"), ("status", "--check"), ("backup", "wait"))
            }
            print([result.stdout[:250] for result in results.values()], file=sys.stderr)
            exit_codes = {name: result.returncode for name, result in results.items()}
            cluster.kill_nodes(
                *(node_id for node_id in cluster.processes if node_id not in LOST_IDS)
            )
            time.sleep(6)  # The operator needs at least this long to start a restore.
        with NodeCluster(f"--lanes 1 --restore-from file://{archive}", 30) as restored:
            if error := restored.try_init():
                return False, f"exit_codes={exit_codes} {error}"
            restored.start_nodes()
            restored_count = restored.count_inputs(KEYS)
        return (
            restored_count == len(receipts),
            f"restored_count={restored_count} of {len(receipts)} acknowledged inputs; exit_codes={exit_codes}",
        )


run_check(check_override, attempt_count=3)

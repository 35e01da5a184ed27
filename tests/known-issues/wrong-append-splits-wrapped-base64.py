"""`base64 record.bin | tailfold append --format base64` saves one record, or is refused.
Control: `base64 -w0`."""

import subprocess

from support.clients import ECHO_MODULE, get_input_tail
from support.harness import BINARY, Cluster, Result, run_check


def check_wrapped_base64(is_control: bool) -> Result:
    with Cluster("--shards 1 --lanes 1 --agents 1") as cluster:
        cluster.deploy_module("echo", ECHO_MODULE)
        command = f"head -c 200 /dev/zero | base64 {'-w0' * is_control} | {BINARY} append echo m --format base64 --cluster {cluster.directory}/cluster"
        result = subprocess.run(command, shell=True, capture_output=True, text=True)
        return result.returncode != 0 or get_input_tail(
            cluster, "echo", "m"
        ) == 1, f"exit={result.returncode} {result.stdout}"


run_check(check_wrapped_base64)

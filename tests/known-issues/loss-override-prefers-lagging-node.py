"""Five log nodes of release 0.3.0, and the new command line. log-3 dies, and an input is saved.
log-0 to log-2 are destroyed, and log-4, which has the input, reboots. Both survivors are started.
The operator runs `force-sole-voter log-4` and, if it is refused, runs it on the node that the error
names. The input is not lost. Control: the command line of 0.3.0."""

import os
import re
import time
from pathlib import Path

from support.harness import BINARY, Result, make_keys, require, run_check
from support.installed import InstalledCluster

OLD_BINARY = Path(os.environ["TAILFOLD_PREVIOUS_BINARY"])


def check_override(is_control: bool) -> Result:
    with InstalledCluster(
        log_count=5, options="--shards 1 --lanes 1", binary=OLD_BINARY
    ) as cluster:
        cluster.start_cluster()
        keys = make_keys(1)
        cluster.append_inputs(keys)
        cluster.append_inputs(keys)
        time.sleep(1.5)
        cluster.kill_nodes("log-3")
        receipts = cluster.append_inputs(keys)
        require(len(receipts) == 1, "the append failed")
        time.sleep(0.05)
        cluster.kill_nodes("log-0", "log-1", "log-2", "log-4")
        cluster.clear_boot_state("log-4")
        cluster.start_nodes("log-3", "log-4")
        time.sleep(4)
        binary = OLD_BINARY if is_control else BINARY
        arguments = ["node", "force-sole-voter", "log-4", "--accept-data-loss"]
        result = cluster.run_command(*arguments, binary=binary)
        print("log-4:", result.returncode, result.stdout, result.stderr)
        if other := re.search(r"(log-\d) is running and has at least", result.stderr):
            arguments[2] = other[1]
            second = cluster.run_command(*arguments, binary=binary)
            print(other[1], second.returncode, second.stdout, second.stderr)
        time.sleep(2)
        lost_count = len(cluster.list_lost_inputs(receipts))
        return lost_count == 0, f"lost_count={lost_count} of 1; first_exit_code={result.returncode}"


run_check(check_override, attempt_count=8)

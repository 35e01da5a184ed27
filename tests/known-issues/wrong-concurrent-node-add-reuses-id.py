"""Three `node add log` commands run at once on one cluster directory, as a deployment tool runs
them for three hosts, in five rounds. Each command that succeeds prints its own node id, and the
cluster has its address. Control: they run one after another."""

import json
from concurrent.futures import ThreadPoolExecutor

from support.harness import BASE_PORT, Result, run_check
from support.installed import InstalledCluster


def check_additions(is_control: bool) -> Result:
    with InstalledCluster(options="--shards 2 --lanes 1") as cluster:
        cluster.start_cluster()
        with ThreadPoolExecutor(1 if is_control else 3) as pool:
            results = [
                result
                for start in range(0, 15, 3)
                for result in pool.map(
                    lambda index: cluster.run_command(
                        "node", "add", "log", f"127.0.0.1:{BASE_PORT + 10 + index}", "--json"
                    ),
                    range(start, start + 3),
                )
            ]
        printed = [
            (node["id"], node["address"])
            for result in results
            if result.returncode == 0
            for node in json.loads(result.stdout)["nodes"]
        ]
        registered = [
            (node["id"], node["address"])
            for node in json.loads(cluster.read_command_output("node", "list", "--json"))["nodes"]
        ]
        missing_count = len(set(printed) - set(registered))
        return (
            missing_count == 0,
            f"missing_count={missing_count} printed={printed} errors={[result.stderr[:100] for result in results if result.returncode]}",
        )


run_check(check_additions, attempt_count=5)

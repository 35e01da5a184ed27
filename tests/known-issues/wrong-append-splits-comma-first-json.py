"""CLI-3: `append` refuses JSON on several lines. The control puts the comma at the end of the
first line."""

import subprocess

from support.harness import BINARY, Cluster, run_check


def check_refusal(is_control):
    separator = ",\n" if is_control else "\n,"
    with Cluster("--shards 1") as cluster:
        results = [
            subprocess.run(
                [BINARY, "append", "probe", "m", "--cluster", cluster.directory / "cluster"],
                input=text,
                capture_output=True,
                text=True,
            )
            for text in (
                '{"payer":{"id":1}' + separator + '"amount":2500}\n',
                "[[1,2]" + separator + "[3,4]]\n",
            )
        ]
        return all(result.returncode == 1 for result in results), str(
            [(result.returncode, result.stdout.strip()) for result in results]
        )


run_check(check_refusal)

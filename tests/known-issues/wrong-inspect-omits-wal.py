"""`inspect` on a log node that was stopped with SIGTERM. Default: `--inputs` prints every
acknowledged input, or fails. Control: a seal has passed (seal_interval is 1 s). --archive:
`--inputs --after TIME` prints the inputs of a cluster whose segments are archived. Control: no
archive. --damage: `--verify` fails if a shard's directory or every WAL file is deleted, and
`--inputs` writes nothing. Control: one manifest is deleted."""

import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from support.harness import BINARY, Result, make_keys, run_check
from support.installed import InstalledCluster

HAS_ARCHIVE, HAS_DAMAGE = "--archive" in sys.argv, "--damage" in sys.argv


def run_inspect(*arguments: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run([BINARY, "inspect", *arguments], capture_output=True, text=True)


def check_inspect(is_control: bool) -> Result:
    with tempfile.TemporaryDirectory() as archive:
        options = f"--archive-url file://{archive} --archive-after 1s" * (
            HAS_ARCHIVE and not is_control
        )
        with InstalledCluster(options=f"--shards 2 --lanes 1 {options}") as cluster:
            is_sealed = is_control or HAS_ARCHIVE or HAS_DAMAGE
            for node_id in cluster.list_nodes("log") if is_sealed else []:
                cluster.append_config(
                    node_id,
                    '[tuning.replication]\nseal_interval = "1s"\n[tuning.store]\nseal_size_bytes = 8192\nmerge_fan_in = 2\nfinal_segment_size_bytes = 4096\nblock_size_bytes = 512',
                )
            cluster.start_cluster()
            receipts = [
                receipt for _ in range(30) for receipt in cluster.append_inputs(make_keys(40))
            ]
            time.sleep(8 if is_sealed else 0)
            cluster.stop_nodes("log-0")
            data_directory = cluster.get_node_directory("log-0") / "data"
            if not HAS_DAMAGE:
                result = run_inspect(
                    data_directory, "--inputs", "probe", "--after", "2020-01-01T00:00:00Z"
                )
                line_count = len(result.stdout.splitlines())
                return (
                    line_count == len(receipts),
                    f"exit_code={result.returncode} line_count={line_count} of {len(receipts)} {result.stderr}",
                )
            exit_codes, created_names = {}, []
            for pattern in (
                ["groups/0/manifest"] if is_control else ["groups/0", "wal/*", "groups/0/*"]
            ):
                copy = Path(
                    shutil.copytree(
                        data_directory, Path(tempfile.mkdtemp(dir=cluster.directory)) / "data"
                    )
                )
                for path in list(copy.glob(pattern)):
                    shutil.rmtree(path) if path.is_dir() else path.unlink()
                paths, exit_codes[pattern] = (
                    set(copy.rglob("*")),
                    run_inspect(copy, "--verify").returncode,
                )
                run_inspect(copy, "--inputs", "probe")
                created_names += [
                    str(path.relative_to(copy)) for path in set(copy.rglob("*")) - paths
                ]
                exit_codes[f"{pattern} after --inputs"] = run_inspect(copy, "--verify").returncode
            return all(
                exit_codes.values()
            ) and not created_names, f"exit_codes={exit_codes} created_names={created_names}"


run_check(check_inspect)

"""This release's command line deploys to a cluster of release 0.2 with `--allow-state-change`,
which that release has too. Control: release 0.2's command line. Needs TAILFOLD_RELEASED_BINARY."""

from support.harness import BINARY, Result, run_check
from support.installed import RELEASED_BINARY, InstalledCluster, build_digit_module


def check_deployment(is_control: bool) -> Result:
    with InstalledCluster(options="--shards 2 --lanes 1", binary=RELEASED_BINARY) as cluster:
        cluster.start_cluster()
        cluster.deploy_module("digits", build_digit_module(1))
        module_path = cluster.directory / "next.wat"
        module_path.write_bytes(build_digit_module(2))
        cluster.binary = RELEASED_BINARY if is_control else BINARY
        result = cluster.run_command("deploy", "digits", module_path, "--allow-state-change")
        return result.returncode == 0, f"exit_status={result.returncode} {result.stderr[-170:]!r}"


run_check(check_deployment)

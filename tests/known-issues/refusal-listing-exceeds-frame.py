"""512 workloads of one shard fail 70 migrations with a reason of 1,000 bytes, and then migrate
successfully. `states`, `verify` and `deploy` with its dry run still succeed. Control: 55 failed
migrations."""

from datetime import UTC, datetime

from support.harness import Cluster, Result, require, run_check
from support.storage import build_storage_guest, replace_variant, search_logs

FAILING_VARIANT = 0x66661201


def check_listing(is_control: bool) -> Result:
    with Cluster("--shards 1 --lanes 1 --agents 1") as cluster:
        failing_module = build_storage_guest(cluster, "ledger", FAILING_VARIANT).read_bytes()
        modules = [
            replace_variant(failing_module, FAILING_VARIANT, FAILING_VARIANT + index)
            for index in range(55 if is_control else 70)
        ]
        for module in [
            build_storage_guest(cluster, "ledger", 1).read_bytes(),
            *modules,
            build_storage_guest(cluster, "ledger", 2).read_bytes(),
        ]:
            status, body = cluster.request(
                "PUT",
                "/v1/apps/ledger?allow_state_change=true&allow_new_traps=true",
                module,
                timeout_s=30,
            )
            require(status == 200, f"deploy returned {status}: {body[:150]!r}")
            cluster.append_lines(
                "ledger", [{"key": f"k{index}", "text": "a"} for index in range(512)]
            )
        require(
            all(cluster.measure_call("ledger", f"k{index}", 30) < 30 for index in range(512)),
            "a workload has no output",
        )
        failures = []
        for command in (
            ["states", "ledger", "--time", datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")],
            ["verify", "ledger"],
            ["deploy", "ledger", build_storage_guest(cluster, "ledger", 7)],
        ):
            result = cluster.run_command(*command)
            if result.returncode:
                print(command[0], result.stderr.strip()[-250:])
                failures.append(command[0])
        print(*search_logs(cluster, "too large")[-1:])
        return (
            not failures,
            f"failed_commands={','.join(failures) or 'none'} status_check_exit={cluster.run_command('status', '--check').returncode}",
        )


run_check(check_listing)

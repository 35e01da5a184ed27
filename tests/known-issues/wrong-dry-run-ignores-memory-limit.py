"""`deploy` refuses a module on which a recent input exceeds the memory limit. The workload uses
10 MB of a 16 MB limit, and the new module allocates 100 MB in each refund, where the old one
allocates nothing. Control: the workload uses 2 MB."""

from support.harness import Cluster, Result, run_check
from support.releases import build_account, call_workload, describe_workload


def check_dry_run(is_control: bool) -> Result:
    old_module, new_module = (
        build_account(1),
        build_account(2, "std::hint::black_box(vec![1u8; 100_000_000]);"),
    )
    with Cluster("--shards 2") as cluster:
        cluster.read_command_output("deploy", "ledger", old_module, "--memory-bytes", "16000000")
        cluster.append_lines(
            "ledger", [{"key": "merchant", "json": {"Note": 100_000}}] * (20 if is_control else 100)
        )
        cluster.append_lines("ledger", [{"key": "merchant", "json": {"Refund": 1}}] * 1000)
        call_workload(cluster, "ledger", "merchant", {"Refund": 1})
        deployment = cluster.run_command("deploy", "ledger", new_module)
        is_processed = "outputs" in call_workload(
            cluster, "ledger", "merchant", {"Refund": 1}, wait="15s"
        )
        pause = describe_workload(cluster, "ledger", "merchant")["pause"]
        return (
            deployment.returncode != 0 and is_processed,
            f"deploy exited {deployment.returncode}; after the next refund, pause={pause}",
        )


run_check(check_dry_run)

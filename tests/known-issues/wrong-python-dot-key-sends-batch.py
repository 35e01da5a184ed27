"""`Client.append_many` of the Python client raises for an invalid record before it sends
anything. The last record has the key ".", which appends refuse. Control: it has the empty key."""

from contextlib import suppress

from support.clients import ECHO_MODULE, get_input_tail
from support.harness import Cluster, Result, run_check
from tailfold import Client, Record, TailfoldError


def check_dot_key(is_control: bool) -> Result:
    with Cluster("--shards 1 --lanes 1 --agents 1") as cluster:
        cluster.deploy_module("echo", ECHO_MODULE)
        records = [Record("4711", b"x" * 100)] * 20_000 + [Record("" if is_control else ".", b"x")]
        with suppress(TailfoldError):
            Client(f"http://{cluster.address}", cluster.token).append_many("echo", records)
        saved_count = get_input_tail(cluster, "echo", "4711")
        return saved_count == 0, f"saved_count={saved_count} of {len(records)}"


run_check(check_dot_key)

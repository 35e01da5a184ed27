"""Without a fault, `append_many` succeeds after an idle period. 14 clients each append 60,000
records, are idle for 135 s, and append again. Control: each first request has 600 records."""

import time

from support.clients import ECHO_MODULE
from support.harness import Cluster, Result, run_check
from tailfold import Client, Record, TailfoldError


def check_idle_clients(is_control: bool) -> Result:
    with Cluster("--shards 1 --lanes 1 --agents 1") as cluster:
        cluster.deploy_module("echo", ECHO_MODULE)
        clients = [Client(cluster.manifest["url"], cluster.token) for _ in range(14)]
        for index, client in enumerate(clients):
            client.append_many(
                "echo", [Record(f"m{index}", b"x")] * (600 if is_control else 60_000)
            )
        for _ in range(27):
            time.sleep(5)
            cluster.append("other-traffic")
        errors = []
        for client in clients:
            try:
                client.append_many("echo", [Record("later", b"payment")])
            except TailfoldError as error:
                errors.append(error)
        return not errors, f"error_count={len(errors)} of 14; first={errors[:1] and str(errors[0])}"


run_check(check_idle_clients)

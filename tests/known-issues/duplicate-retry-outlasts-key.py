"""One Python `append` saves its record once, also if its connection breaks 6 s after the save
and the idempotency key lifetime is 2 s. Control: the default lifetime."""

import time
from concurrent.futures import ThreadPoolExecutor

from support.clients import TcpProxy, describe_workload
from support.harness import BASE_PORT, Cluster, Result, require, run_check, wait_until
from tailfold import Client


def check_retry(is_control: bool) -> Result:
    with Cluster("--shards 1 --lanes 1 --agents 1") as cluster, ThreadPoolExecutor() as pool:

        def count_inputs() -> int:
            return describe_workload(cluster, "probe", "4711")["input_tail"]

        if not is_control:
            status = cluster.request(
                "PUT",
                "/v1/retention",
                b'{"idempotency_key_lifetime":"2s","confirm_deletion":true}',
                timeout_s=30,
            )[0]
            require(status == 200, f"PUT /v1/retention returned {status}")
        proxy = TcpProxy(BASE_PORT + 19, cluster.address)
        proxy.set_forwarding(requests=True, responses=False)
        append = pool.submit(
            Client(f"http://{proxy.address}", cluster.token, timeout_s=90).append,
            "probe",
            "4711",
            b"\x01",
        )
        wait_until(count_inputs, 30, "the first attempt")
        time.sleep(6)
        cluster.append("4712")  # Advances the time of the idle shard.
        proxy.close_connections()
        proxy.set_forwarding(requests=True, responses=True)
        append.result()
        return count_inputs() == 1, f"input_count={count_inputs()} for one append"


run_check(check_retry, attempt_count=3)

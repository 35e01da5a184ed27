"""A search without `from` skips the inputs before the audit horizon and returns the matches
inside it, also while the workload's inputs pass the horizon at about 2,000 a second. The horizon
is 10 s. Control: it is one hour, so no input expires."""

import json
import threading
import time

from support.harness import Cluster, Result, run_check

SEARCH_COUNT = 40
WORKLOAD_PATH = "/v1/apps/probe/workloads/merchant"


def append_until_stopped(cluster: Cluster, is_stopped: threading.Event) -> None:
    for _ in range(40_000):
        if is_stopped.wait(0.001):
            return
        cluster.request("POST", f"{WORKLOAD_PATH}/inputs", b"\x01 payment")


def check_search_at_horizon(is_control: bool) -> Result:
    with Cluster(
        f"--shards 1 --lanes 1 --audit-horizon {'1h' if is_control else '10s'}"
    ) as cluster:
        is_stopped, failures, start = threading.Event(), [], time.monotonic()
        threads = [
            threading.Thread(target=append_until_stopped, args=(cluster, is_stopped))
            for _ in range(6)
        ]
        for thread in threads:
            thread.start()
        try:
            time.sleep(12)
            for index in range(SEARCH_COUNT):
                cluster.request("POST", f"{WORKLOAD_PATH}/inputs", f"\x01 refund-{index}.".encode())
                status, body = cluster.request(
                    "GET", f"{WORKLOAD_PATH}/search?text=refund-{index}.", timeout_s=20
                )
                lines = [json.loads(line) for line in body.splitlines()]
                if status != 200 or len(lines) != 1 or "error" in lines[0]:
                    failures.append(f"status={status} {body[:220].decode()}")
                time.sleep(0.1)
        finally:
            is_stopped.set()
            for thread in threads:
                thread.join()
        rate = cluster.get_json("merchant")["input_tail"] / (time.monotonic() - start)
        return not failures, (
            f"failed_search_count={len(failures)} of {SEARCH_COUNT}, inputs_per_second={rate:.0f}; "
            f"{failures[0] if failures else ''}"
        )


run_check(check_search_at_horizon, attempt_count=3)

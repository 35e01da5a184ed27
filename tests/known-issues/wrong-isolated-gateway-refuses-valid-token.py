"""The Python client appends with a valid token while one of its two gateways is cut off from the
log nodes. The token is created during the partition. Control: it is created before."""

import time

from support.clients import list_gateway_urls, route_through_proxies
from support.harness import BASE_PORT, Cluster, Result, run_check
from tailfold import Client, TailfoldError

APPEND_COUNT = 5


def check_isolated_gateway(is_control: bool) -> Result:
    with Cluster("--shards 1 --lanes 1 --agents 1 --gateways 2") as cluster:
        earlier_token = cluster.create_token("earlier", "producer", "probe")
        for proxy in route_through_proxies(cluster, "gateway-0", BASE_PORT + 16):
            proxy.set_forwarding(requests=False, responses=False)
        client = Client(
            list_gateway_urls(cluster),
            earlier_token if is_control else cluster.create_token("later", "producer", "probe"),
        )
        errors = []
        for _ in range(APPEND_COUNT):
            time.sleep(2)
            try:
                client.append("probe", "4711", b"\x01")
            except TailfoldError as error:
                errors.append(str(error))
        return (
            not errors,
            f"{len(errors)} of {APPEND_COUNT} appends failed beside a healthy gateway: {errors[:1]}",
        )


run_check(check_isolated_gateway)

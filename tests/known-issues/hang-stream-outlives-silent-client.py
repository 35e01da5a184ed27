"""A gateway closes an idle stream once the client's machine has been silent for 60 s. A firewall
rule drops every packet of two clients, in a private network namespace; that needs root, unshare,
ip and nft. Control: the clients close their sockets."""

import subprocess
import time
from pathlib import Path

from support.faults import enter_private_namespaces
from support.harness import BASE_PORT, Cluster, Result, poll_until, require, run_check

TIMEOUT_S, TCP_ESTABLISHED = 90, "01"


def count_gateway_sockets(client_ports: list[int]) -> int:
    rows = [line.split() for line in Path("/proc/self/net/tcp").read_text().splitlines()[1:]]
    return sum(
        int(row[1][-4:], 16) == BASE_PORT
        and int(row[2][-4:], 16) in client_ports
        and row[3] == TCP_ESTABLISHED
        for row in rows
    )


def check_silent_client(is_control: bool) -> Result:
    with Cluster("--shards 1 --lanes 1 --agents 1") as cluster:
        connections = [
            cluster.open_request(f"GET /v1/apps/probe{path}/outputs?follow=true")
            for path in ("", "/workloads/4711")
        ]
        require(
            all(b" 200 " in connection.recv(4096) for connection in connections),
            "a stream was refused",
        )
        ports = [connection.getsockname()[1] for connection in connections]
        require(
            count_gateway_sockets(ports) == 2, "the gateway's sockets are not in /proc/self/net/tcp"
        )
        if is_control:
            for connection in connections:
                connection.close()
        else:
            rules = "table inet silence { chain input { type filter hook input priority 0; tcp sport { %d, %d } drop; }; }\n"
            subprocess.run(["nft", "-f", "-"], input=rules % tuple(ports), text=True, check=True)
        start = time.monotonic()
        is_closed = poll_until(lambda: count_gateway_sockets(ports) == 0, TIMEOUT_S, 0.5)
        return (
            is_closed,
            f"{count_gateway_sockets(ports)} of 2 streams are open after {time.monotonic() - start:.0f} s",
        )


enter_private_namespaces()
run_check(check_silent_client)

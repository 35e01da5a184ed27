"""Calls whose HTTP client has disconnected hold nothing that another application needs. Callers
with a token that is limited to the paused application `paused` send `wait=5m` and disconnect at
their own timeout, with at most 1,000 open connections. Afterward, with no open request, the
application `probe` can still call, read and append with `producer`. Control: the same requests
with `wait=100ms`, which end before their callers disconnect."""

import json
import resource
import socket
import sys
import time

from support.clients import ECHO_MODULE
from support.harness import Cluster, Result, run_check

# With --single, each request has one record. Otherwise it is a bulk request, which needs fewer connections.
RECORDS_PER_REQUEST = 1 if "--single" in sys.argv else 16
CALL_COUNT, CONNECTION_COUNT, CLIENT_TIMEOUT_S = 80_000, 1000, 0.5


def check_abandoned_calls(is_control: bool) -> Result:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster("--shards 4 --lanes 2 --agents 1") as cluster:
        cluster.deploy_module("paused", ECHO_MODULE)
        token = json.loads(
            cluster.read_command_output(
                "token",
                "create",
                "till",
                "--permissions",
                "append,outputs",
                "--app",
                "paused",
                "--json",
            )
        )["token"]
        cluster.read_command_output("pause", "paused")
        host, port = cluster.address.rsplit(":", 1)

        def open_call(index: int) -> socket.socket:
            body = f'{{"key":"merchant-{index}","text":"payment"}}\n' * RECORDS_PER_REQUEST
            connection = socket.create_connection((host, int(port)))
            connection.sendall(
                f"POST /v1/apps/paused/inputs?wait={'100ms' if is_control else '5m'} HTTP/1.1\r\nHost: {host}\r\n"
                f"Authorization: Bearer {token}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
            )
            return connection

        for _ in range(CALL_COUNT // (CONNECTION_COUNT * RECORDS_PER_REQUEST)):
            connections = [open_call(index) for index in range(CONNECTION_COUNT)]
            time.sleep(CLIENT_TIMEOUT_S)
            for connection in connections:
                connection.close()
        time.sleep(20)
        workload_path = "/v1/apps/probe/workloads/merchant-0"
        statuses = {
            "call": cluster.request(
                "POST", f"{workload_path}/inputs?wait=10s", b"\x01", timeout_s=12
            )[0],
            "read_outputs": cluster.request("GET", f"{workload_path}/outputs", timeout_s=12)[0],
            "readyz": cluster.request("GET", "/readyz")[0],
            "resume": cluster.request(
                "POST", "/v1/apps/paused/resume?key=merchant-x", timeout_s=12
            )[0],
        }
        body = cluster.request(
            "POST",
            "/v1/apps/probe/inputs?producer=new",
            b'{"key":"merchant-0","data":"AQ=="}',
            timeout_s=12,
        )[1]
        error = json.loads(body.splitlines()[0]).get("error", {})
        return (
            all(status in (200, 204) for status in statuses.values())
            and error.get("code") in (None, "producer_opened"),
            f"20 s after the last disconnection: statuses={statuses}; producer append of probe: {error.get('message')}",
        )


run_check(check_abandoned_calls, attempt_count=3)

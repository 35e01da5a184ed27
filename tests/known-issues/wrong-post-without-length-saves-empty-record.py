"""A POST whose body has neither Content-Length nor Transfer-Encoding is refused, or saved whole.
Control: with Content-Length."""

from support.clients import ECHO_MODULE
from support.harness import Cluster, Result, run_check


def check_missing_length(is_control: bool) -> Result:
    with Cluster("--shards 1 --lanes 1 --agents 1") as cluster:
        cluster.deploy_module("echo", ECHO_MODULE)
        headers = "Idempotency-Key: p1\r\n" + ("Content-Length: 7\r\n" if is_control else "")
        status = (
            cluster.open_request("POST /v1/apps/echo/workloads/m/inputs", headers, "payment")
            .recv(4096)
            .split()[1]
            .decode()
        )
        saved = cluster.read_command_output("read", "echo", "m", "--inputs").splitlines()
        retry_status, _ = cluster.request(
            "POST", "/v1/apps/echo/workloads/m/inputs", b"payment", {"Idempotency-Key": "p1"}
        )
        return status != "200" or saved == [
            "payment"
        ], f"status={status} saved={saved} status of a correct retry={retry_status}"


run_check(check_missing_length)

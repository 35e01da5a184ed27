"""A token that is limited to an application and a key prefix learns neither the name of another
application nor a key outside its prefix from the list of deployments. Control: the deployment
has no `send_to` and no `canary_key`."""

import json

from support.clients import ECHO_MODULE, open_response
from support.harness import Cluster, Result, require, run_check

OTHER_APP, OTHER_KEY = "fraud-review", "us-4711"


def check_deployment_scope(is_control: bool) -> Result:
    with Cluster("--shards 2 --lanes 1 --agents 1") as cluster:
        for app in "echo", OTHER_APP:
            cluster.deploy_module(app, ECHO_MODULE)
        if not is_control:
            cluster.deploy_module(f"echo?send_to={OTHER_APP}&canary_key={OTHER_KEY}", ECHO_MODULE)
        token = json.loads(
            cluster.read_command_output(
                "token",
                "create",
                "checkout",
                "--role",
                "producer",
                "--app",
                "echo",
                "--key-prefix",
                "eu-",
                "--json",
            )
        )["token"]
        for path in f"/v1/apps/{OTHER_APP}/deployments", f"/v1/apps/echo/workloads/{OTHER_KEY}":
            require(
                open_response(cluster.address, token, "GET", path).status == 403,
                f"GET {path} is not refused",
            )
        body = (
            open_response(cluster.address, token, "GET", "/v1/apps/echo/deployments")
            .read()
            .decode()
        )
        revealed = [name for name in (OTHER_APP, OTHER_KEY) if name in body]
        return not revealed, f"names outside the token's scope in GET deployments: {revealed}"


run_check(check_deployment_scope)

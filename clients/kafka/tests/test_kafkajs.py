"""kafkajs producers whose calls of `send` overlap."""

import json
import subprocess

from harness import DIRECTORY, TIMEOUT_S, Cluster

PRODUCER_COUNT = 24


def run_producers(cluster: Cluster, app: str, send_count: int, loss_interval: int) -> list[str]:
    """Returns the acknowledged records."""
    options = {
        "addresses": [cluster.nodes[f"gateway-{index}"]["address"] for index in range(2)],
        "token": cluster.description["token"],
        "topic": app,
        "producer_count": PRODUCER_COUNT,
        "send_count": send_count,
        "loss_interval": loss_interval,
    }
    command = ["node", DIRECTORY / "overlapping_sends.js", json.dumps(options)]
    return subprocess.check_output(command, text=True, timeout=TIMEOUT_S).split()


def test_no_send_fails_without_a_fault(cluster: Cluster) -> None:
    app = cluster.deploy_echo()
    acknowledged = run_producers(cluster, app, send_count=8, loss_interval=1000)
    assert len(acknowledged) == cluster.count_inputs(app) == 8 * PRODUCER_COUNT


def test_lost_responses_save_no_record_twice(cluster: Cluster) -> None:
    app = cluster.deploy_echo()
    acknowledged = run_producers(cluster, app, send_count=80, loss_interval=3)
    saved = [
        f"m{index}:{value}"
        for index in range(PRODUCER_COUNT)
        for value in cluster.run_command("read", app, f"m{index}", "--inputs").split()
    ]
    assert len(saved) == len(set(saved))
    assert set(acknowledged) <= set(saved)
    # A producer's third request is the first that loses its response.
    assert len(acknowledged) >= 2 * PRODUCER_COUNT

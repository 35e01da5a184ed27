"""What `tailfold status` says about a Kafka producer that cannot continue."""

import json
import signal

from harness import Cluster, build_lines, wait_until


def test_reports_a_batch_that_is_refused_and_retried_until_it_is_saved(cluster: Cluster) -> None:
    def fetch_status() -> dict:
        return json.loads(cluster.run_command("status", "--json"))

    def set_workload_quota(quota: int) -> None:
        for node_id in ("log-0", "log-1", "log-2"):
            path = cluster.directory / "nodes" / node_id / "node.toml"
            table = "\n[tuning.isolation]\n"
            config = path.read_text().split(table)[0]
            path.write_text(f"{config}{table}max_workloads_per_application = {quota}\n")
            cluster.signal_node(node_id, signal.SIGKILL)
            wait_until(lambda node_id=node_id: not cluster.is_listening(node_id))
            cluster.start_node(node_id)

    def is_batch_reported() -> bool:
        status = fetch_status()
        causes = " ".join(problem["cause"] for problem in status["problems"])
        expected_texts = [f"A batch for {app} from gateway-", "max_workloads_per_application=1"]
        return status["are_nodes_healthy"] and all(text in causes for text in expected_texts)

    app = cluster.deploy_echo()
    assert cluster.produce_lines("java", app, "".join(f"k{index}:0\n" for index in range(100))) == 0
    set_workload_quota(1)
    wait_until(lambda: fetch_status()["is_healthy"])
    producer = cluster.start_client("java", "produce", app)
    producer.send_lines(build_lines(range(16)))
    wait_until(is_batch_reported)
    set_workload_quota(1000)
    assert producer.wait_for_exit() == 0
    assert cluster.count_inputs(app) == 116
    wait_until(lambda: fetch_status()["is_healthy"])

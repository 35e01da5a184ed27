"""All stock clients at once while gateways and log nodes are killed and frozen."""

import signal
import time

from harness import LIBRARIES, Cluster, build_lines, wait_until

# Every log node leads some shards. The frozen gateway outlasts its lease as a group coordinator.
FAULTS = [
    ("gateway-0", signal.SIGKILL, 7),
    ("log-0", signal.SIGKILL, 2),
    ("gateway-1", signal.SIGSTOP, 7),
    ("log-1", signal.SIGSTOP, 4),
    ("gateway-1", signal.SIGKILL, 2),
    ("log-2", signal.SIGKILL, 2),
    ("gateway-0", signal.SIGSTOP, 3),
    ("gateway-0", signal.SIGKILL, 1),
]
ADMIN_COMMANDS = ["is_listed", "count_members", "measure_lag"]
RECOVERY_S = 3
RECORDS_PER_TICK = 4


def test_saves_each_record_once_in_order_and_skips_no_output(cluster: Cluster) -> None:
    apps = {library: cluster.deploy_echo() for library in LIBRARIES}
    # Once kafkajs has no open connection, it tries only its bootstrap addresses.
    addresses = dict.fromkeys(LIBRARIES, cluster.description["kafka_address"])
    addresses["kafkajs"] += "," + cluster.nodes["gateway-1"]["address"]
    consumers = [
        cluster.start_consumer(library, app, address=addresses[library])
        for library, app in apps.items()
    ]
    producers = [
        cluster.start_client(library, "produce", app, address=addresses[library])
        for library, app in apps.items()
    ]
    # One more group has members of two libraries, between which a rebalance moves partitions.
    java_app, shared_group = apps["java"], "shared"
    members = [
        cluster.start_consumer(library, java_app, group=shared_group)
        for library in ("java", "confluent-kafka")
    ]
    admin = cluster.start_administrator(java_app)
    sent_count = 0

    def send_records(duration_s: float) -> None:
        nonlocal sent_count
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            for producer in producers:
                producer.send_lines(build_lines(range(sent_count, sent_count + RECORDS_PER_TICK)))
            sent_count += RECORDS_PER_TICK
            time.sleep(0.005)

    send_records(1)
    wait_until(lambda: all(consumer.read_records() for consumer in consumers))
    wait_until(lambda: admin.request_line(f"count_members {shared_group}") == "2")
    answer_count = len(admin.read_records())
    for node_id, signal_number, duration_s in FAULTS:
        send_records(RECOVERY_S)
        cluster.signal_node(node_id, signal_number)
        admin.send_lines("".join(f"{command} {shared_group}\n" for command in ADMIN_COMMANDS))
        answer_count += len(ADMIN_COMMANDS)
        send_records(duration_s)
        if signal_number == signal.SIGKILL:
            cluster.start_node(node_id)
        else:
            cluster.signal_node(node_id, signal.SIGCONT)
    assert [producer.wait_for_exit() for producer in producers] == [0] * len(producers)
    assert {app: cluster.count_inputs(app) for app in apps.values()} == dict.fromkeys(
        apps.values(), sent_count
    )
    for consumer in consumers:
        wait_until(lambda consumer=consumer: consumer.count_distinct_records() == sent_count)

    def collect_shared_lines() -> set[str]:
        return {f"{key}:{value}" for member in members for key, value, _ in member.read_records()}

    expected_lines = set(build_lines(range(sent_count)).split())
    wait_until(lambda: collect_shared_lines() == expected_lines)
    wait_until(lambda: len(admin.read_records()) == answer_count)
    assert ["false"] not in admin.read_records()
    wait_until(lambda: admin.request_line(f"measure_lag {shared_group}") == "0")

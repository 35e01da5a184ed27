"""A guest works through a backlog and emits 16,384 empty outputs, the default limit, for each
input. After about 45 s, or when a log node reaches 3,000 MiB, the leader is killed. Another
application has outputs within 15 s before and after that, and each log node stays below twice
its memory budget. Control: 16 outputs for each input."""

import base64
import json
import os

from support.harness import Cluster, LatencyProbe, Result, poll_until, run_check
from support.storage import build_storage_guest, encode_input, measure_peak_mib

BUDGET_MIB, KEY_COUNT, INPUT_COUNT = 640, 16, 60_000
OUTPUT_BYTES = 0


def check_flush_backlog(is_control: bool) -> Result:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])  # Flushes keep up on idle cores.
    with Cluster("--shards 1 --lanes 1 --agents 2", budget_bytes=BUDGET_MIB << 20) as cluster:
        cluster.deploy_module("report", build_storage_guest(cluster, "report").read_bytes())
        data = base64.b64encode(
            encode_input("o", 16 if is_control else 16384, OUTPUT_BYTES)
        ).decode()
        cluster.read_command_output("pause", "report")
        cluster.append_lines(
            "report",
            [{"key": f"k{index % KEY_COUNT}", "data": data} for index in range(INPUT_COUNT)],
        )

        def list_peaks() -> list[int]:
            return [measure_peak_mib(cluster, f"log-{index}") for index in range(3)]

        with LatencyProbe(cluster, "probe", 45) as probe:
            cluster.request("POST", "/v1/apps/report/resume")
            poll_until(
                lambda: max(list_peaks()) > 3000 or probe.max_latency_s >= 45,
                15 if is_control else 44,
                0.1,
            )
        peaks = list_peaks()
        cluster.kill_nodes(
            json.loads(cluster.request("GET", "/v1/apps/report/workloads/k0", timeout_s=30)[1])[
                "log_leader"
            ]
        )
        failover_s = cluster.measure_call("probe", "k", 45)
        return max(peaks) < 2 * BUDGET_MIB and max(probe.max_latency_s, failover_s) < 15, (
            f"other_app_latency_s={probe.max_latency_s:.1f} after_leader_kill_s={failover_s:.1f} "
            f"log_node_peak_mib={','.join(map(str, peaks))} budget_mib={BUDGET_MIB}"
        )


run_check(check_flush_backlog, attempt_count=4)

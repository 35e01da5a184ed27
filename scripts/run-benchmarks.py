#!/usr/bin/env python3
"""Runs the benchmark matrix with fresh seeds, and prints a Markdown table or a line for each run.

Each result is appended to OUTPUT_DIRECTORY/results.jsonl. The `load` group also draws
OUTPUT_DIRECTORY/latency-against-load.svg from the worst run at each rate.
"""

import argparse
import fnmatch
import json
import math
import os
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

Report = dict[str, Any]
# The title, the number of decimals and the accessor.
Column = tuple[str, int, Callable[[Report], float | None]]

PEAK = "--rate 250000 --agents 12"
FLEET = "--rate 250000 --agents 100"
LOAD_RATES = [1, 25, 250, 500, 750, 1000, 1250, 1500, 2000, 2500]
HTTP = "--agents 12 --distribution uniform"
KAFKA = "--rate 500000 --agents 12 --protocol librdkafka"
KAFKA_BACKOFF = "--librdkafka-setting fetch.queue.backoff.ms=10"
# The filters of 12 s of keys at 250,000 inputs/s take seven times this limit.
SMALL_FILTERS = "--tuning store.key_filter_size_bytes=1000000"
FAULTS = [
    "freeze-agent",
    "kill-agent",
    "drain-agent",
    "restart-log-node",
    "freeze-log-follower",
    "slow-log-follower-disk",
    "stalling-disks",
    "freeze-log-leader",
    "kill-log-leader",
    "freeze-agent-and-log-leader",
    "kill-third-of-agents",
    "slow-agent",
    "flapping-agent",
    "slow-log-leader-disk",
    "one-way-partition",
    "delay-agent",
    "delay-log-leader",
    "lossy-log-leader",
    "throttle-log-leader",
    "slow-log-leader",
]
NEIGHBOR_LOADS = [
    "stalled-subscribers",
    "reading-subscribers",
    "stalled-uploads",
    "chunked-uploads",
    "incomplete-uploads",
    "looping-guest",
    "large-outputs",
    "large-records",
    "new-keys",
    "new-keys-in-one-shard",
    "idle-workloads",
    "large-state-readers",
    "large-guest-queries",
    "abandoned-queries",
    "key-retries",
]
POLICIES = ["lease_only", "hedging_only", "standbys_for_all", "standbys_by_cost"]
LARGE_STATE = "--guest digest --state-size 100MB"
POLICY_LOADS = {
    "no-fault": FLEET,
    "freeze": f"{FLEET} --fault freeze-agent --fault-duration 3s",
    "large-state": f"{FLEET} --fault freeze-agent --fault-duration 3s {LARGE_STATE}",
    "overload": "--rate 8000000 --agents 12",
}
# For a machine with 32 cores. `--options` replaces any of these.
SCORERS = "--profile fleet --agent-cores 8-31 --duration 1m"
SCORER_CASES = {
    "events": "--fault all-events",
    "70": "--utilization 70",
    "85": "--utilization 85",
    "from-idle": "--utilization 70 --idle 15s --warmup 0s --duration 10s",
    "slow-agent": "--utilization 70 --fault throttle-agent",
    "freeze": "--utilization 70 --fault freeze-agent",
    "kill-third": "--fault kill-third-of-agents",
    "zone": "--fault freeze-zone",
    "hot-shard": "--utilization 70 --hot-shard-share 0.75",
    "oversized-key": "--utilization 70 --oversized-key-cores 2",
    "join": "--utilization 70 --agents 20 --fault add-agents",
    "restarts": "--utilization 70 --fault restart-agents",
    "deploy": "--utilization 70 --fault deploy",
}
STATES = (
    "--guest scorer --work-us 500 --agent-cores 26-31 --shards 2 --rate 5000 --max-key-cores 0.25"
)
ONE_STATE = "--workloads 1 --large-state-size 1GB --rate 1000 --max-key-cores 1 --warmup 35s"
STATE_CASES = {
    "8B": "--workloads 500 --state-size 8",
    "100KB": "--workloads 500 --state-size 100KB",
    "1MB": "--workloads 500 --state-size 1MB",
    "10MB": "--workloads 100 --state-size 10MB --warmup 15s",
    "100MB": "--workloads 36 --state-size 100MB --warmup 20s",
    "constants": "--workloads 500 --state-size 8 --constant-size 6MB --work-us 150",
    "kill-third": "--workloads 36 --state-size 100MB --warmup 20s --fault kill-third-of-agents",
    "1GB": ONE_STATE,
    "1GB-kill": f"{ONE_STATE} --fault kill-owner-and-standby",
    "evictions": "--workloads 1200 --state-size 1MB --rate 2500 --distribution uniform --warmup 15s"
    " --tuning agent.max_instance_bytes=125000000",
    "audits": "--workloads 4 --state-size 100MB --rate 2000 --audit-rate 1 --duration 1m",
    "rewrites": "--workloads 24 --state-size 1MB --changed-size 1MB --rate 300 --fault kill-agent",
    "hash-map": "--guest hash-map --workloads 24 --fault kill-agent",
    "migration": "--workloads 200 --state-size 10MB --warmup 15s --fault deploy",
}
CASES = {
    **{f"state/{name}": f"{STATES} {case}" for name, case in STATE_CASES.items()},
    **{f"fleet/{name}": f"{SCORERS} --fault none {case}" for name, case in SCORER_CASES.items()},
    **{f"load/{rate}k": f"--rate {rate * 1000} --agents 12" for rate in LOAD_RATES},
    **{
        f"saturation/{rate}k": f"--rate {rate * 1000} --agents 12 --duration 2m"
        for rate in LOAD_RATES
        if rate >= 500
    },
    "peak/zipf": "--rate 250000 --agents 300",
    "peak/uniform": "--rate 250000 --agents 300 --distribution uniform",
    "peak/five-replicas": f"{PEAK} --log-nodes 5 --replicas 5",
    "peak/one-merchant": f"{PEAK} --workloads 1",
    "peak/burst": f"{PEAK} --burst 10s",
    "peak/audit": f"{PEAK} --audit-rate 10",
    "peak/catch-up": f"{PEAK} --catch-up",
    "peak/idle": "--rate 0 --agents 300 --warmup 10s",
    "http/lines": f"{PEAK} --protocol http-lines",
    "http/single": f"{HTTP} --protocol http-single --rate 40000 --connections 512",
    "http/call-idle": f"{HTTP} --protocol http-call --rate 200",
    "http/call": f"{HTTP} --protocol http-call --rate 100000 --connections 8000",
    "http/query": f"{PEAK} --query-rate 50000 --connections 512",
    "kafka/1-producer": f"{KAFKA} {KAFKA_BACKOFF} --connections 1",
    "kafka/4-producers": f"{KAFKA} {KAFKA_BACKOFF} --connections 4",
    "keys/ordered": f"{PEAK} --idempotency-keys ordered --duration 12s {SMALL_FILTERS}",
    "keys/random": f"{PEAK} --idempotency-keys random",
    "keys/random-neighbor": f"{PEAK} --neighbor random-keys --fault-duration 10s"
    " --tuning store.key_filter_size_bytes=500000",
    "guest/json-ledger": f"{PEAK} --guest json-ledger",
    "guest/fraud": f"{PEAK} --guest fraud",
    "guest/poison": f"{PEAK} --guest digest --poison",
    "size/record-1KiB": "--rate 50000 --agents 12 --record-size 1KiB",
    "size/record-64KiB": "--rate 1000 --agents 12 --record-size 64KiB",
    "size/state-1MB": f"{PEAK} --guest digest --state-size 1MB --large-workloads 1000",
    "size/state-100MB": f"{PEAK} --guest digest --state-size 100MB",
    **{f"fault/{fault}": f"{FLEET} --fault {fault}" for fault in FAULTS},
    "fault/kill-all-agents-but-one": "--rate 100000 --agents 100 --fault kill-all-agents-but-one",
    "fault/freeze-large-agent": f"{PEAK} --workloads 100000 --fault freeze-agent",
    **{
        f"fault/mixed-{fault}": f"{PEAK} --profile mixed --disturb-after 6s --fault {fault}"
        for fault in ("freeze-agent", "freeze-log-leader")
    },
    "fault/large-state": f"{FLEET} --fault kill-owner-and-standby {LARGE_STATE}",
    "fault/lagging-snapshot": f"{PEAK} --workloads 1 --disturb-after 6100ms"
    " --fault kill-owner-and-standby --tuning agent.min_snapshot_interval_inputs=2200000",
    "snapshot/one-shard": f"--rate 30000 --shards 1 --agents 4 --workloads 1667 {LARGE_STATE}"
    " --tuning agent.max_snapshot_interval_inputs=15000",
    **{
        f"policy/{name}/{policy}": f"{options} --tuning dispatch.takeover_policy={policy}"
        for name, options in POLICY_LOADS.items()
        for policy in POLICIES
    },
    **{
        f"neighbor/{scale}x/{load}": f"{PEAK} --neighbor {load} --neighbor-scale {scale}"
        for scale in (1, 10)
        for load in NEIGHBOR_LOADS
        if (scale, load) != (10, "idle-workloads")
    },
    "neighbor/one-agent": "--rate 250000 --agents 1 --neighbor new-keys"
    " --tuning memory.budget_bytes=6000000000",
    "mixed/peak": f"{PEAK} --profile mixed",
    "mixed/shared-producer": f"{PEAK} --profile mixed --shared-producer",
    "random": "--profile random --agents 12",
    "soak/mixed": f"{PEAK} --profile mixed --duration 30m --audit-horizon 2m",
    "soak/30-minutes": "--rate 250000 --agents 300 --duration 30m --audit-horizon 2m",
}


def merge_options(text: str) -> list[str]:
    """Returns the words of `text`, with only the last occurrence of each option."""
    options = {option.split()[0]: option for option in f" {text}".split(" --")[1:]}
    return [word for option in options.values() for word in f"--{option}".split()]


def run_case(name: str, arguments: argparse.Namespace) -> Report | None:
    """Returns the report of one run, also if it has violations, or `None` if the run failed."""
    options = merge_options(f"{CASES[name]} {arguments.options}")
    for option, value in [
        ("--duration", arguments.duration),
        ("--fault-duration", arguments.fault_duration),
        ("--warmup", arguments.warmup),
        ("--librdkafka", arguments.librdkafka),
    ]:
        if value and option not in options:
            options += [option, value]
    if name == "random":
        # A run that fails prints no report, and so no seed.
        options += ["--seed", str(random.getrandbits(32))]
    if not arguments.summary:
        print(f"{name}: tailfold bench {' '.join(options)}", file=sys.stderr)
    timeout = ["timeout", "--kill-after=5s", arguments.timeout]
    # A run that times out does not delete its cluster's files.
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        result = subprocess.run(
            [*timeout, arguments.binary, "bench", "--json", *options],
            capture_output=True,
            text=True,
            env=os.environ | {"TMPDIR": directory},
        )
    if not result.stdout:
        details = f"returncode={result.returncode} {result.stderr[-160:]!r}"
        print(f"{name} failed: {' '.join(options)}: {details}", flush=True)
        return None
    return {"case": name, "options": options, **json.loads(result.stdout)}


def format_summary(report: Report) -> str:
    """Returns one line with the fields that docs/internals/benchmarks.md lists."""

    def format_values(*values: float | None) -> str:
        return "/".join(
            "-"
            if value is None
            else f"{round(value, 3 if value < 2 else 1 if value < 100 else 0):.10g}"
            for value in values
        )

    def get_percentiles(latency_ms: Report) -> list[float]:
        return [latency_ms[name] for name in ("p50", "p99", "p999")]

    fields = {
        "violations": [report["violation_count"]],
        "k/s": [report["inputs_per_s"] / 1000],
        "stall": [report["max_stall_ms"]],
        "events": [report[f"{event}_count"] for event in ("election", "move", "hedge")],
    }
    disturbance, neighbor = report.get("disturbance"), report.get("neighbor")
    if resources := report.get("resources"):
        fields["late%"] = [100 * (1 - report["on_time_share"])]
        fields["ms"] = [*get_percentiles(report["latency_ms"]), report["latency_ms"]["max"]]
        fields["busy%"] = [100 * resources["by_role"]["agent"]["utilization"]]
        fields["folds"] = [resources["folds_per_input"]]
        fields["bytes"] = [resources["by_role"]["log"]["written_bytes_per_input"]]
    elif not disturbance:
        fields["ms"] = get_percentiles(report["latency_ms"])
        fields["cpu"] = [report["cpu_s_per_million"]]
        fields["bytes"] = [report.get("written_bytes_per_input")]
        fields["GB"] = [report["servers"]["peak_private_memory_bytes"] / 1e9]
    elif not neighbor:
        fields["p99"] = [
            disturbance.get(f"{part}p99_ms") for part in ("normal_", "", "unaffected_")
        ]
        fields["recovery"] = [disturbance["recovery_ms"]]
        fields["affected"] = [disturbance["affected_workload_count"]]
    else:
        usages = [report["servers"]["by_role"][role] for role in ("log", "agent", "gateway")]
        fields["p99"] = [disturbance["normal_p99_ms"], disturbance["p99_ms"]]
        fields["GB"] = [usage["peak_process_memory_bytes"] / 1e9 for usage in usages]
        fields["requests"] = [neighbor["success_count"], neighbor["failure_count"]]
    if report.get("query_latency_ms"):
        fields["query"] = get_percentiles(report["query_latency_ms"])
    pairs = (f"{name}={format_values(*values)}" for name, values in fields.items())
    return " ".join([report["case"], *pairs])


def run_cases(names: list[str], arguments: argparse.Namespace) -> dict[str, list[Report]]:
    """Returns the reports of the runs that neither failed nor were skipped for the time limit."""
    deadline = time.monotonic() + arguments.time_limit_s
    reports_by_case: dict[str, list[Report]] = {}
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    with open(arguments.output_directory / "results.jsonl", "a") as results:
        for index, name in enumerate(names):
            if time.monotonic() > deadline:
                print(f"skipped {len(names) - index} runs after --time-limit-s")
                break
            if report := run_case(name, arguments):
                reports_by_case.setdefault(name, []).append(report)
                print(json.dumps(report), file=results, flush=True)
                if arguments.summary:
                    print(format_summary(report), flush=True)
    return reports_by_case


def format_range(values: list[float | None], precision: int) -> str:
    """Formats the lowest and the highest of `values`, ignoring `None`."""
    known = [value for value in values if value is not None]
    bounds = [f"{select(known):,.{precision}f}" for select in (min, max) if known]
    return " to ".join(dict.fromkeys(bounds))


def get_recovery_ms(report: Report) -> float:
    """Returns infinity if the p99 was not normal again before the end of the run."""
    recovery_ms = report["disturbance"]["recovery_ms"]
    return math.inf if recovery_ms is None else float(recovery_ms)


LOAD_COLUMNS: list[Column] = [
    ("Inputs/s", 0, lambda report: report["inputs_per_s"]),
    ("On time %", 3, lambda report: 100 * report.get("on_time_share", math.nan)),
    ("p50 ms", 2, lambda report: report["latency_ms"]["p50"]),
    ("p99 ms", 1, lambda report: report["latency_ms"]["p99"]),
    ("p99.9 ms", 1, lambda report: report["latency_ms"]["p999"]),
    ("Stall ms", 0, lambda report: report["max_stall_ms"]),
    ("CPU s/million", 1, lambda report: report["cpu_s_per_million"]),
    ("Cores", 2, lambda report: report["servers"]["cores"]),
    ("Memory GB", 1, lambda report: report["servers"]["peak_private_memory_bytes"] / 1e9),
    ("Violations", 0, lambda report: report["violation_count"]),
]
DISTURBANCE_COLUMNS: list[Column] = [
    ("Stall ms", 0, lambda report: report["max_stall_ms"]),
    ("Stall afterward ms", 0, lambda report: report["disturbance"]["max_stall_after_end_ms"]),
    ("Recovery ms", 0, get_recovery_ms),
    ("Normal p99 ms", 1, lambda report: report["disturbance"]["normal_p99_ms"]),
    ("Disturbed p99 ms", 1, lambda report: report["disturbance"]["p99_ms"]),
    ("Unaffected p99 ms", 1, lambda report: report["disturbance"]["unaffected_p99_ms"]),
    ("Unaffected stall ms", 0, lambda report: report["disturbance"]["unaffected_max_stall_ms"]),
    ("Elections", 0, lambda report: report["election_count"]),
    ("Moves", 0, lambda report: report["move_count"]),
    ("Hedges", 0, lambda report: report["hedge_count"]),
]


def format_table(reports_by_case: dict[str, list[Report]], columns: list[Column]) -> str:
    rows = [["Case", *(title for title, _, _ in columns)], ["---"] * (len(columns) + 1)]
    for name, reports in reports_by_case.items():
        cells = [format_range(list(map(get, reports)), precision) for _, precision, get in columns]
        rows.append([name, *cells])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def format_random_summary(reports: list[Report]) -> str:
    """Returns the distribution of the longest stall over the seeds, and the ten worst seeds."""
    reports = sorted(reports, key=lambda report: report["max_stall_ms"])
    stalls_ms = [round(report["max_stall_ms"]) for report in reports]
    median_ms, p90_ms = (stalls_ms[len(stalls_ms) * percent // 100] for percent in (50, 90))

    def list_seeds(is_selected: Callable[[Report], bool]) -> list[int]:
        return [report["settings"]["seed"] for report in reports if is_selected(report)]

    worst = zip(list_seeds(lambda _: True)[::-1][:10], stalls_ms[::-1], strict=False)
    return "\n".join(
        [
            f"{len(reports)} seeds: longest stall of {median_ms} ms at the median,"
            f" {p90_ms} ms at p90 and {stalls_ms[-1]} ms at most",
            f"worst seeds: {', '.join(f'{seed} ({stall_ms} ms)' for seed, stall_ms in worst)}",
            f"with a violation: {list_seeds(lambda report: report['violation_count'] > 0)}",
            f"over budget: {list_seeds(lambda report: not report['memory']['is_within_budgets'])}",
        ]
    )


def draw_plot(reports: list[Report]) -> str:
    """Returns an SVG plot of latency, on a logarithmic axis, against the scheduled rate."""
    left, right, top, bottom = 70, 690, 40, 360
    series = [("p50", "p50", "#0072b2"), ("p99", "p99", "#d55e00"), ("p999", "p99.9", "#7a7a7a")]
    latencies = [report["latency_ms"][key] for report in reports for key, _, _ in series]
    min_exponent = math.floor(math.log10(min(latencies)))
    max_exponent = math.floor(math.log10(max(latencies))) + 1
    max_rate: int = (
        math.ceil(max(report["settings"]["rate"] for report in reports) / 250e3) * 250_000
    )

    def scale_rate(rate: float) -> float:
        return round(left + (right - left) * rate / max_rate, 1)

    def scale_latency(latency_ms: float) -> float:
        fraction = (math.log10(latency_ms) - min_exponent) / (max_exponent - min_exponent)
        return round(bottom - (bottom - top) * fraction, 1)

    def draw_text(x: float, y: float, text: str, anchor: str, color: str = "#222") -> str:
        return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{color}">{text}</text>'

    elements = [
        '<rect width="100%" height="100%" fill="white"/>',
        draw_text(left, 22, "Latency from scheduled send to output receipt (ms)", "start"),
        draw_text((left + right) / 2, bottom + 45, "Scheduled inputs per second", "middle"),
    ]
    for exponent in range(min_exponent, max_exponent + 1):
        y = scale_latency(10**exponent)
        elements.append(f'<path d="M{left} {y}H{right}" stroke="#ddd"/>')
        elements.append(draw_text(left - 8, y + 4, f"{10**exponent:,}", "end"))
    for rate in range(0, max_rate + 1, 250_000):
        elements.append(f'<path d="M{scale_rate(rate)} {top}V{bottom}" stroke="#ddd"/>')
        elements.append(draw_text(scale_rate(rate), bottom + 20, f"{rate:,}", "middle"))
    for index, (key, label, color) in enumerate(series):
        points = [
            (scale_rate(report["settings"]["rate"]), scale_latency(report["latency_ms"][key]))
            for report in reports
        ]
        path = " ".join(f"{x},{y}" for x, y in points)
        elements.append(
            f'<polyline points="{path}" fill="none" stroke="{color}" stroke-width="2"/>'
        )
        elements += [f'<circle cx="{x}" cy="{y}" r="3" fill="{color}"/>' for x, y in points]
        elements.append(draw_text(right - 60 * (2 - index), 22, label, "end", color))
    header = '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 730 420" font-size="13"'
    return "\n".join([header + ' font-family="sans-serif">', *elements, "</svg>\n"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"cases: {' '.join(CASES)}")
    parser.add_argument("patterns", nargs="+", help="cases to run, such as 'load/*' or '*'")
    parser.add_argument("--binary", default="target/release/tailfold")
    parser.add_argument("--output-directory", type=Path, default=Path("target/benchmarks"))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--duration", default="20s")
    for option in ("--fault-duration", "--warmup", "--librdkafka"):
        parser.add_argument(option, help="passed to `bench`, unless the case sets it")
    parser.add_argument("--options", default="", help="replace or extend those of each case")
    parser.add_argument("--timeout", default="1h", help="for each run, such as 90s")
    parser.add_argument("--time-limit-s", type=float, default=math.inf, help="skips later runs")
    parser.add_argument("--summary", action="store_true", help="prints a line for each run")
    arguments = parser.parse_args()
    for pattern in arguments.patterns:
        if not fnmatch.filter(CASES, pattern):
            parser.error(f"no case matches pattern={pattern!r}")
    if arguments.repeats < 1:
        parser.error("--repeats must be at least 1")
    matches = (name for pattern in arguments.patterns for name in fnmatch.filter(CASES, pattern))
    names = list(dict.fromkeys(matches)) * arguments.repeats

    reports_by_case = run_cases(names, arguments)
    if not arguments.summary:
        print(format_table(reports_by_case, LOAD_COLUMNS))
    disturbed_cases = {
        name: reports for name, reports in reports_by_case.items() if "disturbance" in reports[0]
    }
    if disturbed_cases and not arguments.summary:
        print(f"\n{format_table(disturbed_cases, DISTURBANCE_COLUMNS)}")

    if "random" in reports_by_case:
        print(f"\n{format_random_summary(reports_by_case['random'])}")

    worst_load_reports = [
        max(reports, key=lambda report: report["latency_ms"]["p99"])
        for name, reports in reports_by_case.items()
        if name.startswith("load/")
    ]
    if worst_load_reports:
        plot_path = arguments.output_directory / "latency-against-load.svg"
        plot_path.write_text(draw_plot(worst_load_reports))
    if any(report["violation_count"] for reports in reports_by_case.values() for report in reports):
        sys.exit("at least one run had a violation; see results.jsonl")
    if sum(map(len, reports_by_case.values())) < len(names):
        sys.exit(1)


if __name__ == "__main__":
    main()

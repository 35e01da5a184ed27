#!/usr/bin/env python3
"""Runs the benchmark matrix with fresh seeds and prints a Markdown table.

Each result is appended to OUTPUT_DIRECTORY/results.jsonl. The `load` group also draws
OUTPUT_DIRECTORY/latency-against-load.svg from the worst run at each rate.
"""

import argparse
import fnmatch
import json
import math
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

Report = dict[str, Any]
# The title, the number of decimals and the accessor.
Column = tuple[str, int, Callable[[Report], float | None]]

PEAK = "--rate 250000 --agents 12"
FLEET = "--rate 250000 --agents 100"
LOAD_RATES = [1, 50, 250, 500, 1000, 1500, 2000, 2500]
FAULTS = [
    "freeze-agent",
    "kill-agent",
    "drain-agent",
    "restart-log-node",
    "freeze-log-follower",
    "slow-log-follower-disk",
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
CASES = {
    **{f"load/{rate}k": f"--rate {rate * 1000} --agents 12" for rate in LOAD_RATES},
    "saturation/1250k": "--rate 1250000 --agents 12 --duration 40s",
    "saturation/2000k": "--rate 2000000 --agents 12 --duration 40s",
    "peak/zipf": "--rate 250000 --agents 300 --duration 60s",
    "peak/uniform": "--rate 250000 --agents 300 --duration 60s --distribution uniform",
    "peak/one-merchant": f"{PEAK} --workloads 1",
    "peak/burst": f"{PEAK} --burst 10s",
    "peak/audit": f"{PEAK} --audit-rate 10",
    "peak/catch-up": f"{PEAK} --catch-up",
    "peak/idle": "--rate 0 --agents 300 --warmup 10s",
    "http/lines": f"{PEAK} --protocol http-lines",
    "http/single": "--rate 20000 --agents 12 --protocol http-single --connections 256"
    " --distribution uniform",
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
    "mixed/peak": f"{PEAK} --profile mixed --duration 60s",
    "soak/mixed": f"{PEAK} --profile mixed --duration 30m --audit-horizon 2m",
    "soak/30-minutes": "--rate 250000 --agents 300 --duration 30m --audit-horizon 2m",
}


def run_case(binary: str, name: str, duration: str) -> Report:
    """Returns the report of one run, also if it has violations."""
    options = CASES[name].split()
    if "--duration" not in options:
        options += ["--duration", duration]
    print(f"{name}: tailfold bench {' '.join(options)}", file=sys.stderr)
    result = subprocess.run([binary, "bench", "--json", *options], stdout=subprocess.PIPE)
    if not result.stdout:
        sys.exit(f"case {name} failed with returncode={result.returncode}")
    return {"case": name, "options": options, **json.loads(result.stdout)}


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
    arguments = parser.parse_args()
    for pattern in arguments.patterns:
        if not fnmatch.filter(CASES, pattern):
            parser.error(f"no case matches pattern={pattern!r}")
    if arguments.repeats < 1:
        parser.error("--repeats must be at least 1")
    reports_by_case: dict[str, list[Report]] = {
        name: []
        for name in CASES
        if any(fnmatch.fnmatch(name, pattern) for pattern in arguments.patterns)
    }

    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    with open(arguments.output_directory / "results.jsonl", "a") as results:
        for _ in range(arguments.repeats):
            for name, reports in reports_by_case.items():
                reports.append(run_case(arguments.binary, name, arguments.duration))
                print(json.dumps(reports[-1]), file=results, flush=True)
    print(format_table(reports_by_case, LOAD_COLUMNS))
    disturbed_cases = {
        name: reports for name, reports in reports_by_case.items() if "disturbance" in reports[0]
    }
    if disturbed_cases:
        print(f"\n{format_table(disturbed_cases, DISTURBANCE_COLUMNS)}")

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


if __name__ == "__main__":
    main()

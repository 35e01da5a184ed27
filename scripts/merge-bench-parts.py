#!/usr/bin/env python3
"""Combines the JSON reports of `tailfold bench --part`, and prints the result of the whole load.

Counts and shares are exact. A percentile is that of the worst part, and the resources are those
that part 0 measured. Exits with 1 if a part is missing, is incomplete or had a violation.
"""

import argparse
import json
import sys
from pathlib import Path
from typing import Any

Report = dict[str, Any]


def compute_on_time_share(seconds: list[Report]) -> float:
    scheduled_count = sum(second["scheduled_count"] for second in seconds)
    on_time_count = sum(second["scheduled_count"] * second["on_time_share"] for second in seconds)
    return float(on_time_count / scheduled_count) if scheduled_count else 1.0


def merge_seconds(seconds: list[Report]) -> Report:
    return {
        "time_s": seconds[0]["time_s"],
        "inputs_per_s": sum(second["inputs_per_s"] for second in seconds),
        "on_time_share": compute_on_time_share(seconds),
        "p99_ms": max(second["p99_ms"] for second in seconds),
        "agent_utilization": seconds[0]["agent_utilization"],
    }


def merge_reports(reports: list[Report]) -> Report:
    """`reports` has one report for each part, in order."""
    timelines = [report["timeline"] for report in reports]
    summed_fields = ["inputs_per_s", "violation_count", "input_count", "unsent_input_count"]
    return {
        "on_time_share": compute_on_time_share([second for part in timelines for second in part]),
        **{name: sum(report[name] for report in reports) for name in summed_fields},
        "is_complete": all(report["is_complete"] for report in reports),
        "latency_ms": {
            name: max(report["latency_ms"][name] for report in reports)
            for name in reports[0]["latency_ms"]
        },
        "max_stall_ms": max(report["max_stall_ms"] for report in reports),
        "settings": reports[0]["settings"],
        "resources": reports[0].get("resources"),
        "timeline": [merge_seconds(list(seconds)) for seconds in zip(*timelines, strict=True)],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+", type=Path, metavar="REPORT")
    reports = [json.loads(path.read_text()) for path in parser.parse_args().paths]
    if not all(report["settings"]["part"] for report in reports):
        sys.exit("a report is of a run without --part")
    reports.sort(key=lambda report: report["settings"]["part"]["index"])
    parts = [(report["settings"]["seed"], report["settings"]["part"]) for report in reports]
    count = len(reports)
    if parts != [(parts[0][0], {"index": index, "count": count}) for index in range(count)]:
        sys.exit(f"expected each part of one seed once, but the reports have {parts}")
    merged = merge_reports(reports)
    print(json.dumps(merged))
    sys.exit(1 if merged["violation_count"] or not merged["is_complete"] else 0)


if __name__ == "__main__":
    main()

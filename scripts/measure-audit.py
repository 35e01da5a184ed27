#!/usr/bin/env python3
"""Times state queries at random offsets of one workload of a running `tailfold dev` cluster.

Usage: scripts/measure-audit.py DATA_DIR APP KEY [QUERY_COUNT]

The gateway compares each replay with the committed outputs and chain hashes. This script also asks
for each state by time, and checks that the answer by offset for that state is identical.
"""

import json
import random
import sys
import time
import urllib.parse
import urllib.request
from pathlib import Path
from typing import Any


def main() -> None:
    if len(sys.argv) not in (4, 5):
        sys.exit(__doc__)
    cluster = json.loads((Path(sys.argv[1]) / "cluster.json").read_text())
    app, key = (urllib.parse.quote(name, safe="") for name in sys.argv[2:4])
    query_count = int(sys.argv[4]) if len(sys.argv) == 5 else 300
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    opener.addheaders = [("Authorization", f"Bearer {cluster['token']}")]

    def fetch_json(suffix: str) -> dict[str, Any]:
        with opener.open(f"{cluster['url']}/v1/apps/{app}/workloads/{key}{suffix}") as response:
            return dict(json.load(response))

    first, last = fetch_json("/state?offset=earliest")["offset"], fetch_json("/state")["offset"]
    latencies_ms = []
    for _ in range(query_count):
        timestamp = fetch_json(f"/inputs?from={random.randrange(first, last)}&limit=1")["timestamp"]
        start = time.perf_counter()
        by_time = fetch_json(f"/state?time={timestamp}")
        latencies_ms.append((time.perf_counter() - start) * 1000)
        by_offset = fetch_json(f"/state?offset={by_time['offset']}")
        if by_offset != by_time:
            sys.exit(f"the answers differ: by_time={by_time}, by_offset={by_offset}")
    latencies_ms.sort()
    percentiles = {
        name: round(latencies_ms[int(fraction * (query_count - 1))], 1)
        for name, fraction in [("p50", 0.5), ("p99", 0.99), ("max", 1)]
    }
    print(json.dumps({"input_count": last - first, "latency_ms": percentiles}))


if __name__ == "__main__":
    main()

"""Times the client against the cluster of `tailfold dev`, and checks every output's position.

python clients/python/benchmark.py [DATA_DIR]
"""

import secrets
import statistics
import sys
import time
from collections import Counter
from pathlib import Path

from tailfold import Client, Record

MODULE = Path(__file__).parents[2] / "examples/modules/counter.wasm"
RECORD_COUNT = 500_000
SINGLE_APPEND_COUNT = 1000


def print_rate(name: str, record_count: int, start_s: float) -> None:
    print(f"{name}: {record_count / (time.perf_counter() - start_s):,.0f} records/s")


def main() -> None:
    client = Client.from_dev_cluster(*sys.argv[1:2])
    app = f"python-benchmark-{secrets.token_hex(4)}"
    client.deploy(app, MODULE.read_bytes())
    records = [
        Record(f"m{index % 1000}", secrets.token_bytes(128)) for index in range(RECORD_COUNT)
    ]

    latencies_ms = []
    for record in records[:SINGLE_APPEND_COUNT]:
        start_s = time.perf_counter()
        client.append(app, record.key, record.data)
        latencies_ms.append(1000 * (time.perf_counter() - start_s))
    percentiles = statistics.quantiles(latencies_ms, n=100)
    print(f"append: p50 {percentiles[49]:.2f} ms, p99 {percentiles[98]:.2f} ms")

    start_s = time.perf_counter()
    client.append_many(app, records)
    print_rate("append_many", RECORD_COUNT, start_s)

    start_s = time.perf_counter()
    with client.create_producer(app) as producer:
        for record in records:
            producer.send(record.key, record.data)
    print_rate("Producer.send", RECORD_COUNT, start_s)

    expected_count = SINGLE_APPEND_COUNT + 2 * RECORD_COUNT
    next_offsets: Counter[str] = Counter()
    start_s = time.perf_counter()
    for batch in client.subscribe(app):
        for output in batch.outputs:
            assert output.offset == next_offsets[output.key], output
            next_offsets[output.key] += 1
        if next_offsets.total() >= expected_count:
            break
    print_rate("subscribe", expected_count, start_s)


if __name__ == "__main__":
    main()

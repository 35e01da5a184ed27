"""The example consumer, killed at random times while outputs arrive."""

import contextlib
import json
import os
import random
import sqlite3
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from conftest import REPOSITORY, wait_until

from tailfold import Client, Record

CONSUMER = REPOSITORY / "examples/consumer/consumer.py"


def read_totals(database: Path) -> dict[str, tuple[int, int]]:
    with contextlib.closing(sqlite3.connect(database, timeout=60)) as connection:
        try:
            rows = connection.execute("SELECT merchant, approved_count, fee_total FROM totals")
        except sqlite3.OperationalError:
            return {}
        return {merchant: (count, fee_total) for merchant, count, fee_total in rows}


def test_counts_each_output_once_across_kills(
    client: Client, cluster: dict[str, Any], tmp_path: Path
) -> None:
    client.deploy("ledger", (REPOSITORY / "examples/modules/ledger.wasm").read_bytes())
    database = tmp_path / "totals.sqlite"
    command = [sys.executable, CONSUMER, cluster["url"], "ledger", database]
    environment = {**os.environ, "TAILFOLD_TOKEN": cluster["token"]}
    merchants = [f"m{index}" for index in range(20)]
    round_count, payments_per_round = 8, 250

    def append_payments(round_index: int) -> None:
        first_id = round_index * payments_per_round
        payments = [
            json.dumps({"type": kind, "payment_id": payment_id, "amount": 1000}).encode()
            for payment_id in range(first_id, first_id + payments_per_round)
            for kind in ("authorize", "capture")
        ]
        client.append_many("ledger", [Record(key, data) for key in merchants for data in payments])

    for round_index in range(round_count):
        append_payments(round_index)
        before = read_totals(database)
        with subprocess.Popen(command, env=environment) as process:
            try:
                wait_until(lambda before=before: read_totals(database) != before)
                time.sleep(random.uniform(0, 0.02))
            finally:
                process.kill()

    payment_count = round_count * payments_per_round
    wait_until(
        lambda: all(
            client.describe_workload("ledger", key).output_tail == 2 * payment_count
            for key in merchants
        )
    )
    subprocess.run([*command, "--exit-when-caught-up"], env=environment, check=True)
    # The ledger's fee for a capture of 1000 is 2.9% plus 30.
    assert read_totals(database) == dict.fromkeys(
        merchants, (2 * payment_count, 59 * payment_count)
    )

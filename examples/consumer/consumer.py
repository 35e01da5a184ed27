"""Keeps each merchant's approved payments and fees in SQLite, exactly once.

The subscription's cursor is written in the same transaction as the totals. After a crash, the
database has both or neither, so the next run resumes where the totals end.

    TAILFOLD_TOKEN=... python consumer.py http://127.0.0.1:7400 ledger totals.sqlite
"""

import argparse
import contextlib
import json
import os
import sqlite3

from tailfold import Client, OutputBatch

SCHEMA = """
PRAGMA journal_mode = WAL;
CREATE TABLE IF NOT EXISTS cursors (app TEXT PRIMARY KEY, cursor TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS totals (
    merchant TEXT PRIMARY KEY, approved_count INTEGER NOT NULL, fee_total INTEGER NOT NULL
);
"""
ADD_PAYMENT = """
INSERT INTO totals VALUES (?, 1, ?) ON CONFLICT (merchant) DO UPDATE
SET approved_count = approved_count + 1, fee_total = fee_total + excluded.fee_total
"""


def load_cursor(database: sqlite3.Connection, app: str) -> str:
    with database:
        database.execute("INSERT OR IGNORE INTO cursors VALUES (?, '')", (app,))
        return str(
            database.execute("SELECT cursor FROM cursors WHERE app = ?", (app,)).fetchone()[0]
        )


def apply_batch(database: sqlite3.Connection, app: str, cursor: str, batch: OutputBatch) -> None:
    """Commits the effects of `batch`, which follows `cursor`, together with the cursor after it."""
    with database:
        update = "UPDATE cursors SET cursor = ? WHERE app = ? AND cursor = ?"
        if database.execute(update, (batch.cursor, app, cursor)).rowcount != 1:
            raise RuntimeError(f"another consumer has advanced the cursor of app={app!r}")
        for output in batch.outputs:
            if (
                output.data is not None
                and (receipt := json.loads(output.data))["status"] == "approved"
            ):
                database.execute(ADD_PAYMENT, (output.key, receipt.get("fee", 0)))


def main() -> None:
    parser = argparse.ArgumentParser(description="Keep each merchant's totals in SQLite.")
    parser.add_argument("url", help="the gateway")
    parser.add_argument("app", help="an application that runs the example ledger on JSON inputs")
    parser.add_argument("database", help="the SQLite file")
    parser.add_argument("--ca-file", help="trusted-cas.pem, for an HTTPS gateway")
    parser.add_argument("--exit-when-caught-up", action="store_true")
    arguments = parser.parse_args()
    if not (token := os.environ.get("TAILFOLD_TOKEN")):
        parser.error("set TAILFOLD_TOKEN to a token with the consumer role")

    database = sqlite3.connect(arguments.database)
    database.executescript(SCHEMA)
    cursor = load_cursor(database, arguments.app)
    client = Client(arguments.url, token, ca_file=arguments.ca_file)
    for batch in client.subscribe(arguments.app, cursor, follow=not arguments.exit_when_caught_up):
        apply_batch(database, arguments.app, cursor, batch)
        cursor = batch.cursor


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        main()

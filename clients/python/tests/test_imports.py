"""The import of a history with its original times."""

import json
import secrets
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from conftest import COUNTER_MODULE

from tailfold import Client, TailfoldError


def test_imports_a_file_once_and_withholds_its_outputs(client: Client, tmp_path: Path) -> None:
    app, path = f"imported-{secrets.token_hex(4)}", tmp_path / "history.jsonl"
    time = datetime.now(UTC) - timedelta(days=100)
    client.deploy(app, COUNTER_MODULE.read_bytes(), starts_import=True)
    path.write_text(json.dumps({"merchant": 7, "at": str(time.replace(tzinfo=None))}))
    with pytest.raises(TailfoldError, match=r"line 1: .* no time zone"):
        client.import_file(app, path, key_field="merchant", time_field="at")
    for expected_count in [0, 1]:
        file = client.import_file(app, path, key_field="merchant", time_field="at", timezone="UTC")
        assert (file.record_count, file.skipped_count) == (1, expected_count)
    with pytest.raises(TailfoldError, match="not_found"):
        client.abandon_import_file(app, "1")
    with pytest.raises(TailfoldError, match="is importing its history"):
        client.append(app, "7", b"early")

    assert client.finish_import(app, time) == time
    client.call(app, "7", b"live")
    imported, live = client.read_inputs(app, "7")
    assert (imported.timestamp, live.imported_at) == (time, None)
    assert imported.imported_at is not None
    assert client.get_state(app, "7", time=time).offset == 1
    for include_imported, expected in [(False, [False]), (True, [True, False])]:
        batches = client.subscribe(app, follow=False, include_imported=include_imported)
        assert [output.is_imported for batch in batches for output in batch.outputs] == expected

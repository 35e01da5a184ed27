"""The tokens of inputs, and the access log."""

import secrets
from datetime import UTC, datetime, timedelta

from conftest import COUNTER_MODULE

from tailfold import Client


def test_names_the_token_that_appended_and_read_an_input(client: Client) -> None:
    app, hour_ago = f"audited-{secrets.token_hex(4)}", datetime.now(UTC) - timedelta(hours=1)
    client.deploy(app, COUNTER_MODULE.read_bytes())
    client.append(app, "7", b"a")
    (record,) = client.read_inputs(app, "7")
    (entry,) = (entry for entry in client.read_access_log(from_time=hour_ago) if entry.app == app)
    assert (record.token, record.token_id) == ("admin", entry.token_id)
    assert (entry.token, entry.operation, entry.key) == ("admin", "inputs", "7")
    assert client.read_access_log(to_time=hour_ago) == []

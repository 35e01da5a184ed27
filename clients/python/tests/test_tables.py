"""Publishes, updates and reads tables."""

import pytest

from tailfold import Client, TailfoldError


def test_changes_and_reads_tables(client: Client, app: str) -> None:
    assert client.publish_table(app, "rates", b"code,rate\nEUR,1\nA&B,2\n", key_field="code") == 1
    assert client.publish_table(app, "model", bytes(300_000), format="raw") == 1
    assert client.update_table(app, "rates", [{"code": "USD", "rate": 3}], delete="A&B") == 2
    assert client.get_table_row(app, "rates", "USD") == {"code": "USD", "rate": 3}
    assert client.get_table_row(app, "rates", "A&B") is None
    assert client.update_table(app, "rates", delete=["EUR", "USD"]) == 3
    assert client.restore_table(app, "rates", 1) == 4
    assert client.get_table_row(app, "rates", "A&B") == {"code": "A&B", "rate": 2}
    assert [table["version"] for table in client.list_tables(app)] == [1, 4]
    assert [table["version"] for table in client.list_table_versions(app, "rates", 2)] == [4, 3]
    with pytest.raises(TailfoldError, match="absent"):
        client.update_table(app, "absent", delete="EUR")


def test_an_update_takes_one_row_or_text(client: Client, app: str) -> None:
    client.publish_table(app, "rates", b"code,rate\nEUR,1\n", key_field="code")
    client.update_table(app, "rates", {"code": "USD", "rate": 3})
    assert client.get_table_row(app, "rates", "USD") == {"code": "USD", "rate": 3}
    assert client.get_table_row(app, "rates", "rate") is None
    client.update_table(app, "rates", "code,rate\nGBP,4\n")
    assert client.get_table_row(app, "rates", "GBP") == {"code": "GBP", "rate": 4}


def test_a_missing_key_field_does_not_make_a_table_raw(client: Client, app: str) -> None:
    client.publish_table(app, "rates", b"code,rate\nEUR,1\n", key_field="code")
    with pytest.raises(TailfoldError, match="key_field"):
        client.publish_table(app, "rates", b"code,rate\nEUR,2\n")
    assert client.get_table_row(app, "rates", "EUR") == {"code": "EUR", "rate": 1}

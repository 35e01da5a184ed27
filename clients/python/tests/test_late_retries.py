"""Retries that follow another release, or that can outlast their idempotency key."""

import json
from collections.abc import Callable, Iterator
from functools import partial

import pytest
from conftest import COUNTER_MODULE, wait_until

from tailfold import Client, TailfoldError

MODULE = COUNTER_MODULE.read_bytes()


def delay_change(
    monkeypatch: pytest.MonkeyPatch, client: Client, send_change: Callable[[], object]
) -> Callable[[], bytes]:
    """Makes `send_change` time out, and returns a function that delivers its request."""
    send_request = client._transport.send_request
    delayed_requests: list[Callable[[], bytes]] = []

    def record_change(verb: str, *arguments: object, **options: object) -> bytes:
        if verb == "GET":
            return send_request(verb, *arguments, **options)
        delayed_requests.append(lambda: send_request(verb, *arguments, **options))
        raise TimeoutError("the caller has given up")

    monkeypatch.setattr(client._transport, "send_request", record_change)
    with pytest.raises(TimeoutError):
        send_change()
    monkeypatch.undo()
    return delayed_requests[0]


def fail_first_change(
    monkeypatch: pytest.MonkeyPatch,
    client: Client,
    before_retry: Callable[[], object],
    *,
    is_delivered: bool,
) -> None:
    """Makes the first request other than a read fail with an unknown outcome."""
    send_request = client._transport.send_request

    def break_connection(method: str, *arguments: object, **options: object) -> bytes:
        if method == "GET":
            return send_request(method, *arguments, **options)
        monkeypatch.setattr(client._transport, "send_request", send_request)
        if is_delivered:
            send_request(method, *arguments, **options)
        before_retry()
        raise TailfoldError("connection_failed", "the gateway has stopped")

    monkeypatch.setattr(client._transport, "send_request", break_connection)


@pytest.mark.parametrize("is_delivered", [False, True])
@pytest.mark.parametrize("method", ["deploy", "promote"])
def test_a_retried_release_undoes_no_later_one(
    client: Client, app: str, monkeypatch: pytest.MonkeyPatch, method: str, is_delivered: bool
) -> None:
    client.deploy(app, MODULE, gas_per_input=10**7, canary_key="a")

    def deploy_canary() -> None:
        client.deploy(app, MODULE, gas_per_input=10**8, canary_key="b")

    def send_release() -> int:
        return client.deploy(app, MODULE) if method == "deploy" else client.promote(app)

    fail_first_change(monkeypatch, client, deploy_canary, is_delivered=is_delivered)
    if is_delivered:
        assert send_release() == 3
    else:
        with pytest.raises(TailfoldError, match="no longer the latest"):
            send_release()
    deployments = json.loads(client._send_request("GET", f"/v1/apps/{app}/deployments"))
    assert len(deployments) == 3 + is_delivered
    assert deployments[-1]["canary"]


@pytest.mark.parametrize("method", ["deploy", "promote", "rollback", "pause", "resume", "skip"])
def test_an_abandoned_attempt_undoes_no_later_change(
    client: Client, app: str, monkeypatch: pytest.MonkeyPatch, method: str
) -> None:
    client.deploy(app, MODULE, gas_per_input=10**7, canary_key="a")
    client.append(app, "a", b"x")
    send_change = {
        "deploy": lambda: client.deploy(app, MODULE),
        "skip": lambda: client.resume(app, skip_input=True),
    }.get(method, lambda: getattr(client, method)(app))
    deliver_change = delay_change(monkeypatch, client, send_change)
    client.deploy(app, MODULE, gas_per_input=10**8, canary_key="b")
    (client.resume if method == "pause" else client.pause)(app)
    with pytest.raises(TailfoldError, match="had no effect"):
        deliver_change()
    assert len(json.loads(client._send_request("GET", f"/v1/apps/{app}/deployments"))) == 3
    assert (client.get_pause(app, "a") is None) == (method == "pause")


def test_an_abandoned_deployment_undoes_no_repetition_of_the_latest_one(
    client: Client, app: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    expected_id = client.deploy(app, MODULE, gas_per_input=10**7)
    for is_allowed in False, True:
        deploy_module = partial(
            client.deploy, app, MODULE, allow_state_change=is_allowed, allow_new_traps=is_allowed
        )
        deliver_change = delay_change(
            monkeypatch, client, partial(deploy_module, gas_per_input=10**8)
        )
        deliver_repetition = delay_change(monkeypatch, client, partial(client.deploy, app, MODULE))
        assert client.deploy(app, MODULE) == expected_id
        with pytest.raises(TailfoldError, match="had no effect"):
            deliver_change()
        # Replicas of a service can deploy the same module concurrently.
        assert json.loads(deliver_repetition())["deployment"] == expected_id
    assert client.deploy(app, MODULE, gas_per_input=10**8) == expected_id + 1


def test_an_abandoned_skip_has_no_effect_after_a_deployment(
    client: Client, app: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    client.pause(app, "a")
    client.append(app, "a", b"x")
    deliver_skip = delay_change(
        monkeypatch, client, lambda: client.resume(app, "a", skip_input=True)
    )
    client.deploy(app, MODULE, gas_per_input=10**7)
    with pytest.raises(TailfoldError, match="had no effect"):
        deliver_skip()
    assert client.get_pause(app, "a") is not None
    client.resume(app, "a", skip_input=True)
    assert client.get_pause(app, "a") is None


@pytest.fixture
def short_key_lifetime(client: Client) -> Iterator[None]:
    def set_lifetime(lifetime: str) -> None:
        body = json.dumps({"idempotency_key_lifetime": lifetime, "confirm_deletion": True})
        client._send_request("PUT", "/v1/retention", body.encode())

    set_lifetime("1s")
    yield
    set_lifetime("24h")


@pytest.mark.usefixtures("short_key_lifetime")
@pytest.mark.parametrize("method", ["append", "call"])
def test_no_retry_outlasts_its_idempotency_key(
    client: Client, app: str, monkeypatch: pytest.MonkeyPatch, method: str
) -> None:
    def wait_for_expiry() -> None:
        receipt = client.append(app, "m", b"probe", "probe")
        wait_until(lambda: client.append(app, "m", b"probe", "probe") != receipt)

    fail_first_change(monkeypatch, client, wait_for_expiry, is_delivered=True)
    with pytest.raises(TailfoldError, match="idempotency_key_lifetime") as failure:
        getattr(client, method)(app, "m", b"x")
    assert failure.value.outcome == "unknown"
    assert [record.data for record in client.read_inputs(app, "m")].count(b"x") == 1

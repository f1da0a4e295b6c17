"""An application that is gone, on real gateways. `near` serves it, and `dialler` plays its peer."""

import time
from typing import Any

import hitless
import pytest

_NGAP = 60


def _converse(near: Any, attach: Any, dialler: Any, protocol: int) -> tuple[Any, int]:
    application = attach(near.socket)
    association = dialler.dial()
    dialler.send(b"setup", association, payload_protocol=protocol)
    application.next(hitless.Message)
    application.client.await_acceptance(application.client.commit())
    return application, association


@pytest.mark.parametrize("protocol, setting, seconds", [(_NGAP, "", 4), (3, "absent_after_ms = 2000,", 2)])
def test_its_peer_is_told_and_its_messages_wait(
    near: Any, attach: Any, dialler: Any, protocol: int, setting: str, seconds: int
) -> None:
    near.edit('{ name = "app",', '{ name = "app", ' + setting)
    near.reload()
    application, association = _converse(near, attach, dialler, protocol)
    gone_at = time.monotonic()
    application.client.close()
    dialler.send(b"unread", association, payload_protocol=protocol)
    assert dialler.next(hitless.Down).reason == hitless.CloseReason.SHUTDOWN
    assert time.monotonic() - gone_at >= seconds
    dialler.client.connect([near.address], 7, context=2)
    assert dialler.next((hitless.Up, hitless.Answered)) == hitless.Answered(2, hitless.Answer.REFUSED)

    successor = attach(near.socket)
    assert successor.next(hitless.Message).payload == b"unread"
    assert successor.next(hitless.Down).reason == hitless.CloseReason.SHUTDOWN
    dialler.client.connect([near.address], 7, context=3)
    assert isinstance(dialler.next((hitless.Up, hitless.Answered)), hitless.Up)


@pytest.mark.parametrize("protocol, finishes", [(_NGAP, True), (3, False)])
def test_a_planned_restart_and_another_protocol_keep_their_associations(
    near: Any, attach: Any, dialler: Any, protocol: int, finishes: bool
) -> None:
    application, association = _converse(near, attach, dialler, protocol)
    if finishes:
        application.client.finish()
    application.client.close()
    time.sleep(6)
    dialler.send(b"later", association, payload_protocol=protocol)
    assert attach(near.socket).next((hitless.Message, hitless.Down)).payload == b"later"

"""An application starts while a machine is down, whatever its other endpoint is."""

import hitless
import pytest
from lab import TIMEOUT_S

_ADDRESSES = {"a": "203.0.113.1", "b": "203.0.113.2"}


@pytest.mark.parametrize("silent", [None, "203.0.113.9"])
def test_an_endpoint_may_be_silent(lab, name, silent):
    primary = lab.primary()
    standby = "b" if primary == "a" else "a"
    lab.kill(standby)
    try:
        endpoints = [lab.endpoint(primary), silent or _ADDRESSES[standby]]
        with hitless.Client(name, endpoints, key_file=lab.folder / "pair.key", pair="lab") as client:
            assert isinstance(client.receive(TIMEOUT_S)[0], hitless.Resumed)
    finally:
        lab.start(standby)
        lab.await_protection()

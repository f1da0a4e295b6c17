"""An application that is not told its pair starts while a machine is down, unless an endpoint is unaccounted for."""

import hitless
import pytest
from lab import TIMEOUT_S

_ADDRESSES = {"a": "203.0.113.1", "b": "203.0.113.2"}


@pytest.mark.parametrize("silent, outcome", [(None, hitless.Resumed), ("203.0.113.9", hitless.Reachability)])
def test_only_the_pairs_own_machine_may_be_silent(lab, name, silent, outcome):
    primary = lab.primary()
    standby = "b" if primary == "a" else "a"
    lab.kill(standby)
    try:
        endpoints = [lab.endpoint(primary), silent or _ADDRESSES[standby]]
        with hitless.Client(name, endpoints, key_file=lab.folder / "pair.key") as client:
            assert isinstance(client.receive(TIMEOUT_S)[0], outcome)
    finally:
        lab.start(standby)
        lab.await_protection()

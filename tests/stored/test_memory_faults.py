"""The memory of a real gateway fails under a message that it holds."""

import re

import hitless
import pytest
from site_of_three import TIMEOUT_S, Site, receive, until

_MESSAGE = b"a confirmed message, " * 10


def _damage(process, mask):
    """Hits every copy in the process's own memory, and returns how many there were."""
    hits = 0
    with open(f"/proc/{process}/maps") as maps, open(f"/proc/{process}/mem", "r+b", buffering=0) as memory:
        for start, end in re.findall(r"^(\w+)-(\w+) rw-p \w+ 00:00 0 *(?:\[heap\])?$", maps.read(), re.MULTILINE):
            start, size = int(start, 16), int(end, 16) - int(start, 16)
            if size > 1 << 28:  # A sanitizer's shadow.
                continue
            memory.seek(start)
            for found in re.finditer(_MESSAGE, memory.read(size)):
                memory.seek(start + found.start())
                hits += memory.write(bytes([_MESSAGE[0] ^ mask]))
    return hits


@pytest.mark.parametrize("mask, primary", [(0x01, "a"), (0xFF, "b")])
def test_application_gets_the_message_as_it_arrived(tmp_path_factory, mask, primary):
    with Site(tmp_path_factory.mktemp("m")) as site:
        site.start("arbiter", "a", "b", "peer")
        until(lambda: site.ask("a", "status").get("protected"))
        with site.attach("peer") as peer:
            (up,) = receive(peer, hitless.Up)
            with site.attach("a", "b") as application:
                peer.send(hitless.Message(up.association, _MESSAGE), TIMEOUT_S)
                receive(application, hitless.Message)
            assert _damage(site.processes["a"].pid, mask) > 0
            with site.attach("a", "b") as application:
                assert [each.payload for each in receive(application, hitless.Message)] == [_MESSAGE]
            assert site.ask(primary, "status")["role"] == "primary"

"""A spool with bad blocks is set aside as far as it can be read, and released."""

import lab as labs
import pytest
from lab import TIMEOUT_S, eventually
from test_spools import READER, gateway, spools  # noqa: F401


@pytest.fixture(autouse=True)
def wide_window(monkeypatch):
    monkeypatch.setattr(labs, "_SINGLE", labs._SINGLE.replace("65536", "2097152"))


def test_what_can_be_read_of_a_damaged_spool_is_set_aside_only_once(lab, run, peer, port, aside):
    first, association = run(READER), peer.connect(port)
    first.stop()
    for number in range(500):
        peer.send(association, (b"record %d." % number).ljust(1000))
    eventually(lambda: lab.status("t")["counters"]["sctp"]["messages_received"] == 500)
    lab.processes["t"].terminate()
    lab.processes["t"].wait(TIMEOUT_S)
    (file,) = [each for each in (lab.folder / "t/state/spool").iterdir() if b"record 499." in each.read_bytes()]
    file.write_bytes(file.read_bytes().replace(b"record 25", b"bad block"))  # more than its parity can restore
    lab.start("t")

    second = run(READER)
    eventually(lambda: "damaged spool is set aside" in second.log())
    eventually(lambda: all(each["messages"] < 500 for each in spools(lab)))
    second.stop()
    assert aside.items()
    aside.command("drop", "--all")
    third = run(READER)
    peer.send(peer.connect(port), b"later")
    third.await_saying("read")
    assert aside.payloads("state_lost") == []

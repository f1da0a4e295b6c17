"""A successor sees each message's stream sequence number as it was on the wire."""

from collections.abc import Callable

import hitless
import pytest
from lab import Lab, Peer, Program, eventually
from test_resets import Run

# It answers with the message and its number, and holds one that it is told to.
NUMBERS = """
door = listening(); door.setsockopt(socket.IPPROTO_SCTP, 32, 1)  # SCTP_RECVRCVINFO
ours = door.accept()[0]
while (got := ours.recvmsg(100, 100))[0]:
    if got[0] == %r: say("held")
    else: ours.send(got[0] + b" %%d" %% int.from_bytes(got[1][0][2][2:4], sys.byteorder))
time.sleep(100)
"""
BY_KEY = "--answer-key", "0:2"


@pytest.mark.parametrize("end", [Program.stop, Program.crash, Program.kill], ids=["stop", "crash", "kill"])
def test_they_go_on_for_each_stream_and_leave_unordered_messages_out(
    run: Run, peer: Peer, port: int, end: Callable[[Program], None]
) -> None:
    program, association = run(NUMBERS % b"", *BY_KEY), peer.connect(port)
    for turn in range(3):
        for stream in 0, 1, 1:
            peer.send(association, b"s%d" % stream, stream=stream)
        peer.send(association, b"un", unordered=True)
        expected = [b"s0 %d" % turn, b"s1 %d" % (2 * turn), b"s1 %d" % (2 * turn + 1), b"un 0"]
        assert sorted(peer.await_messages(4 * turn + 4)[-4:]) == expected
        end(program)
        program = run(NUMBERS % b"", *BY_KEY)


def test_a_message_that_is_given_again_keeps_its_number(run: Run, peer: Peer, port: int) -> None:
    first, association = run(NUMBERS % b"bb", *BY_KEY), peer.connect(port)
    for each in b"aa", b"bb", b"cc":
        peer.send(association, each)
    peer.await_messages(2)
    first.crash()
    peer.send(association, b"dd")
    run(NUMBERS % b"", *BY_KEY)
    assert peer.await_messages(4) == [b"aa 0", b"cc 2", b"bb 1", b"dd 3"]


def test_they_leave_the_table_with_their_association(run: Run, peer: Peer, port: int, lab: Lab, name: str) -> None:
    def entries() -> int:
        with hitless.Client(name, [lab.endpoint("a"), lab.endpoint("b")], pair="lab") as client:
            resumed = eventually(lambda: [each for each in client.receive(0.1) if isinstance(each, hitless.Resumed)])
            return len(resumed[0].table)

    program, association = run(NUMBERS % b"", *BY_KEY), peer.connect(port)
    peer.send(association, b"aa")
    peer.await_messages(1)
    program.stop()
    assert entries() == 1
    program = run((NUMBERS % b"").replace("time.sleep", "say('ended'); time.sleep"), *BY_KEY)
    peer.client.shutdown(association)
    program.await_saying("ended")
    program.stop()
    assert entries() == 0

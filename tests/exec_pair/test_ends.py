"""A program that has lost its place is not told that a stream has ended well if the rest of that is its successor's."""

import errno
import signal
import time

import hitless
import pytest
from lab import BY_CALL, eventually

SHUTDOWN_EVENT, COMM_LOST, SHUTDOWN_COMP = "event", "1", "3"
# It reads one message, and the rest only when it is told to.
READER = """
signal.signal(signal.SIGTERM, lambda *_: say("stopped"))
ours = door = listening(kind=socket.%s)
ours.setsockopt(socket.IPPROTO_SCTP, 11, bytes([0, 1, 0, 0, 0, 1]))  # SCTP_EVENTS: associations and shutdowns
if ours.type == socket.SOCK_STREAM:
    ours = ours.accept()[0]
ours.recv(100), say("read", ours.recv(2000)[:1])
sys.stdin.readline()
door.getsockname()  # The sidecar has finished its turn.
try:
    while (got := ours.recvmsg(2000))[0]:
        if got[2] & 0x8000:  # MSG_NOTIFICATION
            say("end", got[0][8] if got[0][0] == 1 else "event")
    say("end", "of file")
except OSError as error:
    say("end", error.errno)
time.sleep(100)
"""


def send_and_shut_down(program, peer, port, count):
    association = peer.connect(port)
    for _ in range(count):
        peer.send(association, bytes(1000))
    peer.client.shutdown(association)
    eventually(lambda: peer.of(hitless.Down))
    program.await_saying("read")
    peer.connect(port)  # The sidecar has the end before this.


def expect_end(program, end):
    graceful = {"of file", SHUTDOWN_EVENT, SHUTDOWN_COMP}
    program.tell()
    eventually(lambda: {end, *graceful}.intersection(program.said("end")))
    assert graceful.isdisjoint(program.said("end"))


@pytest.mark.parametrize("count", [3, 400], ids=["in the socket", "behind it"])
@pytest.mark.parametrize("kind, end", [("SOCK_STREAM", str(errno.ECONNRESET)), ("SOCK_SEQPACKET", COMM_LOST)])
def test_a_stopped_program_is_not_shown_a_graceful_end_behind_withheld_messages(run, peer, port, kind, end, count):
    program = run(READER % kind, "--finish-within", 0.4, "--stop-within", 100)
    send_and_shut_down(program, peer, port, count)
    program.terminate()
    program.await_saying("stopped")
    time.sleep(0.2)  # Until its associations are broken, it is given no notification.
    expect_end(program, end)


def test_a_deposed_twin_is_not_shown_an_end_of_file_behind_withheld_messages(run, peer, port):
    """It has finished the one that it has read, or it would be ended."""
    program = run(READER.replace("[:1])", "[:1]), done(last_read())") % "SOCK_STREAM", *BY_CALL)
    program.await_turn()
    send_and_shut_down(program, peer, port, 3)
    time.sleep(1.5)  # for the receipt of a program that does not rest
    twin = run(READER % "SOCK_STREAM")
    program.send_signal(signal.SIGSTOP)
    twin.await_turn()
    program.send_signal(signal.SIGCONT)
    eventually(lambda: "A twin has taken over" in program.log())
    expect_end(program, str(errno.ECONNRESET))


def test_recvmmsg_leaves_the_error_that_follows_its_messages_to_the_next_call(run, peer, port):
    text = """
import ctypes, struct
libc = ctypes.CDLL(None, use_errno=True)
ours = listening().accept()[0]
room = ctypes.create_string_buffer(100)
piece = ctypes.create_string_buffer(struct.pack("PN", ctypes.addressof(room), 100))
headers = ctypes.create_string_buffer(struct.pack("PIPNPNi0PI0P", 0, 0, ctypes.addressof(piece), 1, 0, 0, 0, 0) * 8)
say("readable", len(select.select([ours], [], [])[0]))
for _ in range(2):
    select.select([ours], [], [])
    count = libc.recvmmsg(ours.fileno(), headers, 8, 0, None)
    say("got", count if count >= 0 else errno.errorcode[ctypes.get_errno()])
"""
    program = run(text)
    association = peer.connect(port)
    peer.send(association, b"last")
    program.await_saying("readable")
    peer.client.abort(association)
    assert program.await_saying("got", 2) == ["1", "ECONNRESET"]

"""A write that `send` has accepted reaches the peer, or its association ends visibly."""

import json
import signal
import struct
import subprocess
import time

import hitless
import pytest
from lab import MODES, PEER, TIMEOUT_S, eventually

# It writes until there is no room, and is answered by nobody.
FLOOD = """
ours, count = listening().accept()[0], 0
while select.select([], [ours], [], 0.3)[1]:
    ours.send(b"%d " % count + bytes(4000))
    count += 1
say("written", count)
sys.stdin.readline()
os._exit(0)
"""
LAST_WORD = "ours = listening().accept()[0]; ours.send(b'the end'); time.sleep(100)"
# The library puts a long message in a file after it has seen that the association is not up. That holds the write here.
OVERTAKEN = r"""
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int ours;
static char message[40000];
static void await_word(const char* after) { dprintf(1, "%s\n", after), getchar(); }
int memfd_create(const char* name, unsigned flags) {
  await_word("held");
  send(ours, "up", 2, 0);
  await_word("up");
  return syscall(SYS_memfd_create, name, flags);
}
int main(int count, char** words) {
  struct sockaddr_in peer = {AF_INET, htons(atoi(words[1])), {inet_addr(PEER)}};
  ours = socket(AF_INET, SOCK_STREAM, IPPROTO_SCTP);
  if (sendto(ours, message, sizeof message, MSG_DONTWAIT, (void*)&peer, sizeof peer) > 0) await_word("sent");
}
"""


def numbers(messages):
    return [int(each.split()[0]) for each in messages]


@MODES
@pytest.mark.parametrize("how", ["exit", "stop"])
def test_the_last_writes_reach_a_slow_peer(run, peer, port, mode, how):
    first = run(FLOOD, *mode)
    peer.connect(port)
    (written,) = first.await_saying("written")
    first.tell() if how == "exit" else first.terminate()
    first.wait(TIMEOUT_S)
    run(LAST_WORD)
    assert numbers(peer.await_last(b"the end")[:-1]) == list(range(int(written)))


def test_no_send_returns_that_even_the_reserve_has_no_room_for(run, peer, port):
    text = """
ours, count = listening().accept()[0], 0
try:
    while select.select([], [ours], [], 0.3)[1]:
        ours.send(b"%d " % count + bytes(200000), socket.MSG_DONTWAIT)
        count += 1
except BlockingIOError:
    pass
say("written", count)
time.sleep(100)
"""
    written = []
    for life in range(4):
        program = run(text)
        if life == 0:
            peer.connect(port)
        written += range(int(program.await_saying("written")[0]))
        program.stop()
    run(LAST_WORD)
    assert numbers(peer.await_last(b"the end")[:-1]) == written


def test_no_write_dies_with_the_machine(run, peer, port):
    first = run(
        """
ours = listening().accept()[0]
say("accepted")
sys.stdin.readline()
for count in range(20):
    ours.send(b"%d" % count)
    say("sent")
time.sleep(100)
"""
    )
    peer.connect(port)
    first.await_saying("accepted")
    first.send_signal(signal.SIGSTOP)
    first.tell()
    time.sleep(0.3)
    first.kill()
    run(LAST_WORD)
    assert len(peer.await_last(b"the end")[:-1]) >= len(first.said("sent"))


@pytest.mark.parametrize("flags", [0, 64], ids=["one", "SCTP_SENDALL"])
def test_a_full_one_to_many_socket_refuses_a_write_and_takes_it_later(run, peer, port, flags):
    program = run(
        f"""
info = socket.IPPROTO_SCTP, 2, {struct.pack("HHIIi", 0, flags, 0, 0, 0)}  # SCTP_SNDINFO
ours = listening(kind=socket.SOCK_SEQPACKET)
_, sender = ours.recvfrom(100)
ours.setblocking(False)
count = 0
while count < 100:
    try:
        ours.sendmsg([b"%d " % count + bytes(40000)], [info], 0, sender)
        count += 1
    except BlockingIOError:
        say("full")
        select.select([], [ours], [])
ours.setblocking(True)
ours.sendto(b"the end", sender)
time.sleep(100)
"""
    )
    peer.send(peer.connect(port), b"go")
    program.await_saying("full")
    assert numbers(peer.await_last(b"the end")[:-1]) == list(range(100))


def test_a_write_to_all_does_not_wait_for_the_handshake_of_a_dead_peer(run, peer, port):
    text = f"""
ours = listening(kind=socket.SOCK_SEQPACKET)
_, sender = ours.recvfrom(100)
ours.setblocking(False)
ours.sendto(b"to nobody", ("203.0.113.9", PORT))
ours.sendmsg([b"to all"], [(socket.IPPROTO_SCTP, 2, {struct.pack("HHIIi", 0, 64, 0, 0, 0)})])  # SCTP_SENDALL
ours.sendto(b"the end", sender)
time.sleep(100)
"""
    run(text)
    peer.send(peer.connect(port), b"go")
    assert peer.await_last(b"the end") == [b"to all", b"the end"]


@MODES
@pytest.mark.parametrize("end", ["shutdown", "abort"])
def test_writes_that_meet_the_peers_close_come_back_before_the_end(run, peer, port, mode, end):
    text = """
door = listening()
door.setsockopt(socket.IPPROTO_SCTP, 11, bytes([0, 0, 0, 1]))  # SCTP_EVENTS: failed sends
say("ready")
ours = door.accept()[0]
say("accepted")
sys.stdin.readline()
written = failed = 0
try:
    while written < 100:
        ours.send(bytes(100))
        written += 1
except OSError:
    pass
end = "shutdown"
try:
    while ours.recv(2000):
        failed += 1
except OSError:  # ECONNRESET, or ENOTCONN if a send has had that
    end = "abort"
say("counted", written - failed, end)
time.sleep(100)
"""
    program = run(text, *mode)
    program.await_saying("ready")
    association = peer.connect(port)
    program.await_saying("accepted")
    program.send_signal(signal.SIGSTOP)
    getattr(peer.client, end)(association)
    eventually(lambda: peer.of(hitless.Down))
    program.tell()
    time.sleep(0.1)
    program.send_signal(signal.SIGCONT)
    assert program.await_saying("counted") == [f"0 {end}"]


def test_a_deposed_twin_keeps_no_answer_for_its_next_turn(run, peer, port):
    text = """
ours = listening(kind=socket.SOCK_SEQPACKET)
while True:
    message, sender = ours.recvfrom(100)
    say("read")
    if message == b"slow":
        sys.stdin.readline()
    try:
        ours.sendto(message, sender)
    except OSError:
        pass
    say("answered")
"""
    first = run(text)
    association = peer.connect(port)
    peer.send(association, b"slow")
    first.await_saying("read")
    peer.send(association, b"unread")
    time.sleep(0.1)
    first.send_signal(signal.SIGSTOP)
    second = run(text)
    second.tell()
    peer.await_last(b"unread")
    before = peer.got()
    first.send_signal(signal.SIGCONT)
    assert first.wait(TIMEOUT_S) == 125
    third = run(text)
    second.stop()
    peer.send(association, b"later")
    assert peer.await_last(b"later") == [*before, b"later"]
    assert (len(first.said("read")), len(third.await_saying("read"))) == (1, 1)


def test_a_successors_connect_is_not_given_what_its_predecessor_has_closed(run, peer, port, lab):
    text = """
ours = sctp()
ours.connect(PEER)
ours.send(b"%d")
say("sent")
sys.stdin.readline()
ours.close()
os._exit(0)
"""
    peer.listen(port)
    first = run(text % 0)
    peer.await_messages(1)
    lab.processes["p"].send_signal(signal.SIGSTOP)  # The shutdown cannot complete.
    try:
        first.tell()
        first.wait(TIMEOUT_S)
        run(text % 1).await_turn()
        time.sleep(0.3)
    finally:
        lab.processes["p"].send_signal(signal.SIGCONT)
    assert peer.await_messages(2) == [b"0", b"1"]


def is_dialled(lab, port):
    return any(each["peer_port"] == port for each in json.loads(lab.command(lab.primary(), "associations", "--json")))


def test_no_stream_begins_without_a_write_that_was_made_before_the_handshake(run, peer, port, lab):
    bound = "ours = sctp(); ours.bind(('', PORT + 1)); "
    peer.listen(port)
    lab.processes["p"].send_signal(signal.SIGSTOP)
    try:
        first = run(bound + "ours.setblocking(False); ours.sendto(b'first', PEER); say('sent'); time.sleep(100)")
        first.await_saying("sent")
        eventually(lambda: is_dialled(lab, port))
        first.kill()
    finally:
        lab.processes["p"].send_signal(signal.SIGCONT)
    peer.accept()
    run(bound + "ours.connect(PEER); ours.send(b'the end'); time.sleep(100)")
    peer.await_last(b"the end")
    assert peer.got(peer.accept()) == []


def test_a_write_that_the_handshake_overtakes_does_not_die_with_the_machine(run, peer, port, lab, tmp_path):
    command = ["cc", "-w", "-rdynamic", f'-DPEER="{PEER}"', "-o", tmp_path / "client", "-x", "c", "-"]
    subprocess.run(command, input=OVERTAKEN, text=True, check=True)
    peer.listen(port)
    lab.processes["p"].send_signal(signal.SIGSTOP)
    try:
        first = run(tmp_path / "client")
        first.await_saying("held")
    finally:
        lab.processes["p"].send_signal(signal.SIGCONT)
    first.tell()
    first.await_saying("up")
    first.send_signal(signal.SIGSTOP)
    first.tell()
    deadline = time.monotonic() + TIMEOUT_S / 3
    eventually(lambda: first.said("sent") or time.monotonic() > deadline)
    first.kill()
    run("ours = sctp(); ours.connect(PEER); ours.send(b'the end'); time.sleep(100)")
    assert peer.await_last(b"the end") == [b"up", *[bytes(40000)] * len(first.said("sent")), b"the end"]


def test_no_stream_goes_on_without_first_writes_that_the_gateway_had_no_room_for(run, peer, port, lab):
    text = """
ours = sctp()
ours.setblocking(False)
try:
    for _ in range(8):
        ours.sendto(bytes(1 << 20), PEER)
        say("sent")
except BlockingIOError:
    pass
say("done")
time.sleep(100)
"""
    peer.listen(port)
    lab.processes["p"].send_signal(signal.SIGSTOP)
    try:
        first = run(text)
        first.await_saying("done")
    finally:
        lab.processes["p"].send_signal(signal.SIGCONT)
    time.sleep(0.5)  # The peer does not read.
    first.kill()
    run("ours = sctp(); ours.connect(PEER); ours.send(b'the end'); time.sleep(100)")
    peer.await_last(b"the end")
    got = peer.got(peer.accept())
    assert b"the end" not in got or len(got) == len(first.said("sent")) + 1


@pytest.mark.parametrize("dies", [False, True])
def test_no_inherited_stream_goes_on_without_a_write_that_a_twin_made_before_its_turn(run, peer, port, dies):
    text = "ours = sctp(); ours.setblocking(%s); say('begun'); ours.sendto(%r, PEER); say('sent'); time.sleep(100)"
    peer.listen(port)
    first = run(text % (True, b"first"))
    peer.await_messages(1)
    twin = run(text % (False, b"of the twin"))
    twin.await_saying("begun")
    time.sleep(0.3)
    if dies:
        twin.kill()
    first.stop()
    if not dies:
        twin.await_saying("sent")
        twin.stop()
    run(text % (True, b"the end"))
    assert peer.await_last(b"the end") == [b"first", *[b"of the twin"] * len(twin.said("sent")), b"the end"]


@MODES
def test_a_program_can_abort_the_peer_that_has_filled_its_one_to_many_socket(run, new_peer, port, mode):
    text = """
import struct
ours = listening(kind=socket.SOCK_SEQPACKET)
senders = dict(ours.recvfrom(100) for _ in range(2))
ours.setblocking(False)
while select.select([], [ours], [], 0.3)[1]:
    try:
        ours.sendto(bytes(40000), senders[b"stuck"])
    except BlockingIOError:
        pass
ours.setblocking(True)
abort = socket.IPPROTO_SCTP, 2, struct.pack("HHIIi", 0, 4, 0, 0, 0)  # SCTP_SNDINFO with SCTP_ABORT
ours.sendmsg([], [abort], 0, senders[b"stuck"])
ours.sendto(b"rid of it", senders[b"other"])
time.sleep(100)
"""
    run(text, *mode)
    stuck, other = new_peer(), new_peer()
    stuck.send(stuck.connect(port), b"stuck")
    other.send(other.connect(port), b"other")
    assert other.await_messages(1) == [b"rid of it"]


def test_a_send_that_waits_for_the_pair_does_not_succeed_when_its_sidecar_is_deposed(run, peer, port):
    text = """
ours = listening().accept()[0]
say("accepted")
sys.stdin.readline()
try:
    ours.send(b"of the deposed"); say_unfenced("sent")
except ConnectionResetError:
    pass
time.sleep(100)
"""
    first = run(text, "--fence-every-send")
    association = peer.connect(port)
    first.await_saying("accepted")
    first.send_signal(signal.SIGSTOP)
    first.tell()
    run("ours = listening().accept()[0]\nwhile True: ours.send(ours.recv(100))").await_turn()
    first.send_signal(signal.SIGCONT)
    assert first.wait(TIMEOUT_S) == 125 and not first.said("sent")
    peer.send(association, b"the end")
    assert peer.await_last(b"the end") == [b"the end"]


def test_the_first_send_after_an_abort_raises_no_sigpipe(lab, run, peer, port):
    text = """
signal.signal(signal.SIGPIPE, lambda *_: say("sent", "SIGPIPE"))
door = listening()
door.setsockopt(socket.IPPROTO_SCTP, 11, bytes([0, 1, 0, 1]))  # SCTP_EVENTS: associations and failed sends
say("ready")
ours = door.accept()[0]
ours.recv(2000)  # SCTP_COMM_UP
say("accepted")
ours.recv(2000)  # SCTP_COMM_LOST
try:
    ours.send(b"late")
except OSError as error:
    say("sent", errno.errorcode[error.errno])
time.sleep(100)
"""
    program = run(text)
    program.await_saying("ready")
    association = peer.connect(port)
    program.await_saying("accepted")
    program.send_signal(signal.SIGSTOP)
    peer.client.abort(association)
    eventually(lambda: peer.of(hitless.Down))
    time.sleep(0.2)
    try:
        for node in "ab":  # The round trip that the error waits for lasts until the program has sent.
            lab.processes[node].send_signal(signal.SIGSTOP)
        program.send_signal(signal.SIGCONT)
        assert program.await_saying("sent") == ["ECONNRESET"]
    finally:
        for node in "ab":
            lab.processes[node].send_signal(signal.SIGCONT)

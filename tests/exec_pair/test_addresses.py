"""What a one-to-many socket sends to an address goes to the association that is up with that peer."""

import signal
import time

import hitless
import pytest
from lab import MODES, eventually

SENDER = """
ours = listening(kind=socket.SOCK_SEQPACKET)
ours.setblocking({blocking})
say("listening")
{before}
for number in range(5):
    ours.sendto(b"{who} %d" % number, PEER)
say("sent")
time.sleep(100)
"""
BLOCKING = pytest.mark.parametrize("blocking", [True, False], ids=["blocking", "not"])


def sent_by(who):
    return [b"%s %d" % (who, number) for number in range(5)]


@BLOCKING
def test_the_first_writes_reach_a_peer_that_has_just_connected_by_itself(run, peer, port, blocking):
    program = run(SENDER.format(who="a", blocking=blocking, before="sys.stdin.readline()"))
    program.await_saying("listening")
    program.await_turn()
    peer.client.abort(peer.connect(port))  # The gateway listens now.
    program.send_signal(signal.SIGSTOP)  # So the program's call is there before the news of the peer.
    program.tell()
    association = peer.connect(port, local_port=port)
    program.send_signal(signal.SIGCONT)
    peer.await_last(b"a 4")
    assert peer.got(association) == sent_by(b"a")


@BLOCKING
@MODES
def test_a_twins_first_writes_go_on_with_the_inherited_stream(run, peer, port, blocking, mode):
    peer.listen(port)
    first = run(SENDER.format(who="a", blocking=blocking, before=""), *mode)
    peer.await_last(b"a 4")
    run(SENDER.format(who="b", blocking=blocking, before=""), *mode).await_saying("listening")
    time.sleep(0.3)  # for its first call
    first.stop()
    assert peer.await_last(b"b 4") == sent_by(b"a") + sent_by(b"b")
    assert len(peer.of(hitless.Up)) == 1


@pytest.mark.parametrize("listens", [True, False], ids=["listening", "not"])
def test_a_successors_writes_do_not_go_to_an_earlier_association_that_is_kept_for_its_messages(
    run, peer, port, listens
):
    first = run("ours = listening(kind=socket.SOCK_SEQPACKET); time.sleep(100)")
    earlier = peer.connect(port, local_port=port)
    peer.send(earlier, b"unread")
    peer.client.shutdown(earlier)
    eventually(lambda: peer.of(hitless.Down))
    later = peer.connect(port, local_port=port)
    first.crash()
    second = run(
        f"""
ours = sctp(socket.SOCK_SEQPACKET); ours.bind(("", PORT))
if {listens}: ours.listen(1)
for number in range(5):
    ours.sendto(b"b %d" % number, PEER)
say("got", ours.recv(100).decode())
time.sleep(100)
"""
    )
    assert second.await_saying("got") == ["unread"]
    peer.await_last(b"b 4")
    assert peer.got(later) == sent_by(b"b")


def test_a_successor_that_connects_reads_an_earlier_association_to_its_end_and_then_gets_the_latest(run, peer, port):
    first = run("ours = listening(kind=socket.SOCK_SEQPACKET); time.sleep(100)")
    earlier = peer.connect(port, local_port=port)
    peer.send(earlier, b"unread")
    peer.client.shutdown(earlier)
    eventually(lambda: peer.of(hitless.Down))
    later = peer.connect(port, local_port=port)
    text = """
def connected():
    ours = sctp(); ours.bind(("", PORT)); ours.setblocking(False); ours.connect_ex(PEER); ours.setblocking(True)
    return ours
ours = connected(); say("asked")
select.select([ours], [], []); time.sleep(2.5)
say("got", ours.recv(100).decode(), len(ours.recv(100)))
ours.close()
ours = connected(); ours.send(b"again"); time.sleep(100)
"""
    second = run(text, "--claim-within", 2)
    second.await_saying("asked")
    first.crash()
    assert second.await_saying("got") == ["unread 0"]
    peer.await_last(b"again")
    assert peer.got(later) == [b"again"]


@pytest.mark.parametrize("listens", [True, False], ids=["listening", "connecting"])
def test_a_peers_new_opening_is_answered_after_the_replay_of_its_earlier_association(run, peer, port, listens):
    up, up_ack, active, active_ack, data = (
        bytes([1, 0, *kind, 0, 0, 0, 8]) for kind in [(3, 1), (3, 4), (4, 1), (4, 3), (1, 1)]
    )
    text = f"""
ours = listening(kind=socket.SOCK_SEQPACKET)
while True:
    message, address = ours.recvfrom(100)
    say("read", message.hex())
    if answer := {{{up}: {up_ack}, {active}: {active_ack}}}.get(message):
        ours.sendto(answer, address)
"""
    first = run(text, "--replay", "m3ua")
    earlier = peer.connect(port, local_port=port)
    for message, answer in (up, up_ack), (active, active_ack):
        peer.send(earlier, message)
        peer.await_last(answer)
    first.stop()
    peer.send(earlier, data)
    peer.client.shutdown(earlier)
    eventually(lambda: peer.of(hitless.Down))
    later = peer.connect(port, local_port=port)
    peer.send(later, up)
    connecting = "sctp(socket.SOCK_SEQPACKET); ours.bind(('', PORT)); ours.connect(PEER)"
    second = run(
        text if listens else text.replace("listening(kind=socket.SOCK_SEQPACKET)", connecting), "--replay", "m3ua"
    )
    assert second.await_saying("read", 4) == [each.hex() for each in (up, active, data, up)]
    assert eventually(lambda: peer.got(later)) == [up_ack]


def test_two_links_that_have_both_ended_hold_up_no_data_for_their_successors(run, peer, port, aside):
    peer.listen(port)
    first = run(
        """
def connected(): ours = sctp(); ours.connect(PEER); return ours
links = [connected(), connected()]; sys.stdin.readline()
links += [connected(), connected()]; say("four"); time.sleep(100)
"""
    )
    eventually(lambda: len(peer.of(hitless.Up)) == 2)
    for up in peer.of(hitless.Up):
        peer.send(up.association, b"unread")
        peer.client.shutdown(up.association)
    eventually(lambda: len(peer.of(hitless.Down)) == 2)
    first.tell()
    first.await_saying("four")
    first.crash()
    text = """
links = [sctp(), sctp()]
for ours in links: ours.connect(PEER)
for ours in links: say("got", ours.recv(100).decode())
time.sleep(100)
"""
    second = run(text, "--claim-within", 100)
    for up in eventually(lambda: len(peer.of(hitless.Up)) == 6 and peer.of(hitless.Up)[4:]):
        peer.send(up.association, b"new")
    assert second.await_saying("got", 2) == ["new"] * 2
    assert aside.await_payloads(2) == [b"unread"] * 2


def test_an_answer_by_id_to_an_ended_association_does_not_reach_the_peers_next(run, peer, port):
    text = """
ours = sctp(socket.SOCK_SEQPACKET); ours.setsockopt(socket.IPPROTO_SCTP, 11, b"\\1")  # SCTP_EVENTS: data
ours.bind(("", PORT)); ours.listen(1)
info = ours.recvmsg(100, 200)[1][0][2]
say("working"); sys.stdin.readline()
try:
    ours.sendmsg([b"by id"], [(socket.IPPROTO_SCTP, 1, bytes(28) + info[28:32])], socket.MSG_NOSIGNAL)
except OSError:
    pass
ours.sendto(b"by address", PEER); time.sleep(100)
"""
    program = run(text, "--finish-within", 100)
    earlier = peer.connect(port, local_port=port)
    peer.send(earlier, b"request")
    program.await_saying("working")
    program.terminate()  # From now on the program is shown no end.
    time.sleep(0.1)
    peer.client.abort(earlier)
    eventually(lambda: peer.of(hitless.Down))
    later = peer.connect(port, local_port=port)
    time.sleep(0.3)
    program.tell()
    peer.await_last(b"by address")
    assert peer.got(later) == [b"by address"]

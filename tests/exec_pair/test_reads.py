"""What a program had not read reaches its successor, and what it had read does not."""

import itertools
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

import hitless
import pytest
from lab import BY_ECHO, MODES, TIMEOUT_S, NotStaged, Program, eventually

ASP_UP, ASP_UP_ACK = bytes([1, 0, 3, 1, 0, 0, 0, 8]), bytes([1, 0, 3, 4, 0, 0, 0, 8])
ECHO = """
ours = listening().accept()[0]
while message := ours.recv(2000):
    say("read", message.hex())
    %s
    ours.send(message)
"""
CLIENT = """
ours = sctp()
ours.connect(PEER)
say("connected")
while message := ours.recv(2000):
    say("read", message.decode())
say("end")
time.sleep(100)
"""


def send_numbers(peer, association, count):
    messages = [b"%d" % number for number in range(count)]
    for each in messages:
        peer.send(association, each)
    return messages


@MODES
@pytest.mark.parametrize("how", ["stop", "kill"])
def test_a_relay_forwards_nothing_twice_while_an_opening_waits_behind_writes(run, new_peer, port, how, mode):
    text = f"""
doors = listening(), listening(PORT + 1)
slow, far = (door.accept()[0] for door in doors)
while message := slow.recv(2000):
    if message == b"download":  # a little more than the gateway has room for
        for _ in range(130):
            try:
                slow.send(bytes(10000), socket.MSG_DONTWAIT)
            except BlockingIOError:
                pass
            time.sleep(0.002)
    elif message == {ASP_UP}:
        threading.Thread(target=slow.send, args=[{ASP_UP_ACK}]).start()  # It may have to wait for room.
        time.sleep(0.1)
    else:
        far.send(message)
"""
    slow, far, options = new_peer(), new_peer(), [*mode, "--replay", "m3ua"]
    first = run(text, *options)
    far.connect(port + 1)
    association = slow.connect(port)
    slow.send(association, b"download")
    slow.send(association, ASP_UP)
    messages = send_numbers(slow, association, 100)
    far.await_messages(100)
    time.sleep(0.3)
    first.stop() if how == "stop" else first.kill()
    run(text, *options)
    slow.send(association, b"the end")
    assert far.await_last(b"the end") == [*messages, b"the end"]
    assert slow.await_last(ASP_UP_ACK).count(ASP_UP_ACK) == 1


@pytest.mark.parametrize("late", [False, True])
def test_a_successor_that_connects_reads_what_came_before_the_peer_closed(run, peer, port, late):
    peer.listen(port)
    first = run(CLIENT)
    first.await_saying("connected")
    first.stop()
    messages = send_numbers(peer, peer.accept(), 20)
    peer.client.shutdown(peer.accept())
    eventually(lambda: peer.of(hitless.Down))
    second = run(f"time.sleep({0.8 if late else 0.2})" + CLIENT, "--claim-within", 0.2 if late else 10)
    assert [each.encode() for each in second.await_saying("read", 20)] == messages
    second.await_saying("end")


def test_an_association_that_has_ended_is_replayed_before_its_last_messages(run, peer, port):
    text = f"""
ours = listening().accept()[0]
while message := ours.recv(2000):
    say("read", message.hex())
    if message == {ASP_UP}:
        ours.send({ASP_UP_ACK})
time.sleep(100)
"""
    first = run(text, "--replay", "m3ua")
    association = peer.connect(port)
    peer.send(association, ASP_UP)
    peer.await_messages(1)
    first.stop()
    peer.send(association, b"data")
    peer.client.shutdown(association)
    eventually(lambda: peer.of(hitless.Down))
    second = run("time.sleep(0.2)" + text, "--replay", "m3ua")
    assert second.await_saying("read", 2) == [ASP_UP.hex(), b"data".hex()]


def test_the_messages_of_an_association_whose_replay_fails_are_set_aside(run, peer, port, aside):
    first = run(ECHO % f"message = {ASP_UP_ACK}", "--replay", "m3ua")
    association = peer.connect(port)
    peer.send(association, ASP_UP)
    peer.await_messages(1)
    first.stop()
    peer.send(association, b"data")
    second = run(ECHO % "continue", "--replay", "m3ua", "--claim-within", 1)
    assert aside.await_payloads(1, "unread") == [b"data"]
    assert second.await_saying("read") == [ASP_UP.hex()]


def test_a_replayed_answer_does_not_come_in_the_instant_of_its_request(run, peer, port):
    """freeDiameterd moves the queue for the answer just after it has asked, and ends if the two collide."""
    text = f"""
ours = sctp()
ours.connect(PEER)
asked = time.monotonic()
ours.send({ASP_UP})
ours.recv(100)
say("answered", time.monotonic() - asked)
time.sleep(100)
"""
    peer.listen(port)
    program = run(text, "--replay", "m3ua")
    peer.await_messages(1)
    peer.send(peer.accept(), ASP_UP_ACK)
    program.await_saying("answered")
    for _ in range(3):
        program.stop()
        program = run(text, "--replay", "m3ua")
        assert float(program.await_saying("answered")[0]) >= 0.001
    assert peer.got() == [ASP_UP]


def test_a_program_that_is_never_idle_does_not_wait_the_longest_for_every_replayed_answer(run, peer, port):
    """At 20 ms each, some hundreds of links would outlast --claim-within."""
    text = f"""
links, waits, parent = [sctp() for _ in range(100)], [], os.getpid()
if (spinner := os.fork()) == 0:
    os.nice(19)
    while os.getppid() == parent:
        pass
    os._exit(0)
for number, ours in enumerate(links):
    ours.bind(("", 20000 + number)); ours.connect(PEER)
    asked = time.monotonic()
    ours.send({ASP_UP})
    if %s:
        ours.recv(100)
    waits.append(time.monotonic() - asked)
os.kill(spinner, signal.SIGKILL)
say("quickest", min(waits))
for ours in links:
    ours.recv(100)
say("answered")
time.sleep(100)
"""
    peer.listen(port)
    first = run(text % False, "--replay", "m3ua")
    peer.await_messages(100)
    for each in peer.of(hitless.Up):
        peer.send(each.association, ASP_UP_ACK)
    first.await_saying("answered")
    first.stop()
    second = run(text % True, "--replay", "m3ua", "--claim-within", 100)
    assert float(second.await_saying("quickest")[0]) < 0.02


@pytest.mark.parametrize("parents_door", [None, "listening()"])
def test_a_program_that_is_slow_to_die_leaves_its_associations_and_messages(run, peer, port, parents_door):
    """Its sockets go first. Freeing gigabytes would then hold up its end. Here it must wait for its PID namespace."""
    first = run(
        f"""
import ctypes
door = {parents_door}
if ctypes.CDLL(None).unshare(0x20000000) == 0 and os.fork() == 0:  # CLONE_NEWPID
    ours = (door or listening()).accept()[0]
    say("accepted")
    sys.stdin.readline()
    os._exit(1)
os.wait()
os._exit(1)
"""
    )
    association = peer.connect(port)
    first.await_saying("accepted")
    dying = Path(f"/proc/{first.child()}/task/{first.child()}/children").read_text().strip()
    # A process in that namespace, which its parent outside does not reap until it is told to.
    hold = "import os, sys; os.fork() or os._exit(0); print(flush=True); sys.stdin.read(); os.wait()"
    command = ["nsenter", "--no-fork", "--pid", "--target", dying, sys.executable, "-c", hold]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        holder.stdout.readline()
        peer.send(association, b"unread")
        first.tell()
        time.sleep(0.8)
    first.wait(TIMEOUT_S)
    assert peer.of(hitless.Down) == []
    run(ECHO % "")
    assert peer.await_messages(1) == [b"unread"]


def test_a_peers_port_does_not_make_its_messages_an_opening_exchange(run, peer, port):
    def request(number):  # a Diameter Credit-Control-Request with a Session-Id
        body = struct.pack("!II", 263, 0x40 << 24 | 24) + b"session;%08d" % number
        return struct.pack("!5I", 1 << 24 | 20 + len(body), 0xC0 << 24 | 272, 4, number, number) + body

    first = run(ECHO % "")
    association = peer.connect(port, local_port=38412)
    for number in range(10):
        peer.send(association, request(number))
    peer.await_messages(10)
    first.stop()
    second = run(ECHO % "")
    peer.send(association, b"the end")
    assert second.await_saying("read") == [b"the end".hex()]


def test_a_relay_is_given_no_data_while_it_may_still_take_up_a_link(run, peer, port):
    text = """
ours = listening().accept()[0]
say("early", bool(select.select([ours], [], [], %f)[0]))
far = sctp()
far.connect(PEER)
say("linked")
time.sleep(100)
"""
    peer.listen(port)
    first = run(text % 0)
    association = peer.connect(port)
    first.await_saying("linked")
    first.stop()
    peer.send(association, b"to be relayed")
    second = run(text % 2.3, "--claim-within", 4)
    # On a machine that is too slow for this, the link is given up first.
    assert second.await_saying("early") == ["False"] or "has no socket" in second.log()


def answers_after(run, peer, port, work, end, *options):
    """A program has read a request, and is at that work when it is ended so."""
    first = run(ECHO.replace('say("read", message.hex())', 'say_unfenced("read")') % work, *options)
    association = peer.connect(port)
    peer.send(association, b"request")
    first.await_saying("read")
    end(first)
    run(ECHO % "")
    peer.send(association, b"the end")
    return peer.await_last(b"the end")[:-1]


def test_what_a_program_had_just_read_when_it_was_killed_is_not_lost(run, peer, port):
    assert answers_after(run, peer, port, "time.sleep(100)", Program.crash) == [b"request"]


def test_a_planned_restart_loses_no_request_that_an_event_loop_has_put_by(run, peer, port, aside):
    work = "select.select([ours], [], [], 100)"
    assert answers_after(run, peer, port, work, Program.stop, *BY_ECHO, "--drain-for", 0.1) == [b"request"]
    assert aside.payloads() == []


def diameter(flags, number):
    return struct.pack("!5I", 1 << 24 | 20, flags << 24 | 272, 4, number, number)


# A child reads one message and dies, while another waits. Its parent lives on.
PARENT = """
%s
if os.fork() == 0:
    %s
    ours = door.accept()[0]
    ours.recv(100)
    select.select([ours], [], [])
    say("dying")
    sys.stdin.readline()
    os._exit(1)
os.wait()
sys.stdin.readline()
os._exit(1)
"""
WRAPPER, FORKING_SERVER = PARENT % ("", "door = listening()"), PARENT % ("door = listening()", "")


def outlive_a_child(run, peer, port, text):
    """Returns once the parent has ended too. A second association was never accepted."""
    parent = run(text)
    association = peer.connect(port)
    for message in (b"read", b"unread"):
        peer.send(association, message)
    parent.await_saying("dying")
    peer.client.await_acceptance(peer.send(peer.connect(port), b"unaccepted"))
    parent.tell()
    deadline = time.monotonic() + TIMEOUT_S / 3
    left = lambda: "wait for a successor" in parent.log()
    eventually(lambda: peer.of(hitless.Down, association) or left() or time.monotonic() > deadline)
    time.sleep(0.5)
    parent.tell()
    parent.wait(TIMEOUT_S)


def first_reads_of_a_successor(run, count):
    text = """
door, kept = listening(), []
while True:
    kept.append(door.accept()[0])
    say("read", kept[-1].recv(100).decode())
"""
    return run(text).await_saying("read", count)


def test_what_a_program_had_not_read_survives_a_wrapper_that_lingers(run, peer, port):
    outlive_a_child(run, peer, port, WRAPPER)
    assert sorted(first_reads_of_a_successor(run, 2)) == ["unaccepted", "unread"]


def test_what_a_servers_child_leaves_unread_goes_as_on_linux(run, peer, port):
    outlive_a_child(run, peer, port, FORKING_SERVER)
    assert first_reads_of_a_successor(run, 1) == ["unaccepted"]


def test_the_associations_survive_a_wrapper_that_lingers(run, peer, port):
    outlive_a_child(run, peer, port, WRAPPER)
    assert peer.of(hitless.Down) == []


def test_the_next_program_of_a_wrapper_inherits_the_associations(run, peer, port):
    text = """
while os.fork():
    os.wait()
ours = listening().accept()[0]
ours.send(ours.recv(100))
os._exit(1)
"""
    run(text)
    messages = send_numbers(peer, peer.connect(port), 5)
    assert peer.await_messages(5) == messages and peer.of(hitless.Down) == []


def test_what_a_child_had_not_read_survives_though_its_parent_had_used_the_socket(run, peer, port):
    parent = run(
        """
door = listening()
ours = door.accept()[0]
door.close()
if os.fork() == 0:
    sys.stdin.readline()
    os._exit(1)
select.select([ours], [], [])
ours.close()
say("closed")
time.sleep(100)
"""
    )
    peer.send(peer.connect(port), b"unread")
    parent.await_saying("closed")
    parent.tell()
    eventually(lambda: peer.of(hitless.Down))
    parent.stop()
    assert first_reads_of_a_successor(run, 1) == ["unread"]


def test_the_close_of_a_socket_that_a_daemon_has_inherited_ends_its_association(run, peer, port):
    text = """
for _ in range(20):
    ours, parent = sctp(), os.getpid()
    ours.connect(PEER)
    if os.fork():
        os._exit(0)
    while os.getppid() == parent:
        time.sleep(0.001)
    ours.close()
time.sleep(100)
"""
    peer.listen(port)
    run(text)
    eventually(lambda: len(peer.of(hitless.Down)) == 20)


TWO_WAY_RELAY = """
doors, relayed = (listening(), listening(PORT + 1)), set()
links = [door.accept()[0] for door in doors]
while True:
    for ours in select.select(links, [], [])[0]:
        message = ours.recv(100)
        if message[4] & 0x80:
            relayed.add(message[12:])
        if message[12:] in relayed:
            links[ours is links[0]].send(message)
"""


# It says what it reads. A request from the peer is open until the program is told to answer it.
DIAMETER_READER = """
door = listening(kind=socket.%s)
ours = door if door.type == socket.SOCK_SEQPACKET else door.accept()[0]
while True:
    if sys.stdin in select.select([ours, sys.stdin], [], [])[0]:
        ours.sendto(bytes.fromhex(sys.stdin.readline()), sender)
    else:
        message, sender = ours.recvfrom(100)
        say("read", message.hex()) if message else time.sleep(100)
"""


@pytest.mark.parametrize("kind", ["SOCK_STREAM", "SOCK_SEQPACKET"])
@pytest.mark.parametrize("end", ["finish", "crash", "close"])
def test_a_handover_gives_all_up_to_the_last_answer_in_order_and_leaves_the_rest(run, peer, port, aside, kind, end):
    start = lambda text: run(text, "--replay", "diameter", "--finish-within", 4 if end == "finish" else 100)
    first, association = start(DIAMETER_READER % kind), peer.connect(port)
    peer.send(association, diameter(0xC0, 0))
    first.await_saying("read")
    first.terminate()
    eventually(lambda: "Handing over" in first.log())
    given = [diameter(flags, number) for number in range(1, 501) for flags in (0xC0, 0x40)]
    for each in *given, diameter(0xC0, 501):
        peer.send(association, each)
    assert first.await_saying("read", 1001)[1:] == [each.hex() for each in given]
    if end == "close":
        peer.client.shutdown(association)
        eventually(lambda: peer.of(hitless.Down))
    first.wait(TIMEOUT_S) if end == "finish" else first.crash()
    idle = start("time.sleep(100)")
    idle.await_turn()
    idle.stop()
    last = start(DIAMETER_READER % kind)
    eventually(lambda: diameter(0xC0, 501).hex() in last.said("read"))
    repeats = [bytes.fromhex(each) for each in last.said("read")[:-1]]
    assert repeats == sorted(set(repeats)) and all(each[4] == 0xD0 for each in repeats)
    listed = aside.await_payloads(501 - len(repeats))
    assert all(repeats.count(diameter(0xD0, each)) + listed.count(diameter(0xC0, each)) == 1 for each in range(501))


def test_a_backlog_does_not_use_up_the_time_that_a_successor_has_to_connect(run, peer, port):
    text = """
links = [sctp() for _ in range(20)]
for number, ours in enumerate(links):
    ours.bind(("", 21000 + number)); ours.setblocking(False); ours.connect_ex(PEER)
say("asked")
for ours in links:
    select.select([], [ours], []); ours.send(b"here")
time.sleep(100)
"""
    peer.listen(port)
    first = run(text)
    peer.await_messages(20)
    run(text, "--claim-within", 0.01).await_saying("asked")
    for up in peer.of(hitless.Up) * 6000:
        peer.send(up.association, b".")
    first.crash()
    eventually(lambda: len(peer.got()) == 40 or peer.of(hitless.Down))
    assert not peer.of(hitless.Down)


def test_a_backlog_does_not_use_up_the_time_that_a_successor_has_for_a_replay(run, peer, port):
    text = f"""
ours = listening(kind=socket.SOCK_SEQPACKET); say("listening")
upstream = sctp(); upstream.connect(PEER); say("connected")
while True:
    message, address = ours.recvfrom(100)
    if message == {ASP_UP}:
        ours.sendto({ASP_UP_ACK}, address); say("answered"); time.sleep(100)
"""
    peer.listen(port)
    first = run(text, "--replay", "m3ua")
    associations = [peer.connect(port) for _ in range(20)]
    peer.send(associations[0], ASP_UP)
    peer.await_last(ASP_UP_ACK)
    second = run(text, "--replay", "m3ua", "--claim-within", 2)
    second.await_saying("listening")
    for association in associations * 6000:
        peer.send(association, b".")
    first.crash()
    second.await_turn()
    second.send_signal(signal.SIGSTOP)  # as if the backlog took that long
    time.sleep(2.2)
    if second.said("connected"):
        raise NotStaged("the backlog was through before the pause")
    second.send_signal(signal.SIGCONT)
    second.await_saying("answered")
    assert "Aborting" not in second.log()

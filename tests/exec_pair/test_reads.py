"""What a program had not read reaches its successor, and what it had read does not."""

import contextlib
import itertools
import os
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

import hitless
import pytest
from lab import MODES, TIMEOUT_S, Program, eventually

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


def test_the_messages_of_an_association_whose_replay_fails_are_still_read(run, peer, port):
    first = run(ECHO % f"message = {ASP_UP_ACK}", "--replay", "m3ua")
    association = peer.connect(port)
    peer.send(association, ASP_UP)
    peer.await_messages(1)
    first.stop()
    peer.send(association, b"data")
    second = run(ECHO % "continue", "--replay", "m3ua", "--claim-within", 1)
    assert second.await_saying("read", 2) == [ASP_UP.hex(), b"data".hex()]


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
for ours in links:
    ours.connect(PEER)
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


def test_a_planned_restart_under_a_backlog_loses_and_repeats_nothing(run, peer, port):
    first = run(ECHO % "time.sleep(0.02)", "--finish-within", 3)
    messages = send_numbers(peer, peer.connect(port), 200)
    first.await_saying("read", 3)
    first.stop()
    second = run(ECHO % "")
    assert peer.await_last(messages[-1]) == messages
    assert first.said("read") + second.said("read") == [each.hex() for each in messages]


def test_planned_restarts_lose_no_answer_that_waits_for_a_slow_peer(run, peer, port):
    text = (ECHO % "").replace("send(message)", "send(message.ljust(50000))")
    lives = [run(text, "--finish-within", 5)]
    messages = send_numbers(peer, peer.connect(port), 100)
    lives[0].await_saying("read", 20)
    for _ in range(3):
        time.sleep(0.2)
        lives[-1].stop()
        lives.append(run(text, "--finish-within", 5))
        lives[-1].await_saying("read")
    assert [each.rstrip() for each in peer.await_last(messages[-1].ljust(50000))] == messages


def test_a_planned_restart_waits_for_a_thread_that_sleeps_over_its_message(run, peer, port):
    first = run(ECHO % "time.sleep(0.5)", "--finish-within", 20)
    peer.send(peer.connect(port), b"request")
    first.await_saying("read")
    first.stop()
    assert peer.await_messages(1) == [b"request"]


def test_a_thread_that_outstays_a_planned_restart_is_counted(run, peer, port):
    first = run(ECHO % "time.sleep(100)", "--finish-within", 0.3)
    peer.send(peer.connect(port), b"request")
    first.await_saying("read")
    first.stop()
    second = run(ECHO % "")
    second.await_turn()
    eventually(lambda: "may not have acted on its last 1 reads" in second.log())


def test_a_request_that_had_been_put_by_for_long_is_counted_when_the_program_is_killed(run, peer, port):
    first = run(ECHO % "select.select([ours], [], [])")
    peer.send(peer.connect(port), b"request")
    first.await_saying("read")
    time.sleep(0.3)
    first.crash()
    second = run(ECHO % "")
    eventually(lambda: "may not have acted on its last 1 reads" in second.log())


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


def answers_after(run, peer, port, work, end):
    """A program has read a request, and is at that work when it is ended so."""
    first = run(ECHO % work)
    association = peer.connect(port)
    peer.send(association, b"request")
    first.await_saying("read")
    end(first)
    run(ECHO % "")
    peer.send(association, b"the end")
    return peer.await_last(b"the end")[:-1]


@pytest.mark.xfail(reason="A socket has no commit, so nothing says whether the program had acted on what it read.")
def test_what_a_program_had_just_read_when_it_was_killed_is_not_lost(run, peer, port):
    assert answers_after(run, peer, port, "time.sleep(100)", Program.crash) == [b"request"]


@pytest.mark.xfail(
    reason="A request that waits for longer than a restart may take looks like one that needs no answer."
)
def test_a_planned_restart_loses_no_request_that_an_event_loop_has_put_by(run, peer, port):
    assert answers_after(run, peer, port, "select.select([ours], [], [], 100)", Program.stop) == [b"request"]


def test_a_planned_restart_gives_an_event_loop_its_time_for_a_request_that_it_has_put_by(run, peer, port):
    first = run(ECHO % "select.select([ours, sys.stdin], [], [])", "--finish-within", 20)
    peer.send(peer.connect(port), b"request")
    first.await_saying("read")
    first.terminate()
    time.sleep(0.5)
    assert first.poll() is None
    first.tell()
    first.wait(TIMEOUT_S)
    assert peer.await_messages(1) == [b"request"]


def test_a_stall_of_the_machine_does_not_use_up_the_time_that_a_program_has_to_finish(run, peer, port):
    first = run(ECHO % "sys.stdin.readline()", "--finish-within", 4)
    peer.send(peer.connect(port), b"request")
    first.await_saying("read")
    first.terminate()
    eventually(lambda: "Handing over" in first.log())
    first.send_signal(signal.SIGSTOP)
    time.sleep(4.2)
    first.send_signal(signal.SIGCONT)
    time.sleep(0.2)
    first.tell()
    assert peer.await_messages(1) == [b"request"]


def test_a_sidecar_does_not_take_its_own_work_for_a_stall(run, peer, port):
    """It looks at each thread, so it works all through the handover. Its CPU time does not grow on a crowded host."""
    text = """
import ctypes
libc, thread, small = ctypes.CDLL(None), ctypes.c_void_p(), (ctypes.c_long * 16)()
libc.pthread_attr_init(small), libc.pthread_attr_setstacksize(small, ctypes.c_size_t(1 << 17))
for _ in range(2000): libc.pthread_create(ctypes.byref(thread), small, libc.pause, None)
say("started")
"""
    first = run(text + ECHO % "ours.send(message); say('answered'); time.sleep(100)")
    first.await_saying("started")
    peer.send(peer.connect(port), b"request")
    first.await_saying("answered")
    ticks = lambda: sum(map(int, Path(f"/proc/{first.pid}/stat").read_text().rpartition(")")[2].split()[11:13]))
    before = ticks()
    first.terminate()
    eventually(lambda: os.waitid(os.P_PID, first.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT))
    assert (ticks() - before) / os.sysconf("SC_CLK_TCK") < 6


def test_a_starved_sidecar_does_not_take_heartbeats_for_a_long_answer(run, peer, port):
    text = """
ours = listening().accept()[0]
ours.send(ours.recv(100))
select.select([ours], [], [], 0.001)
threading.Thread(target=exec, args=["while True: pass"], daemon=True).start()
while True:
    ours.send(b"beat")
    time.sleep(0.1)
"""
    first = run(text, "--write-behind")
    peer.send(peer.connect(port), b"hello")
    peer.await_messages(3)
    first.terminate()
    for _ in range(80):
        if first.poll() is None:
            first.send_signal(signal.SIGSTOP)
            time.sleep(0.09)
            first.send_signal(signal.SIGCONT)
            time.sleep(0.005)
    first.wait(TIMEOUT_S)
    assert "Shutting the association down" not in first.log()


def test_a_stall_in_the_overtime_does_not_hide_that_an_answer_is_unfinished(run, peer, port):
    """The overtime runs from 3 to 4 s."""
    text = """
ours = listening().accept()[0]
ours.recv(100)
while True:
    ours.send(b"part")
    select.select([ours], [], [], 0.25)
"""
    first = run(text, "--finish-within", 2, "--rest-for", 1)
    peer.send(peer.connect(port), b"request")
    peer.await_messages(1)
    first.terminate()
    eventually(lambda: "Handing over" in first.log())
    time.sleep(3.7)
    first.send_signal(signal.SIGSTOP)
    time.sleep(6)
    first.send_signal(signal.SIGCONT)
    first.wait(TIMEOUT_S)
    assert "Shutting the association down" in first.log()


@pytest.mark.xfail(run=False, reason="journal/bug-exec-stall-in-a-handover.md; it passes if the sidecar stalls too")
def test_a_stall_of_the_gateways_alone_leaves_no_hole(lab, run, peer, port):
    first = run(ECHO % "sys.stdin.readline(); ours.send(b'first part')")
    peer.send(peer.connect(port), b"request")
    first.await_saying("read")
    for node in "ab":
        lab.processes[node].send_signal(signal.SIGSTOP)
    first.tell()
    first.terminate()
    time.sleep(1.3)
    for node in "ab":
        lab.processes[node].send_signal(signal.SIGCONT)
    first.wait(TIMEOUT_S)
    lab.await_protection()
    assert peer.got() == [b"first part", b"request"] or peer.of(hitless.Down)


def test_a_planned_restart_does_not_take_a_program_that_waits_for_its_sidecar_for_idle(run, peer, port):
    text = """
ours = listening().accept()[0]
say("accepted")
while not select.select([sys.stdin], [], [], 0)[0]:
    ours.getpeername()
ours.send(b"the end")
time.sleep(100)
"""
    first = run(text, "--finish-within", 20)
    peer.connect(port)
    first.await_saying("accepted")
    for each in (first.pid, first.child()):  # So the program seldom runs while the sidecar looks at it.
        os.sched_setaffinity(each, sorted(os.sched_getaffinity(0))[:1])
    first.terminate()
    time.sleep(1)
    assert first.poll() is None
    first.tell()
    peer.await_last(b"the end")


def diameter(flags, number):
    return struct.pack("!5I", 1 << 24 | 20, flags << 24 | 272, 4, number, number)


def test_a_planned_restart_gives_a_diameter_relay_the_answers_to_what_it_has_relayed(run, new_peer, port):
    text = """
doors, relayed = (listening(), listening(PORT + 1)), set()
client, server = (door.accept()[0] for door in doors)
while True:
    for ours in select.select([client, server], [], [])[0]:
        message = ours.recv(100)
        if ours is client:
            relayed.add(message[12:])
            server.send(message)
        elif message[12:] in relayed:
            client.send(message)
"""
    client, server, options = new_peer(), new_peer(), ["--replay", "diameter", "--finish-within", 20]
    first = run(text, *options)
    near, far = client.connect(port), server.connect(port + 1)
    client.send(near, diameter(0xC0, 1))
    server.await_messages(1)
    first.terminate()
    time.sleep(0.3)
    client.send(near, diameter(0xC0, 2))
    server.send(far, diameter(0x40, 1))
    first.wait(TIMEOUT_S)
    assert server.got() == [diameter(0xC0, 1)]
    run(text, *options)
    server.await_messages(2)
    server.send(far, diameter(0x40, 2))
    assert client.await_last(diameter(0x40, 2)) == [diameter(0x40, 1), diameter(0x40, 2)]


@pytest.mark.parametrize("kind", ["SOCK_STREAM", "SOCK_SEQPACKET"])
def test_a_planned_restart_ends_the_association_of_a_stuck_peer_whose_answer_it_cuts(run, peer, port, kind):
    text = f"""
door = listening(kind=socket.{kind})
ours = door if door.type == socket.SOCK_SEQPACKET else door.accept()[0]
while True:
    message, sender = ours.recvfrom(100)
    say("read", message.decode())
    for number in range(30 if message == b"request" else 0):
        ours.sendto((b"%d" % number).ljust(100000), sender)
        say("sent")
"""
    first = run(text, "--finish-within", 0.3)
    association = peer.connect(port)
    peer.send(association, b"request")
    peer.send(association, b"unread")
    first.await_saying("sent", 10)
    first.stop()
    second = run(text)
    assert second.await_saying("read")[0] == "unread"
    (down,) = eventually(lambda: peer.of(hitless.Down))
    assert down.reason == hitless.CloseReason.SHUTDOWN
    got = [int(each) for each in peer.got()]
    assert len(got) >= 10 and got == list(range(len(got)))


@pytest.mark.parametrize("forward", ["far.connect(PEER); far.send(message)", "far.sendto(message, PEER)"])
def test_a_planned_restart_lets_a_relay_connect_for_the_message_that_it_holds(run, new_peer, port, forward):
    near, far = new_peer(), new_peer()
    far.listen(port)
    first = run(ECHO % f"sys.stdin.readline(); far = sctp(); {forward}", "--finish-within", 20)
    near.send(near.connect(port), b"request")
    first.await_saying("read")
    first.terminate()
    time.sleep(0.2)
    first.tell()
    first.wait(TIMEOUT_S)
    assert far.await_messages(1) == [b"request"]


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


@pytest.mark.xfail(reason="A stream without end looks like a long answer, which must not be cut unseen.")
def test_a_planned_restart_keeps_the_association_of_a_peer_that_is_only_slower_than_the_program(run, peer, port):
    text = """
ours = listening().accept()[0]
def listen():
    while message := ours.recv(100):
        say("read")
        ours.send(message)
threading.Thread(target=listen).start()
sys.stdin.readline()
while True:
    ours.send(bytes(100000))
    say("sent")
"""
    first = run(text, "--finish-within", 4, "--rest-for", 1)
    association = peer.connect(port)
    peer.send(association, b"hello")
    peer.await_messages(1)
    first.tell()
    first.await_saying("sent", 10)
    first.terminate()
    while first.poll() is None:
        peer.read_a_little()
        time.sleep(0.02)
    run(text)
    peer.send(association, b"again")
    eventually(lambda: b"again" in peer.got() or peer.of(hitless.Down))
    assert peer.of(hitless.Down) == []


def test_an_answer_that_came_too_late_does_not_hold_up_a_planned_restart(run, peer, port):
    text = """
door = listening()
ours = door.accept()[0]
ours.recv(100)
say("read")
ours.recv(100)
try:
    ours.send(b"too late")
except OSError:
    say("failed")
door.accept()
"""
    first = run(text, "--finish-within", 10 * TIMEOUT_S)
    association = peer.connect(port)
    peer.send(association, b"request")
    first.await_saying("read")
    peer.client.shutdown(association)
    first.await_saying("failed")
    first.stop()


def test_a_failed_write_is_not_taken_for_the_answer_to_another_association(run, peer, port):
    text = """
door = listening()
gone, ours = door.accept()[0], door.accept()[0]
gone.recv(100)
message = ours.recv(100)
try:
    gone.send(message)
except OSError:
    say("failed")
select.select([ours, sys.stdin], [], [])
ours.send(b"no route")
ours.recv(100)
"""
    first = run(text, "--finish-within", 20)
    gone, association = peer.connect(port), peer.connect(port)
    peer.client.shutdown(gone)
    peer.send(association, b"request")
    first.await_saying("failed")
    first.terminate()
    time.sleep(0.5)
    assert first.poll() is None
    first.tell()
    assert peer.await_messages(1) == [b"no route"]


def test_a_slow_peer_sees_no_hole_where_a_planned_restart_cuts_an_event_loops_answer(run, peer, port):
    text = """
ours, parts = listening().accept()[0], []
while True:
    readable, writable, _ = select.select([ours], [ours] if parts else [], [])
    if readable:
        parts += range(1000) if ours.recv(100) == b"request" else [-1]
    if writable:
        ours.send((b"%d" % parts.pop(0)).ljust(100000))
        say("sent")
"""
    first = run(text)
    association = peer.connect(port)
    peer.send(association, b"request")
    first.await_saying("sent", 10)
    first.terminate()
    while first.poll() is None:
        peer.read_a_little()
        time.sleep(0.1)
    run(text)
    peer.send(association, b"again")
    eventually(lambda: peer.of(hitless.Down) or int(peer.got()[-1]) == -1)
    got = [int(each) for each in peer.got()]
    assert got == list(range(len(got)))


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


def test_a_planned_restart_loses_no_answer_of_a_relay_with_requests_both_ways(run, new_peer, port):
    peers = new_peer(), new_peer()
    first = run(TWO_WAY_RELAY, "--replay", "diameter")
    links = [each.connect(port + side) for side, each in enumerate(peers)]
    peers[0].send(links[0], diameter(0xC0, 0))
    peers[1].await_last(diameter(0xC0, 0))
    first.terminate()
    for number in itertools.count():
        side = (number + 1) % 2
        eventually(lambda: diameter(0xC0, number) in peers[side].got() or first.poll() is not None)
        if diameter(0xC0, number) not in peers[side].got():
            break
        peers[side].send(links[side], diameter(0xC0, number + 1))
        peers[side].send(links[side], diameter(0x40, number))
    run(TWO_WAY_RELAY, "--replay", "diameter")
    peers[side].await_last(diameter(0xC0, number))
    peers[1 - side].send(links[1 - side], diameter(0xC0, 1 << 20))
    assert diameter(0x40, number - 1) in peers[side].await_last(diameter(0xC0, 1 << 20))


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
def test_an_answer_that_has_passed_a_request_is_read_once_and_so_is_the_request(run, peer, port, kind, end):
    start = lambda text: run(text, "--replay", "diameter", "--finish-within", 100)
    first, association = start(DIAMETER_READER % kind), peer.connect(port)
    peer.send(association, diameter(0xC0, 0))
    first.await_saying("read")
    first.terminate()
    eventually(lambda: "Handing over" in first.log())
    requests, answers = ([diameter(flags, number) for number in range(1, 501)] for flags in (0xC0, 0x40))
    for each in itertools.chain(*zip(answers, requests)):
        peer.send(association, each)
    assert first.await_saying("read", 501)[1:] == [each.hex() for each in answers]
    if end == "close":
        peer.send(association, diameter(0x40, 501))
        first.await_saying("read", 502)
        requests.append(diameter(0xC0, 501))
        peer.send(association, requests[-1])
        peer.client.shutdown(association)
        eventually(lambda: peer.of(hitless.Down))
    if end == "finish":
        first.stdin.write(diameter(0x40, 0).hex().encode() + b"\n")
        first.wait(TIMEOUT_S)
    else:
        first.crash()
    if end != "close":
        requests.append(diameter(0x40, 501))
        peer.send(association, requests[-1])
    idle = start("time.sleep(100)")
    idle.await_turn()
    idle.stop()
    assert start(DIAMETER_READER % kind).await_saying("read", 501)[:501] == [each.hex() for each in requests]


# It writes in parts, which are too slow to fill its association. A thread does so, or an event loop.
SLOW_ANSWER = """
ours, parts = listening().accept()[0], []
while True:
    if not parts or (%s and select.select([ours], [], [], 0)[0]):
        parts += range(100000) if ours.recv(100) == b"request" else [-1]
    ours.send(b"%%d" %% parts.pop(0))
    say("sent")
    time.sleep(0.002)
"""


@pytest.mark.parametrize("loop", [False, True], ids=["thread", "loop"])
@pytest.mark.parametrize(
    "protocol",
    ["none", pytest.param("m3ua", marks=pytest.mark.xfail(reason="It looks like an ASP with traffic of its own."))],
)
def test_a_fast_peer_sees_no_hole_where_a_planned_restart_cuts_a_long_answer(run, peer, port, loop, protocol):
    first = run(SLOW_ANSWER % loop, "--replay", protocol, "--rest-for", 0.5)
    association = peer.connect(port)
    peer.send(association, b"request")
    first.await_saying("sent", 10)
    first.stop()
    run(SLOW_ANSWER % loop)
    with contextlib.suppress(hitless.NoAssociation):
        peer.send(association, b"again")
    eventually(lambda: peer.of(hitless.Down) or b"-1" in peer.got())
    got = [int(each) for each in peer.got()]
    assert got == list(range(len(got)))


def test_a_planned_restart_that_cuts_an_answer_keeps_the_other_associations(run, new_peer, port):
    text = """
door = listening()
quiet, ours = door.accept()[0], door.accept()[0]
quiet.send(quiet.recv(100))
ours.recv(100)
while True:
    ours.send(b"part")
    time.sleep(0.002)
"""
    first, quiet, asker = run(text, "--rest-for", 0.5), new_peer(), new_peer()
    association = quiet.connect(port)
    quiet.send(association, b"first")
    asker.send(asker.connect(port), b"request")
    asker.await_messages(10)
    first.stop()
    eventually(lambda: asker.of(hitless.Down))
    run("door = listening(kind=socket.SOCK_SEQPACKET); door.sendto(*door.recvfrom(100)); time.sleep(100)")
    quiet.send(association, b"second")
    assert quiet.await_messages(2) == [b"first", b"second"]


def test_a_planned_restart_keeps_the_association_of_an_asp_with_traffic_of_its_own(run, peer, port):
    text = """
ours = listening().accept()[0]
ours.recv(100)
while True:
    ours.send(b"data")
    time.sleep(0.002)
"""
    first = run(text, "--replay", "m3ua", "--finish-within", 0.3)
    association = peer.connect(port)
    peer.send(association, b"hello")
    peer.await_messages(10)
    first.stop()
    run(ECHO % "")
    peer.send(association, b"again")
    peer.await_last(b"again")


def test_a_planned_restart_gives_a_relay_its_answers_and_not_its_backlog(run, new_peer, port):
    """It would need all its time for the requests that are in its socket."""
    text = TWO_WAY_RELAY.replace("relayed.add(message[12:])", "relayed.add(message[12:]); time.sleep(%s)")
    client, server, options = new_peer(), new_peer(), ["--replay", "diameter", "--finish-within", 20]
    first = run(text % 0.2, *options)
    near, far = client.connect(port), server.connect(port + 1)
    for number in range(100):
        client.send(near, diameter(0xC0, number))
    server.await_messages(2)
    first.terminate()
    for number in range(100):
        eventually(lambda: len(server.got()) > number or first.poll() is not None)
        if len(server.got()) <= number:
            assert number < 40
            first = run(text % 0, *options)
            server.await_messages(100)
        server.send(far, diameter(0x40, number))
    assert client.await_messages(100) == [diameter(0x40, number) for number in range(100)]
    assert server.got() == [diameter(0xC0, number) for number in range(100)]


@pytest.mark.parametrize(
    "payload_protocol, every_s, rest_for_s",
    [
        pytest.param(18, 0.002, 1, id="s1ap"),
        pytest.param(0, 0.2, 0.03, id="heartbeats"),
        pytest.param(0, 0.002, 1, id="stream", marks=pytest.mark.xfail(reason="It looks like a long answer.")),
    ],
)
def test_a_planned_restart_keeps_the_association_of_a_busy_program(
    run, peer, port, payload_protocol, every_s, rest_for_s
):
    text = f"""
ours = listening().accept()[0]
ours.send(ours.recv(100))
select.select([ours], [], [], 0.001)
threading.Thread(target=exec, args=["while True: pass"], daemon=True).start()
info = bytes(8) + ({payload_protocol}).to_bytes(4, "big") + bytes(20)
while True:
    ours.sendmsg([b"data"], [(socket.IPPROTO_SCTP, 1, info)])  # SCTP_SNDRCV
    time.sleep({every_s})
"""
    first = run(text, "--finish-within", 2, "--rest-for", rest_for_s)
    association = peer.connect(port)
    peer.send(association, b"hello")
    peer.await_messages(3)
    first.stop()
    assert "Shutting the association down" not in first.log()
    run(ECHO % "")
    peer.send(association, b"again")
    peer.await_last(b"again")


def test_a_backlog_does_not_use_up_the_time_that_a_successor_has_to_connect(run, peer, port):
    text = """
links = [sctp() for _ in range(20)]
for ours in links:
    ours.setblocking(False); ours.connect_ex(PEER)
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


def test_a_planned_restart_loses_nothing_of_a_program_that_closes_once_a_hung_up_socket_is_empty(run, peer, port):
    text = """
ours, watch = listening().accept()[0], select.poll()
watch.register(ours, select.POLLRDHUP)
watch.poll()
say("hung up")
sys.stdin.readline()
try:
    while message := ours.recv(100, socket.MSG_DONTWAIT):
        say("read", message.decode())
        time.sleep(%f)
except BlockingIOError:
    pass
ours.close()
say("closed")
time.sleep(100)
"""
    first, association = run(text % 0.1, "--finish-within", 3), peer.connect(port)
    sent = [str(number) for number in range(100)]
    for each in sent:
        peer.send(association, each.encode())
    peer.client.shutdown(association)
    first.await_saying("hung up")
    first.terminate()
    first.tell()
    first.wait(TIMEOUT_S)
    second = run(text % 0)
    second.tell()
    second.await_saying("closed")
    assert first.said("read") + second.said("read") == sent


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
        pytest.skip("the backlog was through before the pause")
    second.send_signal(signal.SIGCONT)
    second.await_saying("answered")
    assert "Aborting" not in second.log()

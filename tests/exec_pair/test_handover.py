"""A planned restart waits until the program has finished what it has read."""

import itertools
import os
import signal
import time
from pathlib import Path

import pytest
from lab import BY_CALL, BY_ECHO, TIMEOUT_S, eventually
from test_reads import ECHO, TWO_WAY_RELAY, diameter, send_numbers

# The program is served no longer, so only --finish-within lets it finish.
AT_ONCE = *BY_ECHO, "--drain-for", 0.01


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


def test_a_large_batch_leaves_room_for_the_answer_that_a_planned_restart_interrupts(run, peer, port):
    text = """
door = listening(); sys.stdin.readline(); ours = door.accept()[0]
while message := ours.recv(100):
    for _ in range(int(message)): say_unfenced("answering"); ours.send(bytes(50000))
"""
    first, association = run(text, "--finish-within", 5), peer.connect(port)
    # The first answer nearly fills the send buffer. The batches then grow, until one has all the other requests.
    requests = [19] + [0] * 3000 + [9] * 8
    for parts in requests:
        peer.send(association, b"%d" % parts)
    first.tell()
    first.await_saying("answering", 20)
    time.sleep(0.5)
    first.stop()
    assert "leaves no room" not in first.log()
    run(text).tell()
    assert len(peer.await_messages(sum(requests))) == sum(requests)


def test_a_planned_restart_waits_for_a_thread_that_sleeps_over_its_message(run, peer, port):
    first = run(ECHO % "time.sleep(0.5)", *AT_ONCE, "--finish-within", 20)
    peer.send(peer.connect(port), b"request")
    first.await_saying("read")
    first.stop()
    assert peer.await_messages(1) == [b"request"]


def test_the_message_of_a_thread_that_outstays_a_planned_restart_is_set_aside(run, peer, port, aside):
    first = run(ECHO % "time.sleep(100)", "--finish-within", 0.3)
    peer.send(peer.connect(port), b"request")
    first.await_saying("read")
    first.stop()
    run(ECHO % "")
    assert aside.await_payloads(1) == [b"request"]


@pytest.mark.parametrize("how", ["crash", "kill", "stop"])
def test_a_request_that_had_been_put_by_for_long_is_set_aside(run, peer, port, aside, how):
    first = run(ECHO % "select.select([ours], [], [])", *BY_CALL, "--drain-for", 0.1)
    peer.send(peer.connect(port), b"request")
    first.await_saying("read")
    time.sleep(0.3)
    getattr(first, how)()
    run(ECHO % "")
    assert aside.await_payloads(1, "in_doubt") == [b"request"]


def test_a_planned_restart_gives_an_event_loop_its_time_for_a_request_that_it_has_put_by(run, peer, port):
    first = run(ECHO % "select.select([ours, sys.stdin], [], [])", *AT_ONCE, "--finish-within", 20)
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

    def ticks():
        return sum(map(int, Path(f"/proc/{first.pid}/stat").read_text().rpartition(")")[2].split()[11:13]))

    before = ticks()
    first.terminate()
    eventually(lambda: os.waitid(os.P_PID, first.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT))
    assert (ticks() - before) / os.sysconf("SC_CLK_TCK") < 6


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


@pytest.mark.parametrize("forward", ["far.connect(PEER); far.send(message)", "far.sendto(message, PEER)"])
def test_a_planned_restart_lets_a_relay_connect_for_the_message_that_it_holds(run, new_peer, port, forward):
    near, far = new_peer(), new_peer()
    far.listen(port)
    first = run(ECHO % f"sys.stdin.readline(); far = sctp(); {forward}", *AT_ONCE, "--finish-within", 20)
    near.send(near.connect(port), b"request")
    first.await_saying("read")
    first.terminate()
    time.sleep(0.2)
    first.tell()
    first.wait(TIMEOUT_S)
    assert far.await_messages(1) == [b"request"]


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
    first = run(text, *BY_ECHO, "--finish-within", 10 * TIMEOUT_S)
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

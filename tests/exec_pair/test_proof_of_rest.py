"""Under `rest` a message is finished only when nothing of the program can still have it in hand."""

import os
import time

import pytest
from lab import BY_REST, eventually
from test_commits import ECHO
from test_processes import compiled

WAITS = """
store, sink = os.pipe()
EXIT_GROUP = dict(x86_64=231, aarch64=94)[os.uname().machine]
RAW_EXIT = f"exec {sys.executable} -S -c 'import ctypes; ctypes.CDLL(None).syscall({EXIT_GROUP}, 0)'"
def epoll(*watched, events=select.EPOLLIN):
    made = select.epoll()
    for each in watched: made.register(each, events)
    return made
def poll(*watched):
    made = select.poll()
    for each in watched: made.register(each, select.POLLIN | select.POLLOUT * (each == sink))
    return made
ours = listening().accept()[0]
ours.recv(100); ours.send(b"read")
%s
os.read(store, 1)
"""
NO_RESTS = {
    "select without a time": "select.select([ours], [], [], 0)",
    "poll without a time": "poll(ours).poll(0)",
    "epoll without a time": "epoll(ours).poll(0)",
    "select that finds the store ready": "select.select([ours], [sink], [])",
    "poll that finds the store ready": "poll(ours, sink).poll()",
    "epoll that finds the store ready": "both = epoll(ours); both.register(sink, select.EPOLLOUT); both.poll()",
    "epoll of the store": "epoll(store).poll()",
    "epoll that has been given the number of another": "epoll(ours).close(); epoll(store).poll()",
    "epoll that the socket has left": "both = epoll(ours, store); both.unregister(ours); both.poll()",
    "epoll for no input": "both = epoll(ours, store); both.modify(ours, 0); both.poll()",
}
RESTS = {
    "select": "select.select([ours], [], [])",
    "poll with a time": "while True: poll(ours).poll(5)",
    "epoll": "epoll(store, ours).poll()",
    "epoll that another socket has left": "all = epoll(other := sctp(), store, ours); other.close(); all.poll()",
    "copy of an epoll": "first = epoll(ours); select.epoll.fromfd(os.dup(first.fileno())).poll()",
    "helper that succeeds": "os.system('false; true'); ours.recv(1)",
    "helper without the library": "import subprocess; subprocess.run('/bin/true', env={}); ours.recv(1)",
    "commands without the library": "[os.system('exec env -i /bin/true') for _ in range(30)]; ours.recv(1)",
    "commands that exit by themselves": "[os.system(RAW_EXIT) for _ in range(9)]; ours.recv(1)",
    "child that succeeds": "signal.signal(signal.SIGCHLD, signal.SIG_IGN); os.fork() or os._exit(0); ours.recv(1)",
}
HELPERS = {
    "fork": "os.fork() or os.kill(os.getpid(), signal.SIGKILL)",
    "fork, and a failure": "os.fork() or os._exit(1)",
    "two forks, and a failure": "os.fork() or os._exit(0 if os.fork() else 1)",
    "spawn": "os.posix_spawn('/bin/sh', ['sh', '-c', 'kill -9 $$'], os.environ)",
    "spawn without the library": "os.posix_spawn('/bin/sh', ['sh', '-c', 'kill -9 $$'], {})",
    "vfork, and a failure": "import subprocess; subprocess.Popen('/bin/false')",
    "grandchild": """os.system("sh -c 'kill -9 $$'; true")""",
}
UNSEEN_CHILD = r"""
#include <arpa/inet.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char** words) {
  struct sockaddr_in any = {AF_INET, htons(atoi(words[1]))};
  int door = socket(AF_INET, SOCK_STREAM, IPPROTO_SCTP);
  char text[9];
  bind(door, (void*)&any, sizeof any), listen(door, 9);
  int ours = accept(door, 0, 0);
  while (read(ours, text, sizeof text) > 0) {
    if (text[0] == 's' && syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0) == 0) for (;;) {}
    write(ours, text, 1);
  }
}
"""


def start_with_one_read(run, peer, port, text, *options):
    program = run(text, *BY_REST, *options)
    peer.send(peer.connect(port), b"in hand")
    peer.await_messages(1)
    return program


@pytest.mark.parametrize("wait", NO_RESTS)
def test_a_wait_that_is_not_for_the_next_message_finishes_none(run, peer, port, aside, wait):
    program = start_with_one_read(run, peer, port, WAITS % NO_RESTS[wait], "--drain-for", 0.2, "--finish-within", 0.1)
    program.stop()
    assert aside.payloads() == [b"in hand"]


@pytest.mark.parametrize("wait", RESTS)
def test_a_wait_for_the_next_message_finishes_the_last(run, peer, port, aside, wait):
    start_with_one_read(run, peer, port, WAITS % RESTS[wait], "--drain-for", 20).stop()
    assert aside.payloads() == []


@pytest.mark.parametrize("reaping", ["signal.SIG_IGN", "signal.SIG_DFL"], ids=["ignored", "unreaped"])
@pytest.mark.parametrize("helper", HELPERS)
def test_the_death_of_a_helper_sets_the_message_aside(run, peer, port, aside, helper, reaping):
    start_with_one_read(run, peer, port, f"signal.signal(signal.SIGCHLD, {reaping})" + ECHO % HELPERS[helper])
    assert aside.await_payloads(1) == [b"in hand"]


def test_a_helper_fails_over_the_first_read_before_the_sidecar_has_seen_that(run, peer, port, aside):
    """The sidecar runs only while the program and its helper do not."""
    program = run("signal.signal(signal.SIGCHLD, signal.SIG_IGN)" + ECHO % HELPERS["fork, and a failure"], *BY_REST)
    association = peer.connect(port)
    time.sleep(0.2)  # for the program to wait in its first receive
    for each in program.pid, program.child():
        os.sched_setaffinity(each, {min(os.sched_getaffinity(0))})
    os.setpriority(os.PRIO_PROCESS, program.pid, 19)
    peer.send(association, b"in hand")
    assert aside.await_payloads(1) == [b"in hand"]


def test_the_crash_of_a_worker_is_noticed_without_a_contract(run, peer, port, aside):
    run(ECHO % "os.fork() or os.abort(); time.sleep(100)")
    peer.send(peer.connect(port), b"in hand")
    assert aside.await_payloads(1) == [b"in hand"]


def test_a_child_that_the_library_has_not_seen_keeps_the_program_from_resting(run, peer, port, aside, tmp_path):
    """The sidecar has just listed the processes, for the first message's rest."""
    program = run(compiled(tmp_path, UNSEEN_CHILD), *BY_REST, "--drain-for", 0.2, "--finish-within", 0.1)
    association = peer.connect(port)
    time.sleep(0.3)
    for count, each in enumerate([b"first", b"spin"], 1):
        peer.send(association, each)
        peer.await_messages(count)
    program.stop()
    assert b"spin" in aside.payloads()


FULL_PEER = """
door = listening(); slow, quick = door.accept()[0], door.accept()[0]
def is_taken():
    try: return slow.send(bytes(30_000), socket.MSG_DONTWAIT)
    except BlockingIOError: return False
while is_taken() or time.sleep(0.3) or is_taken(): pass
say("full")
while True:
    %s
    quick.send(quick.recv(100))
"""
KEEPING = {
    "polls for room": "select.select([quick], [slow], [])",
    "has an epoll for room": "(e := select.epoll()).register(slow, select.EPOLLOUT); e.register(quick, 1); e.poll()",
    "tries again seldom": "while not select.select([quick], [], [], 100)[0]: is_taken()",
    "tries again": "while not select.select([quick], [], [], 0.05)[0]: is_taken()",
}


def answer_beside_a_full_peer(run, new_peer, port, wait):
    program, slow, quick = run(FULL_PEER % wait, *BY_REST), new_peer(), new_peer()
    slow.connect(port)
    association = quick.connect(port)
    program.await_saying("full")
    quick.send(association, b"answered")
    quick.await_messages(1)
    return program


@pytest.mark.xfail(shows="it does not rest beside a full peer")
def test_a_peer_without_room_holds_up_no_receipt_if_its_messages_are_dropped(run, new_peer, port, aside):
    program = answer_beside_a_full_peer(run, new_peer, port, "pass")
    time.sleep(2)  # for its rest
    program.crash()
    assert aside.payloads() == [], "it does not rest beside a full peer"


@pytest.mark.parametrize("wait", KEEPING)
def test_a_program_that_keeps_messages_for_a_peer_without_room_does_not_rest(run, new_peer, port, aside, wait):
    program = answer_beside_a_full_peer(run, new_peer, port, KEEPING[wait])
    time.sleep(1.5)  # for a rest that must not come
    program.crash()
    assert aside.payloads() == [b"answered"]


def test_the_log_says_so_if_a_program_never_rests(run, peer, port):
    program = start_with_one_read(run, peer, port, WAITS % "pass")
    eventually(lambda: "has not been at rest" in program.log())

"""Ways to a socket that few programs take."""

import errno
import struct
import time

import pytest
from lab import BY_REST, eventually
from test_processes import compiled

# It gives its association to `cat`, which echoes, by RUN.
INETD = r"""
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char** words) {
  struct sockaddr_in any = {AF_INET, htons(atoi(words[1]))};
  int door = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, IPPROTO_SCTP), child;
  bind(door, (void*)&any, sizeof any), listen(door, 9);
  int ours = accept4(door, 0, 0, SOCK_CLOEXEC);
  char *cat[] = {"cat", "-", 0}, *own[] = {"LD_PRELOAD=libm.so.6", 0};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, ours, 0), posix_spawn_file_actions_adddup2(&actions, ours, 1);
  clearenv();
#define IN_CHILD(call) if (vfork() == 0) dup2(ours, 0), dup2(ours, 1), call, _exit(1)
  RUN;
  sleep(100);
}
"""
CALLS = [
    'IN_CHILD(execve("/bin/cat", cat, own))',
    'IN_CHILD(execvpe("cat", cat, own))',
    'IN_CHILD(fexecve(open("/bin/cat", O_RDONLY), cat, own))',
    'IN_CHILD(execveat(AT_FDCWD, "/bin/cat", cat, own, 0))',
    'IN_CHILD(execv("/bin/cat", cat))',
    'IN_CHILD(execvp("cat", cat))',
    'IN_CHILD(execl("/bin/cat", "cat", "-", NULL))',
    'IN_CHILD(execle("/bin/cat", "cat", "-", NULL, own))',
    'IN_CHILD(execlp("env", "env", "-i", "/bin/cat", NULL))',
    'posix_spawn(&child, "/bin/cat", &actions, 0, cat, own)',
    'posix_spawnp(&child, "cat", &actions, 0, cat, 0)',
]
# It echoes one message, and waits for the next by WAIT.
WAITER = r"""
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <poll.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <unistd.h>
int __ppoll_chk(struct pollfd*, nfds_t, const struct timespec*, const sigset_t*, size_t);
int Watching(int descriptor) {
  int epoll = epoll_create(1);
  return epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &(struct epoll_event){EPOLLIN}), epoll;
}
int main(int count, char** words) {
  struct sockaddr_in any = {AF_INET, htons(atoi(words[1]))};
  int door = socket(AF_INET, SOCK_STREAM, IPPROTO_SCTP);
  bind(door, (void*)&any, sizeof any), listen(door, 9);
  struct pollfd watch = {accept(door, 0, 0), POLLIN};
  struct epoll_event event;
  char text[200];
  write(watch.fd, text, read(watch.fd, text, sizeof text));
  WAIT, sleep(100);
}
"""


@pytest.mark.parametrize("call", CALLS, ids=lambda call: call.removeprefix("IN_CHILD(").partition("(")[0])
def test_a_child_with_an_environment_of_its_own_reads_and_writes_messages(run, peer, port, tmp_path, call):
    program = run(compiled(tmp_path, INETD, f"-DRUN={call}"))
    peer.send(peer.connect(port), b"hello")
    assert peer.await_messages(1) == [b"hello"]
    program.stop()
    assert "messages_read=1" in program.log() and "unread" not in program.log()


@pytest.mark.parametrize("call", ['system("/bin/cat")', 'popen("/bin/cat <&9", "w")'], ids=["system", "popen"])
def test_a_shell_that_libc_starts_after_clearenv_reads_messages(run, peer, port, tmp_path, call):
    """Its `cat` copies what it reads to the program's output."""
    program = run(compiled(tmp_path, INETD, f"-DRUN=dup2(ours, 0), dup2(ours, 9), {call}"))
    peer.send(peer.connect(port), b"hello")
    assert eventually(program.output) == b"hello"


def test_the_shell_of_wordexp_reads_messages_after_clearenv(run, peer, port):
    text = """
import ctypes
libc, words, ours = ctypes.CDLL(None), (ctypes.POINTER(ctypes.c_char_p) * 3)(), listening().accept()[0]
os.dup2(ours.fileno(), 9), libc.clearenv()
libc.wordexp(b"$(/bin/dd bs=2000 count=1 <&9 | /usr/bin/wc -c)", words, 0)
say("bytes", words[1][0].decode(), libc.getenv(b"LD_PRELOAD"))
"""
    program = run(text)
    peer.send(peer.connect(port), b"hello")
    assert program.await_saying("bytes") == ["5 0"]


@pytest.mark.parametrize("left", [True, False], ids=["left a socket", "left none"])
def test_system_keeps_its_meaning_after_clearenv(run, left):
    text = f"""
import ctypes
door = listening(); door.set_inheritable({left}); libc = ctypes.CDLL(None); libc.clearenv()
before = os.listdir("/proc/self/fd")
status = os.system("echo shell $0 $# 'a  b' ${{HITLESS_EXEC_TOKEN:+token}} # it's over\\nexit 7")
say("then", status >> 8, os.system("kill -9 $$"), libc.system(None), libc.getenv(b"LD_PRELOAD"))
say("closed", os.listdir("/proc/self/fd") == before)
"""
    program = run(text)
    assert program.await_saying("closed") == ["True"]
    assert program.said("shell") == ["sh 0 a  b" + " token" * left]
    assert program.said("then") == ["7 9 1 0"]


def test_a_childs_own_environment_is_added_to_only_if_it_is_left_a_socket(run):
    text = """
import subprocess
door = listening()
for left in [], [door.fileno()]:
    say("child", *subprocess.check_output("/usr/bin/env", env={"A": "1", "LD_PRELOAD": "libm.so.6"}, pass_fds=left, text=True).split())
"""
    without, with_socket = run(text).await_saying("child", 2)
    assert without == "A=1 LD_PRELOAD=libm.so.6"
    assert with_socket.startswith("A=1 LD_PRELOAD=libm.so.6:/")


def test_preadv2_and_pwritev2_pass_messages(run, peer, port):
    text = """
ours, room = listening().accept()[0], bytearray(200)
size = os.preadv(ours.fileno(), [room], -1)
os.pwritev(ours.fileno(), [room[:size]], -1)
time.sleep(100)
"""
    run(text)
    peer.send(peer.connect(port), b"hello")
    assert peer.await_messages(1) == [b"hello"]


@pytest.mark.parametrize(
    "wait",
    ["__ppoll_chk(&watch, 1, 0, 0, sizeof watch)", "epoll_pwait2(Watching(watch.fd), &event, 1, 0, 0)"],
    ids=lambda wait: wait.partition("(")[0],
)
def test_a_program_that_waits_again_has_finished(run, peer, port, tmp_path, wait):
    program = run(compiled(tmp_path, WAITER, f"-DWAIT={wait}"), *BY_REST, "--finish-within", 1000)
    peer.send(peer.connect(port), b"hello")
    peer.await_messages(1)
    program.stop()


def test_a_write_to_all_fails_if_one_association_lacks_its_stream(run, peer, port):
    text = f"""
ours = listening(kind=socket.SOCK_SEQPACKET)
_, sender = ours.recvfrom(100)
try:
    ours.sendmsg([b"to all"], [(socket.IPPROTO_SCTP, 2, {struct.pack("HHIIi", 65000, 64, 0, 0, 0)})])  # SCTP_SENDALL
    say("error", 0)
except OSError as error:
    say("error", error.errno)
ours.sendto(b"the end", sender)
time.sleep(100)
"""
    program = run(text)
    peer.send(peer.connect(port), b"go")
    assert peer.await_last(b"the end") == [b"the end"]
    assert program.said("error") == [str(errno.EINVAL)]


def test_a_send_from_memory_that_cannot_be_read_fails_and_sends_nothing(run, peer, port):
    text = """
import ctypes, mmap
libc, pages, ours = ctypes.CDLL(None, use_errno=True), mmap.mmap(-1, 2 * mmap.PAGESIZE), listening().accept()[0]
edge = ctypes.addressof(ctypes.c_char.from_buffer(pages)) + mmap.PAGESIZE
libc.mprotect(ctypes.c_void_p(edge), mmap.PAGESIZE, 0)
for address in 0, 8, edge, edge - 2, edge - 3:
    ctypes.set_errno(0)
    say("sent", libc.send(ours.fileno(), ctypes.c_void_p(address), ctypes.c_size_t(3), 0), ctypes.get_errno())
ours.send(b"the end")
time.sleep(100)
"""
    program, _ = run(text), peer.connect(port)
    eventually(lambda: len(program.said("sent")) == 5 or program.poll())
    assert program.said("sent") == [f"-1 {errno.EFAULT}"] * 4 + ["3 0"]
    assert peer.await_last(b"the end") == [bytes(3), b"the end"]


def polls_after_a_refusal(run, poller):
    """Whether it reports an error before the program has taken that, and after."""
    text = f"""
ours, poller = sctp(), select.{poller}()
ours.setblocking(False); ours.connect_ex(PEER); poller.register(ours, select.POLLOUT)
for _ in range(2):
    say("error", bool(poller.poll()[0][1] & select.POLLERR))
    ours.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
"""
    return run(text).await_saying("error", 2)


@pytest.mark.parametrize("poller", ["poll", "epoll"])
def test_poll_reports_a_refused_connect_as_an_error(run, poller):
    assert polls_after_a_refusal(run, poller) == ["True", "False"]


def test_epoll_reports_an_error_only_for_the_socket_that_has_it(run):
    text = """
poller, links, (_, pipe) = select.epoll(), [sctp() for _ in range(300)], os.pipe()
for each in links: each.setblocking(False); each.connect_ex(PEER); poller.register(each, select.POLLOUT)
poller.register(pipe, select.POLLOUT)
while len(poller.poll()) < 301: time.sleep(0.05)
for each in links[::2]: each.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
say("exact", {each for each, events in poller.poll() if events & select.POLLERR} == {each.fileno() for each in links[1::2]})
"""
    assert run(text).await_saying("exact") == ["True"]


@pytest.mark.parametrize("poller", ["poll", "epoll"])
def test_poll_reports_an_abort_as_an_error_only_behind_the_messages(run, peer, port, poller):
    text = f"""
ours, poller = listening().accept()[0], select.{poller}()
poller.register(ours, select.POLLIN); poller.poll(); say("offered"); input()
while not poller.poll()[0][1] & select.POLLERR: say("read", ours.recv(100))
say("error")
"""
    program, association = run(text), peer.connect(port)
    peer.send(association, b"last words")
    program.await_saying("offered")
    peer.client.abort(association)
    time.sleep(0.2)
    program.tell()
    program.await_saying("error")
    assert program.said("read") == ["b'last words'"]

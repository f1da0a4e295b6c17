"""Descriptors, children and signals."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import hitless
import pytest
from lab import eventually
from test_limits import pause

VFORK = r"""
#include <arpa/inet.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char** words) {
  struct sockaddr_in any = {AF_INET, htons(atoi(words[1]))};
  int door = socket(AF_INET, SOCK_STREAM, IPPROTO_SCTP);
  bind(door, (void*)&any, sizeof any), listen(door, 9);
  int first = accept(door, 0, 0), second = accept(door, 0, 0);
  if (vfork() == 0) dup2(second, first), _exit(0);
  char text[200];
  write(first, text, read(first, text, sizeof text)), sleep(100);
}
"""
# A low limit would not do: Linux also holds against it the descriptors that the user's other processes have in flight.
SHORT_OF_DESCRIPTORS = """
import resource
door = listening()
sys.stdin.readline()
limits, kept = resource.getrlimit(resource.RLIMIT_NOFILE), []
while os.dup(0) < 899:
    pass
resource.setrlimit(resource.RLIMIT_NOFILE, (900 + %d, limits[1]))
try:
    kept.append(door.accept()[0])
except OSError:
    pass
say("accepted", len(kept))
resource.setrlimit(resource.RLIMIT_NOFILE, limits)
ours = kept[0] if kept else door.accept()[0]
ours.send(ours.recv(100))
time.sleep(100)
"""


def test_a_receive_that_waits_does_not_go_on_with_the_next_socket_of_its_number(run, peer, port):
    program = run(
        """
def read_old():
    try:
        os.read(old, 100)
    except OSError:
        pass
door = listening()
old = door.accept()[0].detach()
reader = threading.Thread(target=read_old)
reader.start()
for _ in range(20):  # until it waits in its read
    time.sleep(0.01)
    while open(f"/proc/self/task/{reader.native_id}/stat").read().split()[2] != "S":
        pass
os.close(old)
say("closed")
new = door.accept()[0]
select.select([new], [], [])
say("accepted")
reader.join()
new.send(new.recv(100))
time.sleep(100)
"""
    )
    first = peer.connect(port)
    program.await_saying("closed")
    peer.send(peer.connect(port), b"of the second")
    program.await_saying("accepted")
    if not peer.of(hitless.Down):
        peer.send(first, b"of the first")
    assert peer.await_messages(1) == [b"of the second"]


def test_a_receive_that_waits_outlasts_the_close_of_its_socket(run, peer, port):
    program = run(
        """
def read():
    try:
        say("read", os.read(ours, 100).decode())
    except OSError:
        say("read nothing")
ours = listening().accept()[0].detach()
threading.Thread(target=read).start()
time.sleep(0.2)
os.close(ours)
say("closed")
time.sleep(100)
"""
    )
    association = peer.connect(port)
    program.await_saying("closed")
    peer.send(association, b"late")
    assert program.await_saying("read") == ["late"]


@pytest.mark.parametrize("close", ["os.close(ours)", "os.dup2(0, ours)"])
def test_a_closed_socket_ends_with_the_last_receive_that_waited_though_a_child_lives(run, peer, port, close):
    program = run(
        f"""
ours = listening().accept()[0].detach()
readers = [threading.Thread(target=lambda: say("read", os.read(ours, 100).decode())) for _ in range(2)]
for reader in readers:
    reader.start()
    for _ in range(10):  # until it waits in its read
        time.sleep(0.01)
        while open(f"/proc/self/task/{{reader.native_id}}/stat").read().split()[2] != "S":
            pass
{close}
if os.fork():
    say("closed")
time.sleep(100)
"""
    )
    association = peer.connect(port)
    program.await_saying("closed")
    for count, message in enumerate(["first", "second"], 1):
        assert peer.of(hitless.Down) == []
        peer.send(association, message.encode())
        assert program.await_saying("read", count)[-1] == message
    assert eventually(lambda: peer.of(hitless.Down))[0].reason == hitless.CloseReason.SHUTDOWN


def test_a_child_of_vfork_does_not_confuse_its_parents_descriptors(run, peer, port, tmp_path):
    subprocess.run(["cc", "-w", "-o", tmp_path / "server", "-x", "c", "-"], input=VFORK, text=True, check=True)
    run(tmp_path / "server")
    for text in (b"first", b"second"):
        peer.send(peer.connect(port), text)
    assert peer.await_messages(1) == [b"first"]


def accept_with_descriptors_free(run, peer, port, count):
    program = run(SHORT_OF_DESCRIPTORS % count)
    peer.send(peer.connect(port), b"hello")
    program.tell()
    return program.await_saying("accepted")


@pytest.mark.parametrize("count", [0, 1])
def test_an_accept_that_lacks_a_descriptor_loses_no_association(run, peer, port, count):
    accept_with_descriptors_free(run, peer, port, count)
    assert peer.await_messages(1) == [b"hello"]


def test_the_last_free_descriptor_can_be_accepted_into(run, peer, port):
    assert accept_with_descriptors_free(run, peer, port, 1) == ["1"]


def test_a_daemon_outlives_an_orphan_that_fails_and_its_own_failure_is_the_end(run, peer, port):
    daemon = run(
        """
for _ in range(2):
    if os.fork():
        os._exit(0)
ours = listening().accept()[0]
while (message := ours.recv(100)) != b"fail":
    os.system("(sleep 0.05; false) & sleep 100 &")
    ours.send(message)
os._exit(3)
"""
    )
    association = peer.connect(port)
    time.sleep(0.2)
    for number in (1, 2):
        peer.send(association, b"ping")
        peer.await_messages(number)
        time.sleep(0.3)
        assert daemon.poll() is None
    peer.send(association, b"fail")
    assert daemon.wait(30) == 3


def test_the_failure_of_a_daemon_is_the_end_though_its_first_call_is_heard_only_after_its_parent_has_left(run):
    daemon = run(
        """
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
first = os.getpid()
if os.fork(): os._exit(0)
while os.path.exists(f"/proc/{first}"): time.sleep(0.01)
say_unfenced(f"parent {os.getpid()}"); signal.sigwait([signal.SIGUSR1])
if child := os.fork():
    while ") S " not in open(f"/proc/{child}/stat").read(): time.sleep(0.01)
    os._exit(0)
door = listening()
say("ready"); sys.stdin.readline(); os._exit(3)
"""
    )
    parent = int(daemon.await_saying("parent")[0])
    pause(daemon.pid)
    os.kill(parent, signal.SIGUSR1)
    eventually(lambda: ") Z " in Path(f"/proc/{parent}/stat").read_text())
    daemon.send_signal(signal.SIGCONT)
    daemon.await_saying("ready")
    daemon.tell()
    assert daemon.wait(30) == 3


def test_a_daemon_outlives_a_failing_process_that_was_started_beside_it(run):
    daemon = run(
        """
if os.fork() == 0:
    sys.stdin.readline()
    os._exit(1)
first = os.getpid()
if os.fork():
    os._exit(0)
while os.getppid() == first:
    time.sleep(0.01)
door = listening()
say("ready")
time.sleep(100)
"""
    )
    daemon.await_saying("ready")
    daemon.tell()
    children = Path(f"/proc/{daemon.pid}/task/{daemon.pid}/children")
    eventually(lambda: len(children.read_text().split()) <= 1)  # It has heard of the failure.
    with pytest.raises(subprocess.TimeoutExpired):
        daemon.wait(2)


TWO_HEIRS = """
if os.fork() == 0:
    say("failing", os.getpid())
    sys.stdin.readline()
    os._exit(3)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
if os.fork():
    say("first", os.getpid())
    os._exit(0)
signal.sigwait([signal.SIGUSR1])
door = listening()
say("ready")
time.sleep(100)
"""


def fail_before_any_call(run, *options):
    program = run(TWO_HEIRS, *options)
    is_reaped = lambda word: not Path("/proc", program.await_saying(word)[0]).exists()
    eventually(lambda: is_reaped("first"))
    program.tell()
    eventually(lambda: is_reaped("failing"))
    return program


def test_a_daemon_outlives_a_process_beside_it_that_fails_before_its_first_call(run):
    daemon = fail_before_any_call(run, "--claim-within", 100)
    daemon.send_signal(signal.SIGUSR1)
    eventually(lambda: daemon.said("ready") or daemon.poll() is not None)
    assert daemon.poll() is None


def test_a_daemon_that_fails_before_its_first_call_makes_way_for_a_twin_though_a_process_beside_it_lives(run):
    failed = fail_before_any_call(run, "--claim-within", 1)
    run("time.sleep(100)").await_turn()
    assert "has failed with the status 3" in failed.log()


def test_a_daemon_that_is_slow_to_start_outlives_a_process_beside_it_that_fails(run, peer, port):
    daemon = fail_before_any_call(run, "--claim-within", 1)
    eventually(lambda: "has failed with the status 3" in daemon.log())
    daemon.send_signal(signal.SIGUSR1)
    daemon.await_saying("ready")
    peer.connect(port)


def test_the_failure_of_a_master_is_the_end_though_its_worker_has_the_sockets(run):
    daemon = run(
        """
if os.fork():
    os._exit(0)
if os.fork():
    sys.stdin.readline()
    os._exit(3)
door = listening()
say("ready")
time.sleep(100)
"""
    )
    daemon.await_saying("ready")
    daemon.tell()
    assert daemon.wait(30) == 3


def test_alarms_and_real_time_signals_are_passed_on(run):
    program = run(
        """
for number in (signal.SIGALRM, signal.SIGRTMIN):
    signal.signal(number, lambda *_: say("signal"))
say("ready")
while True:
    time.sleep(0.05)
"""
    )
    program.await_saying("ready")
    for times, number in enumerate((signal.SIGALRM, signal.SIGRTMIN), 1):
        program.send_signal(number)
        program.await_saying("signal", times)


# A thread waits in a read of the first association, and the main thread closes that socket in some way.
READER = r"""
#include <arpa/inet.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <ucontext.h>
#include <unistd.h>
int door, ours, flags;
volatile int reads;
sigjmp_buf out;
ucontext_t context;
pthread_t reader;
void Jump(int number) { siglongjmp(out, 1); }
void BareJump(int number) { _longjmp(out, 1); }
void InnerJump(int number) {
  jmp_buf here;
  if (setjmp(here) == 0) longjmp(here, 1);
}
void InnerCall(int number) { listen(door, 9); }
void CallAndJump(int number) { InnerCall(number), Jump(number); }
void SetContext(int number) { setcontext(&context); }
void Nothing(int number) {}
void* Read(void* unused) {
  char text[9], stack[1 << 16];  // That lies above the read.
  sigaltstack(&(stack_t){stack, 0, sizeof stack}, 0), getcontext(&context);
  while (reads) pause();
  if (sigsetjmp(out, 1) == 0) reads = 1, dprintf(1, "read %zd\n", read(ours, text, sizeof text));
  for (;;) pause();
}
void Signal(void handler(int)) {
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = handler, .sa_flags = flags}, 0), pthread_kill(reader, SIGUSR1);
}
void CloseWithNoneToSpare() {
  struct rlimit limit;
  getrlimit(RLIMIT_NOFILE, &limit), setrlimit(RLIMIT_NOFILE, &(struct rlimit){ours + 1, limit.rlim_max});
  close(ours), setrlimit(RLIMIT_NOFILE, &limit);
}
int main(int count, char** words) {
  struct sockaddr_in any = {AF_INET, htons(atoi(words[1]))};
  door = socket(AF_INET, SOCK_STREAM, IPPROTO_SCTP);
  bind(door, (void*)&any, sizeof any), listen(door, 9);
  ours = accept(door, 0, 0);
  pthread_create(&reader, 0, Read, 0);
  while (!reads) usleep(1000);
  usleep(300000);
  CLOSE;
  sleep(100);
}
"""
CLOSES = {
    "cancel": "close(ours), pthread_cancel(reader)",
    "interrupt": "close(ours); for (;;) Signal(Nothing), usleep(50000)",
    "jump": "Signal(Jump), usleep(300000), close(ours)",
    "jump later": "close(ours), Signal(Jump)",
    "bare jump": "close(ours), Signal(BareJump)",
    "jump from another stack": "flags = SA_ONSTACK, Signal(Jump), usleep(300000), close(ours)",
    "call and jump": "Signal(CallAndJump), usleep(300000), close(ours)",
    "context": "Signal(SetContext), usleep(300000), close(ours)",
    "next of its number": "CloseWithNoneToSpare(), close(accept(door, 0, 0))",
}


def compiled(folder, source, *options):
    command = ["cc", "-w", "-pthread", *options, "-o", folder / "server", "-x", "c", "-"]
    subprocess.run(command, input=source, text=True, check=True)
    return folder / "server"


@pytest.mark.parametrize("how", CLOSES)
def test_a_closed_socket_is_not_kept_open_for_a_call_that_does_not_wait_on_it(run, peer, port, tmp_path, how):
    run(compiled(tmp_path, READER, f"-DCLOSE={CLOSES[how]}"))
    association = peer.connect(port)
    if how == "next of its number":
        association = peer.connect(port)
    eventually(lambda: peer.of(hitless.Down, association))


@pytest.mark.parametrize("flags", ["SA_RESTART", "SA_RESTART | SA_ONSTACK"])
@pytest.mark.parametrize("handler", ["InnerJump", "InnerCall"])
def test_a_call_outlasts_the_close_after_a_jump_that_stayed_in_its_handler(run, peer, port, tmp_path, handler, flags):
    close = rf'flags = {flags}, Signal({handler}), usleep(300000), close(ours), dprintf(1, "closed\n")'
    program, association = run(compiled(tmp_path, READER, f"-DCLOSE={close}")), peer.connect(port)
    program.await_saying("closed")
    with contextlib.suppress(hitless.NoAssociation):
        peer.send(association, b"late")
    assert program.await_saying("read") == ["4"]


# Another thread stays in the dynamic linker, and so keeps its lock.
LINKER_IS_BUSY = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <unistd.h>
sigjmp_buf out;
pthread_t first;
void Handle(int number) { write(1, "signal\n", 7), siglongjmp(out, 1); }
void* Resolve() {
  for (pthread_kill(first, SIGUSR1);;) pause();
}
void stuck() __attribute__((ifunc("Resolve")));
void* LookUp(void* unused) { return dlsym(RTLD_DEFAULT, "stuck"); }
int main() {
  pthread_t other;
  first = pthread_self(), signal(SIGUSR1, Handle);
  if (sigsetjmp(out, 1) == 0) {
    for (pthread_create(&other, 0, LookUp, 0);;) pause();
  }
  write(1, "jumped\n", 7), _exit(0);
}
"""


@pytest.mark.parametrize("fortify", [0, 2])
def test_a_signals_handler_does_not_wait_for_the_dynamic_linker(run, tmp_path, fortify):
    run(compiled(tmp_path, LINKER_IS_BUSY, "-O", "-rdynamic", f"-D_FORTIFY_SOURCE={fortify}")).await_saying("jumped")


# A timer's signal comes at any point of a read.
HARRIED_READER = r"""
#include <arpa/inet.h>
#include <setjmp.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/time.h>
#include <unistd.h>
volatile int ours, signals;
char text[9];
sigjmp_buf out;
void Read() { recv(ours, text, sizeof text, MSG_DONTWAIT); }
void Handle(int number) { ++signals, HANDLE; }
int main(int count, char** words) {
  struct sockaddr_in any = {AF_INET, htons(atoi(words[1]))};
  int door = socket(AF_INET, SOCK_STREAM, IPPROTO_SCTP);
  bind(door, (void*)&any, sizeof any), listen(door, 9);
  ours = accept(door, 0, 0), signal(SIGALRM, Handle);
  if (sigsetjmp(out, 1) == 0) setitimer(ITIMER_REAL, &(struct itimerval){{0, 500}, {0, 500}}, 0);
  while (signals < 200) Read();
  signal(SIGALRM, SIG_IGN), write(1, "calm\n", 5);
  write(ours, text, read(ours, text, sizeof text)), sleep(100);
}
"""


@pytest.mark.parametrize("handle", ["siglongjmp(out, 1)", "Read()"], ids=["jump", "read"])
def test_a_signals_handler_may_leave_a_read_or_make_another(run, peer, port, tmp_path, handle):
    program, association = run(compiled(tmp_path, HARRIED_READER, f"-DHANDLE={handle}")), peer.connect(port)
    program.await_saying("calm")
    peer.send(association, b"hello")
    assert peer.await_messages(1) == [b"hello"]

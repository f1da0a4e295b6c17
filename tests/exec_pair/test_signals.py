"""A handler without SA_RESTART interrupts the calls that it would on Linux, and no call that waits in the filter."""

import os
import platform
import signal
from pathlib import Path

import pytest
from lab import eventually
from test_processes import compiled

RECVFROM = dict(x86_64=45, aarch64=207)[platform.machine()]

PROGRAM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>
volatile int ticks;
void Tick(int number) { ++ticks; }
void TickEvery(int us) {
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = Tick}, 0);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, us}, {0, us}}, 0);
}
#define SHOW(call) printf("result %s %d\n", #call, (call) < 0 && errno == EINTR)
int main() {
  chdir(FOLDER);
  BODY;
  signal(SIGALRM, SIG_IGN), puts("done"), fflush(stdout), pause();
}
"""
NEVER_INTERRUPTED = r"""
  FILE* ledger = fopen("ledger", "w");
  int failures = 0;
  for (TickEvery(100); ticks < 3000;) {
    failures += fputs("entry\n", ledger) < 0 || fflush(ledger) != 0;
    failures += mkdir("folder", 0700) != 0 || rmdir("folder") != 0;
    failures += close(open("file", O_WRONLY | O_CREAT, 0600)) != 0;
  }
  printf("failures %d\n", failures)
"""
INTERRUPTED = r"""
  int empty[2], full[2], pair[2], child;
  static char bytes[1 << 16];
  sem_t never;
  struct sigaction shown;
  pipe(empty), pipe(full), socketpair(AF_UNIX, SOCK_STREAM, 0, pair), sem_init(&never, 0, 0), mkfifo("fifo", 0600);
  write(full[1], bytes, sizeof bytes), flock(open("lock", O_WRONLY | O_CREAT, 0600), LOCK_EX);
  if ((child = fork()) == 0) pause();
  TickEvery(20000);
  SHOW(read(empty[0], bytes, 1)), SHOW(write(full[1], bytes, 1)), SHOW(recv(pair[0], bytes, 1, 0));
  SHOW(waitpid(child, 0, 0)), SHOW(sem_wait(&never)), SHOW(open("fifo", O_WRONLY | O_CREAT, 0600));
  SHOW(flock(open("lock", O_RDONLY), LOCK_EX));
  sigaction(SIGALRM, 0, &shown);
  printf("shown %d %d %d\n", shown.sa_handler == Tick, shown.sa_flags & SA_RESTART, signal(SIGALRM, Tick) == Tick);
  kill(child, SIGKILL)
"""


def finished(run, folder, body):
    program = run(compiled(folder, PROGRAM.replace("BODY", body), f'-DFOLDER="{folder}"'))
    program.await_saying("done")
    return program


@pytest.mark.skipif(platform.machine() != "x86_64", reason="exec/README.md has that limit")
def test_calls_on_files_do_not_fail_under_a_storm_of_signals(run, tmp_path):
    assert finished(run, tmp_path, NEVER_INTERRUPTED).said("failures") == ["0"]


def test_calls_that_wait_are_still_interrupted(run, tmp_path):
    program = finished(run, tmp_path, INTERRUPTED)
    assert [each[-1] for each in program.said("result")] == ["1"] * 7
    assert program.said("shown") == ["1 0 1"]


def test_a_signal_reaches_the_main_thread_though_others_are_in_socket_calls(run):
    text = """
signal.signal(signal.SIGUSR1, lambda *_: say("signal"))
door = listening()
def ask(libc=__import__("ctypes").CDLL(None)):
    while True: libc.listen(door.fileno(), 1)
for _ in range(3): threading.Thread(target=ask).start()
say("ready")
door.accept()
"""
    program = run(text)
    program.await_saying("ready")
    for count in range(1, 41):
        # Python itself misses a signal that comes just before it blocks.
        eventually(lambda: Path(f"/proc/{program.child()}/syscall").read_text().startswith(f"{RECVFROM} "))
        os.kill(program.child(), signal.SIGUSR1)
        program.await_saying("signal", count)


# The signal comes as the call makes its first system call, which only looks at the socket.
SIGNALLED_EARLY = r"""
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <errno.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int is_armed;
void Nothing(int number) {}
int main(int count, char** words) {
  struct sockaddr_in any = {AF_INET, htons(atoi(words[1]))};
  int door = socket(AF_INET, SOCK_STREAM, IPPROTO_SCTP);
  char text[9];
  bind(door, (void*)&any, sizeof any), listen(door, 9);
  int ours = accept(door, 0, 0);
  read(ours, text, sizeof text), sigaction(SIGUSR1, &(struct sigaction){.sa_handler = Nothing}, 0);
  is_armed = 1;
  dprintf(1, "interrupted %d\n", CALL < 0 && errno == EINTR), pause();
}
long Signalling(long number, long a, long b, long c, long d, long e, long f) __asm__("syscall");
long Signalling(long number, long a, long b, long c, long d, long e, long f) {
  if (is_armed) is_armed = 0, raise(SIGUSR1);
  return ((long (*)())dlsym(RTLD_NEXT, "syscall"))(number, a, b, c, d, e, f);
}
"""


@pytest.mark.parametrize(
    "call", ["read(ours, text, 9)", "accept(door, 0, 0)", "poll(&(struct pollfd){ours, POLLIN}, 1, -1)"]
)
def test_a_signal_that_comes_before_a_call_has_begun_to_wait_interrupts_it(run, peer, port, tmp_path, call):
    program = run(compiled(tmp_path, SIGNALLED_EARLY, "-rdynamic", f"-DCALL={call}"))
    peer.send(peer.connect(port), b"go")
    assert program.await_saying("interrupted") == ["1"]

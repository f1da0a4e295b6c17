"""A signal's handler that jumps, out of a call or not."""

import os
import platform
import signal
from pathlib import Path

import hitless
import pytest
from lab import eventually
from test_processes import compiled

# A timer's handler jumps out of CALL, at any point of it. Then the program reports, sends once more, and closes when it is told.
JUMPER = r"""
#include <arpa/inet.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/time.h>
#include <unistd.h>
volatile int ours, jumps;
char text[40000];
sigjmp_buf out;
void Jump(int number) { siglongjmp(out, 1); }
void Ask() { getsockopt(ours, SOL_SOCKET, SO_TYPE, text, &(socklen_t){4}); }
int main(int count, char** words) {
  struct sockaddr_in any = {AF_INET, htons(atoi(words[1]))};
  int door = socket(AF_INET, SOCK_STREAM, IPPROTO_SCTP);
  bind(door, (void*)&any, sizeof any), listen(door, 9);
  ours = accept(door, 0, 0), signal(SIGALRM, Jump);
  dprintf(1, "ready\n"), getchar();
  if (sigsetjmp(out, 1) == 0 || ++jumps < JUMPS) {
    for (setitimer(ITIMER_REAL, &(struct itimerval){{}, {0, 1 + rand() % 200}}, 0);;) CALL;
  }
  dprintf(1, "calm\n"), write(ours, "last", 4);
  getchar(), close(ours), sleep(100);
}
"""


def descriptors_of(program):
    return sorted(os.listdir(f"/proc/{program.child()}/fd"))


@pytest.mark.skipif(platform.machine() != "x86_64", reason="Only there does the library see where a jump lands.")
@pytest.mark.parametrize("call", ["Ask()", "write(ours, text, 9)", "write(ours, text, sizeof text)"])
def test_jumps_out_of_a_call_leak_nothing(run, peer, port, tmp_path, call):
    program, _ = run(compiled(tmp_path, JUMPER, f"-DCALL={call}", "-DJUMPS=300")), peer.connect(port)
    program.await_saying("ready")
    before = descriptors_of(program)
    program.tell()
    peer.await_last(b"last")
    assert descriptors_of(program) == before


def test_a_socket_is_closed_wherever_jumps_have_left_its_calls(run, peer, port, tmp_path):
    program = run(compiled(tmp_path, JUMPER, "-DCALL=recv(ours, text, 9, MSG_DONTWAIT)", "-DJUMPS=10000"))
    association = peer.connect(port)
    program.tell()
    program.await_saying("calm")
    program.tell()
    eventually(lambda: peer.of(hitless.Down, association))


# HANDLER jumps and comes back while CALL waits: by way of another stack, as a scheduler of coroutines does, or on its own.
SCHEDULER = r"""
#include <arpa/inet.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>
// It speaks while the sidecar is stopped, so it passes the fence as the library does (exec/own_call.h).
char line[99];
#define dprintf(to, ...) syscall(SYS_write, 0x48584f43L << 32 | to, line, (long)sprintf(line, __VA_ARGS__))
sigjmp_buf first, second;
ucontext_t start, other;
char text[9];
void Switch(int number) {
  if (sigsetjmp(first, 1) == 0) siglongjmp(second, 1);
}
void Stay(int number) {
  if (sigsetjmp(first, 1) == 0) siglongjmp(first, 1);
  dprintf(1, "switched\n");
}
void Other() {
  if (sigsetjmp(second, 1) == 0) setcontext(&start);
  dprintf(1, "switched\n"), siglongjmp(first, 1);
}
int main(int count, char** words) {
  struct sockaddr_in any = {AF_INET, htons(atoi(words[1]))};
  int door = socket(AF_INET, SOCK_STREAM, IPPROTO_SCTP);
  bind(door, (void*)&any, sizeof any), listen(door, 9);
  int ours = accept(door, 0, 0);
  getcontext(&other), other.uc_stack = (stack_t){malloc(1 << 20), 0, 1 << 20};
  makecontext(&other, Other, 0), swapcontext(&start, &other);
  char stack[1 << 16];  // That lies above the call.
  sigaltstack(&(stack_t){stack, 0, sizeof stack}, 0);
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = HANDLER, .sa_flags = SA_RESTART | SA_ONSTACK * (HANDLER == Stay)}, 0);
  dprintf(1, "ready\n"), getchar(), dprintf(1, "calling\n");
  dprintf(1, "result %d\n", CALL), sleep(100);
}
"""


@pytest.mark.parametrize(
    "call", ["getsockopt(ours, SOL_SOCKET, SO_TYPE, text, &(socklen_t){4})", "write(ours, text, 9) - 9"]
)
@pytest.mark.parametrize("handler", ["Switch", "Stay"])
def test_a_call_goes_on_if_its_handler_jumps_and_comes_back(run, peer, port, tmp_path, call, handler):
    options = f"-DCALL=(int)({call})", f"-DHANDLER={handler}", "-U_FORTIFY_SOURCE"
    program, _ = run(compiled(tmp_path, SCHEDULER, *options)), peer.connect(port)
    program.await_saying("ready")
    program.send_signal(signal.SIGSTOP)
    eventually(lambda: Path(f"/proc/{program.pid}/stat").read_text().split()[2] == "T")
    program.tell()
    program.await_saying("calling")
    eventually(lambda: Path(f"/proc/{program.child()}/stat").read_text().split()[2] == "S")
    os.kill(program.child(), signal.SIGUSR1)
    program.await_saying("switched")
    program.send_signal(signal.SIGCONT)
    assert program.await_saying("result") == ["0"]

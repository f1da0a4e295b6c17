"""Any local user can connect to the sidecar's abstract address, which /proc/net/unix lists."""

import contextlib
import os
import resource
import select
import signal
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

import pytest
from places import *

LINE = 200  # the descriptor that a program gets when it changes its root

# For each line that it reads, it makes calls that the sidecar must answer.
_PROGRAM = """
import os, socket, sys
print(os.environ["HITLESS_EXEC_ADDRESS"], flush=True)
for _ in sys.stdin:
    for _ in range(300):
        socket.socket(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_SCTP).close()
    print("answered", flush=True)
"""


@pytest.fixture
def sidecar(run):
    sidecar = run(sys.executable, "-c", _PROGRAM)
    sidecar.address = b"\0" + sidecar.stdout.readline().strip()
    return sidecar


def knock(sidecar):
    caller = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    caller.connect(sidecar.address)
    caller.settimeout(TIMEOUT_S)
    return caller


def await_refusal(caller):
    try:
        assert caller.recv(1) == b""
    except ConnectionResetError:
        pass


def descriptors_of(sidecar, target):
    return [each for each in Path(f"/proc/{sidecar.pid}/fd").iterdir() if os.path.realpath(each) == target]


def test_a_stranger_leaves_no_descriptor_in_the_sidecar(sidecar):
    with knock(sidecar) as caller, open("/dev/zero") as enclosed:
        socket.send_fds(caller, [b"x"], [enclosed.fileno()] * 2)
        await_refusal(caller)
    assert descriptors_of(sidecar, "/dev/zero") == []


def test_a_strangers_lingering_socket_does_not_hang_the_sidecar(sidecar):
    with socket.create_server(("127.0.0.1", 0)) as deaf, knock(sidecar) as caller:
        stuck = socket.create_connection(deaf.getsockname())
        stuck.setblocking(False)
        with pytest.raises(BlockingIOError):
            while True:
                stuck.send(bytes(65536))
        stuck.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 600))
        # Wrapped, so that ours is not the last reference.
        inner, outer = socket.socketpair()
        with inner, outer, stuck:
            socket.send_fds(inner, [b"x"], [stuck.fileno()])
            stuck.close()
            sidecar.send_signal(signal.SIGSTOP)
            socket.send_fds(caller, [b"x"], [outer.fileno()])
        sidecar.send_signal(signal.SIGCONT)
        await_refusal(caller)
        with knock(sidecar) as second:
            second.send(b"x")
            await_refusal(second)


def test_silent_callers_make_room_for_the_programs_calls(sidecar):
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    if most < 5000:
        pytest.skip("it needs more descriptors")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with contextlib.ExitStack() as stack:
        callers = [stack.enter_context(knock(sidecar)) for _ in range(4100)]
        await_refusal(callers[0])
        sidecar.tell("")
        assert sidecar.stdout.readline() == b"answered\n"


_FLOOD = """
import contextlib, socket, sys
while True:
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as caller, contextlib.suppress(OSError):
        caller.connect("\\0" + sys.argv[1])
        caller.send(b"x")
"""


def connected_sockets(process):
    own = set()
    with contextlib.suppress(FileNotFoundError):
        own = {os.readlink(each) for each in Path(f"/proc/{process}/fd").iterdir() if 2 < int(each.name) < LINE}
    rows = [row.split() for row in Path("/proc/net/unix").read_text().splitlines()]
    return {row[6] for row in rows if f"socket:[{row[6]}]" in own and row[5] == "03"}


def has_placed_a_call(process):
    """A way that fails has a connected socket too, but only for a moment."""
    before = connected_sockets(process)
    time.sleep(0.5 if before else 0)
    return before & connected_sockets(process)


_OUT_OF_REACH = pytest.mark.xfail(reason="Only the abstract address is left to it.")


@pytest.mark.parametrize(
    "first",
    [
        "os.chroot('/')",
        "os.chroot('/usr')",
        "os.closerange(3, 1000); os.chroot('/usr')",
        pytest.param("os.chroot('/usr'); os.closerange(3, 1000)", marks=_OUT_OF_REACH),
        pytest.param(f"os.chroot('/usr'); socket.socket(fileno=os.dup({LINE})).shutdown(2)", marks=_OUT_OF_REACH),
    ],
)
def test_the_programs_calls_do_not_queue_behind_a_strangers(run, first):
    """The sidecar takes one call from each of its addresses in turn."""
    sidecar = run(sys.executable, "-c", _PROGRAM.replace("print(", f"{first}; print(", 1))
    sidecar.address = b"\0" + sidecar.stdout.readline().strip()
    sidecar.send_signal(signal.SIGSTOP)
    with contextlib.ExitStack() as stack:
        stack.callback(sidecar.send_signal, signal.SIGCONT)
        os.waitid(os.P_PID, sidecar.pid, os.WSTOPPED | os.WNOWAIT)  # Until then it may yet make room in its queue.
        with pytest.raises(BlockingIOError):
            while True:  # until its queue is full
                with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK) as caller:
                    caller.connect(sidecar.address)
        program = int(Path(f"/proc/{sidecar.pid}/task/{sidecar.pid}/children").read_text())
        sidecar.tell("")
        eventually(lambda: has_placed_a_call(program), timeout_s=5)
    assert sidecar.stdout.readline() == b"answered\n"


def test_a_flood_of_strangers_does_not_delay_the_programs_calls(sidecar):
    floods = [subprocess.Popen([sys.executable, "-c", _FLOOD, sidecar.address[1:]]) for _ in range(3)]
    try:
        time.sleep(1)
        began = time.monotonic()
        sidecar.tell("")
        assert sidecar.stdout.readline() == b"answered\n"
        assert time.monotonic() - began < 3
    finally:
        for flood in floods:
            flood.kill()
            flood.wait()


# A helper that the program runs as another user, and without the token, inherits the descriptor too.
@pytest.mark.parametrize("abuse", ["connect", "shutdown", "enclose"])
def test_a_child_cannot_abuse_the_descriptor_of_a_program_that_has_changed_its_root(run, abuse):
    first = f"""
zero = os.open("/dev/zero", os.O_RDONLY)
os.chroot("/usr")
line = socket.socket(fileno=os.dup({LINE}))
thief = socket.socket(socket.AF_UNIX, line.type)
thief.bind("")
if line.type != socket.SOCK_DGRAM:
    thief.listen()
if {abuse == "connect"}:
    line.connect_ex(thief.getsockname())
if {abuse == "shutdown"}:
    line.shutdown(socket.SHUT_RDWR)
if {abuse == "enclose"}:
    socket.send_fds(line, [b""], [zero])
    socket.send_fds(line, [b"x"], [zero, zero])
"""
    sidecar = run(sys.executable, "-c", _PROGRAM.replace("print(", f"{first}print(", 1))
    sidecar.stdout.readline()
    sidecar.tell("")
    assert select.select([sidecar.stdout], [], [], TIMEOUT_S)[0] and sidecar.stdout.readline() == b"answered\n"
    assert descriptors_of(sidecar, "/dev/zero") == []
    eventually(lambda: Path(f"/proc/{sidecar.pid}/stat").read_text().split()[2] == "S")


def test_a_child_that_shuts_the_descriptor_down_fails_no_call_that_is_on_its_way(run):
    text = f"""
import fcntl, os, socket, sys, termios, threading, time
sctp = lambda: socket.socket(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_SCTP)
kept = sctp()
os.chroot("/usr")
line = socket.socket(fileno=os.dup({LINE}))
queued = lambda: fcntl.ioctl(line, termios.TIOCOUTQ, bytes(4))
print("ready", flush=True)
sys.stdin.readline()
line.send(b"")
def shut_down(before):
    while queued() == before:
        time.sleep(0.01)
    line.shutdown(socket.SHUT_RDWR)
    print("shut down", flush=True)
threading.Thread(target=shut_down, args=[queued()]).start()
sctp()
print("answered", flush=True)
"""
    sidecar = run(sys.executable, "-c", text)
    sidecar.stdout.readline()
    sidecar.send_signal(signal.SIGSTOP)
    eventually(lambda: Path(f"/proc/{sidecar.pid}/stat").read_text().split()[2] == "T")
    sidecar.tell("")
    sidecar.stdout.readline()
    sidecar.send_signal(signal.SIGCONT)
    assert sidecar.stdout.readline() == b"answered\n"

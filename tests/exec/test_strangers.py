"""Any local user can connect to the sidecar's abstract address, which /proc/net/unix lists."""

import contextlib
import os
import resource
import signal
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

import pytest
from places import *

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


@pytest.mark.parametrize(
    "first",
    [
        "os.chroot('/')",
        "os.chroot('/usr')",
        "os.closerange(3, 1000); os.chroot('/usr')",
        "os.chroot('/usr'); os.closerange(3, 1000)",
    ],
)
def test_the_programs_calls_do_not_queue_behind_a_strangers(run, first):
    """In a network namespace of its own, it cannot reach the address at which strangers queue."""
    leave = "import ctypes; assert ctypes.CDLL(None).unshare(0x40000000) == 0"
    sidecar = run(sys.executable, "-c", _PROGRAM.replace("print(", f"{leave}; {first}; print(", 1))
    sidecar.stdout.readline()
    sidecar.tell("")
    assert sidecar.stdout.readline() == b"answered\n"


def test_a_program_that_has_changed_its_root_leaves_its_children_no_way_to_the_sidecar_to_abuse(run):
    text = """
import os, socket
socket.socket(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_SCTP).close()
own = os.open("/proc/self/fd", os.O_RDONLY)
before = os.listdir(own)
os.chroot("/usr")
socket.socket(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_SCTP).close()
print(os.listdir(own) == before, flush=True)
"""
    assert run(sys.executable, "-c", text).stdout.readline() == b"True\n"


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

"""What a program is told of how its associations stand."""

import pytest
from lab import eventually

OWN, DEAD = "192.0.2.31", "192.0.2.32"
INACTIVE, ACTIVE, UNREACHABLE = 0, 2, 1
# For each line that it reads, it sends that line if there is one, and reports.
REPORTER = f"""
import ctypes, struct
def get(option, shape, given=b""):
    size = ctypes.c_uint32(struct.calcsize(shape))
    room = ctypes.create_string_buffer(given, size.value)
    assert ctypes.CDLL(None).getsockopt(ours.fileno(), socket.IPPROTO_SCTP, option, room, ctypes.byref(size)) == 0
    return struct.unpack(shape, room.raw)
def path(ip):
    address = struct.pack("H", socket.AF_INET) + struct.pack("!H", PORT) + socket.inet_aton(ip)
    return get(15, "=132xi16x", bytes(4) + address)[0]
def hear():
    while notice := ours.recv(200):
        say("address", socket.inet_ntoa(notice[12:16]), *struct.unpack_from("i", notice, 136))
door = sctp()
door.setsockopt(socket.IPPROTO_SCTP, 11, bytes([0, 0, 1]))  # SCTP_EVENTS: changes of addresses
door.setsockopt(socket.IPPROTO_SCTP, 0, struct.pack("4I", 0, 100, 100, 100))  # SCTP_RTOINFO
door.setsockopt(socket.IPPROTO_SCTP, 9, struct.pack("=132xIH8xI6x", 100, 1, 1))  # SCTP_PEER_ADDR_PARAMS: heartbeats
door.bind(("", PORT)); door.listen()
ours = door.accept()[0]
threading.Thread(target=hear).start()
for line in sys.stdin:
    if line.strip(): ours.send(line.encode())
    say("status", *get(14, "=8xIH10x136x4xII4x"), path("{OWN}"), path("{DEAD}"))
"""


@pytest.fixture
def gateway(lab):
    return ["--pair", "peer", "-g", lab.endpoint("p")]


def status_of(program, line=b"\n"):
    count = len(program.said("status"))
    program.stdin.write(line)
    numbers = map(int, program.await_saying("status", count + 1)[-1].split())
    return dict(zip(["window", "unacknowledged", "round_trip", "rto", OWN, DEAD], numbers))


def test_the_status_has_the_peers_window_and_what_it_has_not_acknowledged(run, listing):
    program, peer = run(REPORTER), listing(OWN, has=[DEAD]).connect()
    status = status_of(program)
    assert (status["window"], status["unacknowledged"], status["rto"]) == (1 << 16, 0, 100)
    peer.abort(silently=True)
    status_of(program, b"unheard\n")
    eventually(lambda: status_of(program)["unacknowledged"] == 1)


def test_a_successor_is_told_of_an_address_that_is_already_down(run, listing):
    first = run(REPORTER)
    peer = listing(OWN, has=[DEAD]).connect()
    eventually(lambda: status_of(first)[DEAD] == ACTIVE)
    peer.deaf_at = DEAD
    assert first.await_saying("address") == [f"{DEAD} {UNREACHABLE}"]
    first.stop()
    second = run(REPORTER)
    assert second.await_saying("address") == [f"{DEAD} {UNREACHABLE}"]
    status = status_of(second)
    assert (status[OWN], status[DEAD]) == (ACTIVE, INACTIVE)

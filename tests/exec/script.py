"""One script of socket calls, for Linux's SCTP and for `hitless exec`. The peer is Linux in both cases.

    script.py OUR_IPV4 OUR_IPV6 PEER_IPV4 PEER_IPV6 CONTROL_PORT FIRST_PORT

It prints, as JSON, what each call of each scene returned. Nothing here says what is right: Linux does.
"""

import errno
import fcntl
import itertools
import json
import os
import select
import signal
import socket
import struct
import subprocess
import sys
import termios
import threading
import time

from sockets import *

OURS, OURS6, THEIRS, THEIRS6, CONTROL_PORT, FIRST_PORT = sys.argv[1:]
ALL = ("data", "association", "send_failed", "shutdown")
peer = reach(THEIRS, int(CONTROL_PORT))
ports = itertools.count(int(FIRST_PORT))
scenes, seen = [], []
scene = scenes.append


def see(call, *arguments, **keywords):
    try:
        result = call(*arguments, **keywords)
    except OSError as error:
        result = errno.errorcode[error.errno]
    seen.append(f"line {sys._getframe(1).f_lineno}: {result}")


def relative(address):
    return address[0], address[1] - int(FIRST_PORT)


def peer_socket(style="one", address=THEIRS, **keywords):
    """With one address, so that it shows us the same from both places."""
    theirs, port = peer.socket(style, ":" in address, **keywords), next(ports)
    theirs.call("bind", (address, port))
    return theirs, (address, port)


def peer_listener(style="one", address=THEIRS, **keywords):
    theirs, where = peer_socket(style, address, **keywords)
    theirs.call("listen", 8)
    return theirs, where


def listener(style="one", ipv6=False, **keywords):
    ours, port = Socket(style, ipv6, **keywords), next(ports)
    ours.listen("::" if ipv6 else "0.0.0.0", port)
    return ours, port


def visitor(port, **keywords):
    theirs, _ = peer_socket(**keywords)
    theirs.call("connect", (OURS, port))
    return theirs


def connected(**keywords):
    door, where = peer_listener(events=ALL)
    ours = Socket(**keywords)
    ours.raw.connect(where)
    theirs = door.accept()
    theirs.receive()
    return ours, theirs


def await_all(ours):
    """Returns once all that the peer has sent lies in our socket."""
    ours.wait()
    marked, marker = barrier
    marker.send(b"behind the rest")
    marked.receive()
    marked.raw.getsockname()


def await_end(either):
    """Until its association has ended, what a socket that is shutting down gives depends on the moment."""
    for _ in range(100 * TIMEOUT_S):
        try:
            either.get(STATUS, "=176x")
        except OSError:
            return
        time.sleep(0.01)


@scene
def a_new_socket():
    for style in ("one", "many"):
        ours = Socket(style)
        for name in (socket.SO_TYPE, socket.SO_DOMAIN, socket.SO_PROTOCOL, socket.SO_ACCEPTCONN, socket.SO_ERROR):
            see(ours.raw.getsockopt, socket.SOL_SOCKET, name)
        see(ours.raw.getsockname)
        see(ours.raw.getpeername)
        see(ours.readiness)
        see(ours.receive)
        see(ours.receive, flags=socket.MSG_DONTWAIT)
        see(ours.send, b"nowhere")
        see(ours.raw.accept)
        see(ours.raw.shutdown, socket.SHUT_WR)
        see(ours.status)
        see(ours.addresses, "peer")
    see(socket.socket, socket.AF_INET, socket.SOCK_DGRAM, SCTP)


@scene
def binding():
    first, second, port = Socket(), Socket(), next(ports)
    see(first.raw.bind, ("0.0.0.0", port))
    see(first.raw.bind, ("0.0.0.0", port + 100))
    see(second.raw.bind, ("127.0.0.1", port))
    see(lambda: relative(first.raw.getsockname()))
    first.close()
    see(second.bindx, ["127.0.0.1", OURS], port)
    see(lambda: sorted(map(relative, second.addresses("local"))))
    see(second.bindx, ["127.0.0.2"], port + 100)
    see(second.bindx, ["127.0.0.1"], port, remove=True)
    see(second.bindx, [OURS], port, remove=True)
    sharing = [Socket(), Socket()]
    for each in sharing:
        each.raw.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        see(each.raw.bind, ("0.0.0.0", port + 100))
    see(sharing[0].raw.listen, 1)
    see(sharing[1].raw.listen, 1)
    unbound = Socket()
    unbound.raw.listen(1)
    see(lambda: unbound.raw.getsockname()[1] >= 32768)


@scene
def options():
    ours = Socket("many")
    see(lambda: ours.get(INITMSG, "=4H")[:3])
    for name, shape, *values in (
        (INITMSG, "=4H", 3, 4, 5, 0),
        (RTOINFO, "=i3I", 0, 400, 900, 200),
        (AUTOCLOSE, "=I", 7),
        (NODELAY, "=i", 1),
        (DISABLE_FRAGMENTS, "=i", 1),
        (CONTEXT, "=iI", 0, 9),
        (DEFAULT_SNDINFO, "=HHIIi", 2, UNORDERED, 5, 6, 0),
        (EVENTS, "=10B", 1, 0, 1, 0, 0, 1, 0, 0, 0, 0),
        (RECVRCVINFO, "=i", 1),
    ):
        see(ours.set, name, shape, *values)
        see(lambda: ours.get(name, shape)[: 3 if name == INITMSG else None])
    see(ours.set, ASSOCINFO, "=iHH3I", 0, 12, 0, 0, 0, 0)
    see(lambda: ours.get(ASSOCINFO, "=iHH3I")[1])
    see(ours.set, PEER_ADDR_PARAMS, "<i128xIH3I6x", 0, 1500, 3, 0, 0, 1)
    see(ours.get, PEER_ADDR_PARAMS, "<i128xIH18x")
    see(ours.set, EVENT, "=iHBx", 0, NOTIFICATION + 1, 1)
    see(ours.get, EVENTS, "=8B")
    see(ours.set, EVENTS, "=64x")
    see(ours.set, RTOINFO, "=i3I", 0, 0, 100, 200)
    see(ours.set, RTOINFO, "=i3I", 12345, 0, 0, 0)
    see(ours.set, INITMSG, "=H", 1)
    see(ours.set, AUTH_CHUNK, "=B", 0)
    see(ours.set, SET_PEER_PRIMARY, "=132x")
    see(ours.set, 999, "=i", 1)
    see(ours.get, 999, "=i")
    see(Socket().set, AUTOCLOSE, "=I", 1)
    see(Socket().get, ASSOC_NUMBER, "=I")


@scene
def accepting():
    door, port = listener(events=ALL)
    door.set(INITMSG, "=4H", 4, 6, 0, 0)
    see(door.readiness)
    see(door.receive)
    door.raw.setblocking(False)
    see(door.raw.accept)
    first, second = visitor(port), visitor(port)
    first.send(b"before accept", stream=5, protocol=46)
    see(door.wait)
    ours, address = door.raw.accept()
    ours = Socket(adopted=ours)
    see(relative, address)
    see(lambda: relative(ours.raw.getpeername()))
    see(lambda: ours.raw.getsockname() in ((OURS, port), (THEIRS, port)))  # On one machine, either is ours.
    see(lambda: [relative(each) for each in ours.addresses("peer")])
    see(lambda: (OURS, port) in ours.addresses("local"))
    see(ours.receive)
    see(ours.receive)
    see(ours.status)
    see(ours.readiness)
    see(ours.send, b"no such stream", stream=4)
    see(ours.send, b"")
    see(ours.send, b"", flags=EOF)
    see(ours.raw.connect, (THEIRS, 9))
    see(ours.raw.listen, 1)
    see(door.wait)
    door.close()
    see(second.receive)
    see(ours.send, b"the listener is gone")
    see(first.receive)
    see(visitor, port)


@scene
def reading_in_pieces():
    ours, theirs = connected(events=["data"])
    theirs.send(b"abcdefghij", stream=1)
    theirs.send(b"second", stream=2, flags=UNORDERED)
    theirs.send(b"third", stream=1)
    theirs.send(b"fourth", stream=1)
    await_all(ours)
    see(lambda: struct.unpack("i", fcntl.ioctl(ours.raw, termios.FIONREAD, bytes(4))))
    see(ours.receive, 3, socket.MSG_PEEK)
    see(ours.receive, 3)
    see(ours.readiness)
    see(ours.receive, 4)
    see(ours.receive, 3)
    see(ours.receive, ancillary_room=0)
    pieces = [bytearray(2), bytearray(9)]
    see(lambda: (os.readv(ours.raw.fileno(), pieces), pieces))
    see(os.read, ours.raw.fileno(), 100)
    see(ours.readiness)
    ours.raw.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("qq", 0, 20_000))
    see(ours.receive)


@scene
def new_ancillary_data_and_defaults():
    ours, theirs = connected()
    ours.set(RECVRCVINFO, "=i", 1)
    ours.set(RECVNXTINFO, "=i", 1)
    ours.set(CONTEXT, "=iI", 0, 99)
    theirs.send(b"one", stream=3, protocol=60)
    theirs.send(b"two!", stream=4, protocol=3)
    await_all(ours)
    see(ours.receive)
    see(ours.receive)
    see(ours.send, b"new", stream=2, protocol=18, flags=UNORDERED, form=SNDINFO)
    see(theirs.receive)
    ours.set(DEFAULT_SEND_PARAM, "=HHH2x5Ii", 7, 0, 0, socket.htonl(5), 0, 0, 0, 0, 0)
    see(os.writev, ours.raw.fileno(), [b"by ", b"default"])
    see(theirs.receive)
    ours.set(DISABLE_FRAGMENTS, "=i", 1)
    see(ours.send, bytes(100_000))


@scene
def long_messages():
    ours, theirs = connected()
    for size in (1500, 32768, 32769, 150_000):
        message = bytes(i * size % 251 for i in range(size))
        see(ours.send, message)
        see(theirs.receive_whole)
        theirs.send(message)
        see(ours.receive_whole)
    theirs.send(message[:50_000])
    await_all(ours)
    for room in (30_000, 10_000, 10_000):
        see(ours.receive, room)


@scene
def connecting_without_waiting():
    door, where = peer_listener()
    ours = Socket(events=ALL)
    ours.raw.setblocking(False)
    see(ours.connectx, [THEIRS], where[1])
    see(ours.wait, select.POLLOUT)
    see(ours.raw.getsockopt, socket.SOL_SOCKET, socket.SO_ERROR)
    see(ours.wait)
    see(ours.receive)
    see(ours.receive)
    see(ours.raw.connect, where)
    see(lambda: door.accept().call("getpeername")[1] == ours.raw.getsockname()[1])


@scene
def being_refused():
    nowhere = THEIRS, next(ports)
    blocking = Socket()
    see(blocking.raw.connect, nowhere)
    see(blocking.raw.connect, (THEIRS, 0))
    door, where = peer_listener()
    see(blocking.raw.connect, where)
    see(blocking.send, b"second try")
    see(door.accept().receive)
    ours = Socket(events=ALL)
    ours.raw.setblocking(False)
    see(ours.raw.connect, nowhere)
    see(ours.wait)
    see(ours.raw.getsockopt, socket.SOL_SOCKET, socket.SO_ERROR)
    see(ours.raw.getsockopt, socket.SOL_SOCKET, socket.SO_ERROR)
    see(ours.receive)
    many = Socket("many", events=ALL)
    many.raw.listen(1)
    see(many.send, b"undeliverable", to=nowhere, stream=2)
    see(many.receive)
    see(many.receive)


@scene
def the_peer_shuts_down():
    for events in (ALL, ()):
        ours, theirs = connected(events=events)
        theirs.send(b"last words")
        theirs.close()
        await_all(ours)
        for _ in range(6 if events else 3):
            see(ours.receive)
        see(lambda: "POLLIN" in ours.readiness())
        see(ours.send, b"too late")


@scene
def we_shut_down():
    for how in (socket.SHUT_WR, socket.SHUT_RDWR):
        ours, theirs = connected(events=["association"])
        ours.receive()
        ours.send(b"last words")
        see(ours.raw.shutdown, how)
        see(theirs.receive)
        see(theirs.receive)
        await_end(theirs)
        see(theirs.receive)
        await_end(ours)
        see(ours.receive)
        see(ours.receive)
        see(ours.send, b"too late")


@scene
def the_peer_aborts():
    for events in (ALL, ()):
        ours, theirs = connected(events=events)
        theirs.send(b"last words")
        await_all(ours)
        theirs.linger(0)
        theirs.close()
        for _ in range(5 if events else 3):
            see(ours.receive)
        see(lambda: relative(ours.raw.getpeername()))
        broken = []
        signal.signal(signal.SIGPIPE, lambda *_: broken.append(True))
        see(os.write, ours.raw.fileno(), b"too late")
        see(len, broken)


@scene
def closing():
    for manner in ("plain", "linger", "no linger", "unread"):
        ours, theirs = connected()
        if manner == "unread":
            theirs.send(b"unread")
            ours.wait()
        elif manner == "no linger":
            ours.linger(0)
        else:
            if manner == "linger":
                ours.linger(TIMEOUT_S)
            ours.send(b"last words")
        ours.close()
        see(theirs.receive)
        see(theirs.receive)


@scene
def one_to_many():
    ours, port = listener("many", events=ALL)
    first = visitor(port, events=["data"])
    see(ours.receive)
    door, where = peer_listener(events=["data"])
    see(ours.send, b"implicit", to=where, stream=2, streams=3)
    see(ours.receive)
    second = door.accept()
    see(second.receive)
    see(ours.raw.connect, where)
    see(ours.send, b"by address", to=where)
    see(second.receive)
    see(ours.send, b"by id", on=0, stream=1)
    see(first.receive)
    see(ours.send, b"to all", flags=SENDALL)
    see(first.receive)
    see(second.receive)
    second.send(b"answer")
    see(lambda: relative(ours.raw.recvfrom(100)[1]))
    see(ours.get, ASSOC_NUMBER, "=I")
    see(lambda: sorted(map(ours.number, ours.get(ASSOC_ID_LIST, "=3i")[1:])))
    see(ours.status, 1)
    see(ours.send, b"no such stream", on=1, stream=3)
    see(ours.send, b"", on=0, flags=EOF)
    see(ours.receive)
    see(first.receive)
    see(ours.send, b"gone", on=0)
    see(ours.send, b"", on=1, flags=ABORT)
    see(ours.receive)
    see(second.receive)


@scene
def peeling_off():
    ours, port = listener("many", events=["data", "association"])
    first = visitor(port)
    ours.receive()
    second = visitor(port)
    ours.receive()
    for theirs, text in ((first, b"first 1"), (second, b"second 1"), (first, b"first 2")):
        theirs.send(text)
    await_all(ours)
    peeled = ours.peel_off(0)
    first.send(b"first 3")
    for _ in range(3):
        see(peeled.receive)
    see(ours.receive)
    see(ours.readiness)
    see(ours.send, b"no longer here", on=0)
    see(ours.send, b"nor by its address", to=tuple(first.call("getsockname")))
    see(ours.peel_off, 0)
    see(peeled.raw.send, b"from the branch")
    see(first.receive)
    ours.close()
    see(second.receive)
    see(peeled.raw.send, b"it outlives its parent")
    see(first.receive)


@scene
def closing_when_idle():
    ours, port = listener("many", events=["association"])
    ours.set(AUTOCLOSE, "=I", 1)
    theirs = visitor(port)
    see(ours.receive)
    see(ours.receive)
    see(theirs.receive)


@scene
def ipv6():
    door, port = listener(ipv6=True)
    for address, ours in ((THEIRS6, OURS6), (THEIRS, OURS)):
        theirs, _ = peer_socket(address=address)
        theirs.call("connect", (ours, port))
        accepted = door.accept()
        see(lambda: relative(accepted.raw.getpeername()))
        see(lambda: accepted.raw.getsockname()[0].endswith((ours, address)))
        theirs.send(b"hello")
        see(lambda: relative(accepted.raw.recvfrom(100)[1]))
    their_door, where = peer_listener(address=THEIRS6)
    ours = Socket(ipv6=True)
    see(ours.connectx, [THEIRS6], where[1])
    see(ours.send, b"over IPv6")
    see(their_door.accept().receive)
    see(Socket().connectx, [THEIRS6], where[1])


@scene
def epoll_and_threads():
    ours, theirs = connected()
    with select.epoll() as epoll:
        epoll.register(ours.raw, select.EPOLLIN | select.EPOLLET)
        see(epoll.poll, 0)
        theirs.send(b"edge")
        see(lambda: [events for _, events in epoll.poll(TIMEOUT_S)])
        see(epoll.poll, 0)
        see(ours.receive)

    def echo():
        while message := ours.raw.recv(100):
            ours.raw.send(message)

    threads = [threading.Thread(target=echo) for _ in range(4)]
    for thread in threads:
        thread.start()
    for number in range(100):
        theirs.send(b"%d" % number)
    see(lambda: sorted(int(theirs.receive()[0]) for _ in range(100)) == list(range(100)))
    theirs.close()
    for thread in threads:
        thread.join()


@scene
def other_processes():
    ours, theirs = connected()
    copy = os.dup(ours.raw.fileno())
    ours.close()
    see(os.write, copy, b"from a copy")
    see(theirs.receive)
    theirs.send(b"shared")
    if (child := os.fork()) == 0:
        os.write(copy, b"the child read " + os.read(copy, 3))
        os._exit(0)
    os.waitpid(child, 0)
    see(theirs.receive)
    see(os.read, copy, 100)
    subprocess.run(["dd", "status=none"], input=b"from another program", stdout=copy, check=True)
    see(theirs.receive)
    near, far = socket.socketpair()
    socket.send_fds(near, [b"x"], [copy])
    os.close(copy)
    (passed,) = socket.recv_fds(far, 1, 1)[1]
    see(os.write, passed, b"from a passed one")
    see(theirs.receive)
    os.closerange(passed, passed + 1)
    see(theirs.receive)


@scene
def a_full_socket_holds_up_no_other():
    slow, slow_peer = connected()
    quick, quick_peer = connected()
    sent = slow.fill(30_000)
    for number in range(3):
        slow_peer.send(bytes(30_000))
    see(quick.send, b"ping")
    see(quick_peer.receive)
    quick_peer.send(b"pong")
    see(quick.receive)
    see(lambda: {slow_peer.receive_whole() for _ in range(sent)})
    see(slow.wait, select.POLLOUT)


barrier, results = connected(), {}
for play in scenes:
    try:
        play()
    except OSError as error:
        seen.append(f"failed in line {error.__traceback__.tb_next.tb_lineno}: {error!r}")
    results[play.__name__] = [line.replace(OURS6, "OURS6").replace(OURS, "OURS") for line in seen]
    seen.clear()
print(json.dumps(results))

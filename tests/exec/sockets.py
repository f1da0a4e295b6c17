"""SCTP's socket calls (RFC 6458) in a form whose results can be printed, and compared between two stacks.

    sockets.py PORT   serves the same calls to a script on another machine, as its peer
"""

import contextlib
import ctypes
import functools
import errno
import hashlib
import os
import select
import socket
import struct
import subprocess
import sys
import threading
from multiprocessing import connection

SCTP = socket.IPPROTO_SCTP
RTOINFO, ASSOCINFO, INITMSG, NODELAY, AUTOCLOSE, SET_PEER_PRIMARY, PRIMARY_ADDR = range(7)
DISABLE_FRAGMENTS, PEER_ADDR_PARAMS, DEFAULT_SEND_PARAM, EVENTS, MAPPED_V4, MAXSEG, STATUS = range(8, 15)
CONTEXT, AUTH_CHUNK, ASSOC_NUMBER, ASSOC_ID_LIST, RECVRCVINFO, RECVNXTINFO, DEFAULT_SNDINFO = 17, 21, 28, 29, 32, 33, 34
EVENT = 127
INIT, SNDRCV, SNDINFO, RCVINFO, NXTINFO = range(5)  # Ancillary data.
UNORDERED, ABORT, SENDALL, EOF, NOTIFICATION = 1, 4, 64, 0x200, 0x8000
KINDS = "data association address send_failed peer_error shutdown".split()
STATES = "up lost restart shutdown_complete cannot_start".split()
TIMEOUT_S = 10

_SNDRCV = struct.Struct("=HHH2x5Ii")
_libsctp = ctypes.CDLL("libsctp.so.1", use_errno=True)


def _checked(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), "libsctp")
    return result


def _packed(address, port):
    if ":" in address:
        return struct.pack("=H", socket.AF_INET6) + struct.pack(
            "!H4x16s4x", port, socket.inet_pton(socket.AF_INET6, address)
        )
    return struct.pack("=H", socket.AF_INET) + struct.pack("!H4s8x", port, socket.inet_aton(address))


def _unpacked(raw):
    """Returns the address, the port and their size."""
    family, port = struct.unpack_from("=H", raw)[0], struct.unpack_from("!H", raw, 2)[0]
    if family == socket.AF_INET:
        return socket.inet_ntoa(raw[4:8]), port, 16
    return socket.inet_ntop(family, raw[8:24]), port, 28


def brief(data):
    return data.decode() if len(data) < 40 else f"{len(data)} bytes {hashlib.md5(data).hexdigest()}"


class Socket:
    """Associations are called by the order in which this socket has seen them, since their ids are the stack's own."""

    def __init__(self, style="one", ipv6=False, events=(), adopted=None, ids=None):
        kind = socket.SOCK_STREAM if style == "one" else socket.SOCK_SEQPACKET
        self.raw = adopted or socket.socket(socket.AF_INET6 if ipv6 else socket.AF_INET, kind, SCTP)
        self.ids = [] if ids is None else ids
        if not adopted:
            self.raw.setsockopt(SCTP, NODELAY, 1)
            self.raw.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("qq", TIMEOUT_S, 0))
        if events:
            self.raw.setsockopt(SCTP, EVENTS, bytes(kind in events for kind in KINDS))

    def number(self, association):
        if association not in self.ids:
            self.ids.append(association)
        return self.ids.index(association)

    def id(self, number):
        return 0 if number is None else self.ids[number]

    def call(self, method, *arguments):
        return getattr(self.raw, method)(*arguments)

    def close(self):
        self.raw.close()

    def listen(self, address, port):
        self.raw.bind((address, port))
        self.raw.listen(8)

    def accept(self):
        return Socket(adopted=self.raw.accept()[0])

    def bindx(self, addresses, port, remove=False):
        packed = b"".join(_packed(address, port) for address in addresses)
        return _checked(_libsctp.sctp_bindx(self.raw.fileno(), packed, len(addresses), 2 if remove else 1))

    def connectx(self, addresses, port):
        packed, association = b"".join(_packed(address, port) for address in addresses), ctypes.c_int()
        result = _libsctp.sctp_connectx(self.raw.fileno(), packed, len(addresses), ctypes.byref(association))
        return self.number(association.value), errno.errorcode[ctypes.get_errno()] if result else 0

    def peel_off(self, number):
        descriptor = _checked(_libsctp.sctp_peeloff(self.raw.fileno(), self.id(number)))
        return Socket(adopted=socket.socket(fileno=descriptor), ids=self.ids)

    def addresses(self, whose, number=None):
        listed = ctypes.c_void_p()
        function = _libsctp.sctp_getpaddrs if whose == "peer" else _libsctp.sctp_getladdrs
        count, at, found = _checked(function(self.raw.fileno(), self.id(number), ctypes.byref(listed))), 0, []
        for _ in range(count):
            address, port, size = _unpacked(ctypes.string_at(listed.value + at, 28))
            found.append((address, port))
            at += size
        return found

    def get(self, name, shape, *given):
        """An SCTP option, as the fields of that `struct` format. The buffer starts out with `given` as 32-bit numbers."""
        size = ctypes.c_uint32(struct.calcsize(shape))
        room = ctypes.create_string_buffer(struct.pack(f"={len(given)}i", *given), size.value)
        _checked(ctypes.CDLL(None, use_errno=True).getsockopt(self.raw.fileno(), SCTP, name, room, ctypes.byref(size)))
        return struct.unpack(shape, room.raw)

    def set(self, name, shape, *values):
        self.raw.setsockopt(SCTP, name, struct.pack(shape, *values))

    def status(self, number=None):
        association, state, inbound, outbound, primary = self.get(STATUS, "=ii8xHH8x128s20x", self.id(number))
        return self.number(association), state, inbound, outbound, _unpacked(primary)[0]

    def linger(self, seconds):
        self.raw.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, seconds))

    def send(self, data, to=None, on=None, stream=0, protocol=0, flags=0, form=SNDRCV, streams=None):
        protocol = socket.htonl(protocol)
        if form == SNDRCV:
            info = _SNDRCV.pack(stream, 0, flags, protocol, 77, 0, 0, 0, self.id(on))
        else:
            info = struct.pack("=HHIIi", stream, flags, protocol, 77, self.id(on))
        ancillary = [(SCTP, form, info)] + ([(SCTP, INIT, struct.pack("=4H", streams, 0, 0, 0))] if streams else [])
        return self.raw.sendmsg([data], ancillary, socket.MSG_NOSIGNAL, *([to] if to else []))

    def fill(self, size, at_least=0):
        """Sends until the peer's window and every buffer is full, and returns how many messages that took."""
        sent = 0
        while self.readiness(select.POLLOUT, TIMEOUT_S if sent < at_least else 0.25):
            with contextlib.suppress(BlockingIOError):
                self.raw.send(bytes(size), socket.MSG_DONTWAIT)
                sent += 1
        return sent

    def receive(self, room=1 << 20, flags=0, ancillary_room=256):
        data, ancillary, flags, _ = self.raw.recvmsg(room, ancillary_room, flags)
        if flags & NOTIFICATION:
            return self._notification(data)
        marks = [name for name in ("MSG_EOR", "MSG_CTRUNC", "MSG_TRUNC") if flags & getattr(socket, name)]
        return brief(data), *marks, *(self._ancillary(kind, value) for _, kind, value in ancillary)

    def receive_whole(self):
        """However the stack has cut it up."""
        data, flags = b"", 0
        while not flags & socket.MSG_EOR:
            more, _, flags, _ = self.raw.recvmsg(1 << 20)
            data += more
        return brief(data)

    def readiness(self, wanted=select.POLLIN | select.POLLOUT, timeout_s=0):
        poll = select.poll()
        poll.register(self.raw, wanted)
        events = sum(events for _, events in poll.poll(timeout_s * 1000))
        return [name for name in ("POLLIN", "POLLOUT") if events & getattr(select, name)]

    def wait(self, wanted=select.POLLIN):
        return self.readiness(wanted, TIMEOUT_S)

    def _ancillary(self, kind, value):
        if kind == SNDRCV:
            stream, ssn, flags, protocol, context, _, _, _, association = _SNDRCV.unpack(value)
        elif kind == RCVINFO:
            stream, ssn, flags, protocol, context, association = struct.unpack("=HHH2xI8xIi", value)
        else:
            stream, flags, protocol, length, association = struct.unpack("=HHIIi", value)
            return "next", stream, flags, socket.ntohl(protocol), length, self.number(association)
        ssn = None if flags & UNORDERED else ssn
        return kind, stream, ssn, flags, socket.ntohl(protocol), context, self.number(association)

    def _notification(self, data):
        kind = KINDS[struct.unpack_from("=H", data)[0] - NOTIFICATION]
        if kind == "association":
            state, _, outbound, inbound, association = struct.unpack_from("=4Hi", data, 8)
            return STATES[state], outbound, inbound, self.number(association)
        if kind == "send_failed":
            stream, *_, association = _SNDRCV.unpack_from(data, 12)
            return kind, stream, self.number(association), brief(data[48:])
        return kind, self.number(struct.unpack_from("=i", data, 8)[0])


class Remote:
    """A Socket on the peer's machine."""

    def __init__(self, line, index):
        self._line, self._index = line, index

    def __getattr__(self, method):
        def call(*arguments, **keywords):
            self._line.send((self._index, method, arguments, keywords))
            kind, result = self._line.recv()
            if kind == "error":
                raise result
            return Remote(self._line, result) if kind == "socket" else result

        return call


class Machine:
    """What a script may do on the peer's machine, besides using sockets."""

    def __init__(self):
        self._processes = []

    def socket(self, *arguments, **keywords):
        return Socket(*arguments, **keywords)

    def start(self, command):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        self._processes.append(subprocess.Popen(command, **pipes))
        return len(self._processes) - 1

    def finish(self, index, given=b""):
        """Returns its exit status and its output."""
        process = self._processes[index]
        output = process.communicate(given, timeout=6 * TIMEOUT_S)[0]
        return process.returncode, output

    def tell(self, index, text):
        os.write(self._processes[index].stdin.fileno(), text)

    def read(self, index):
        """The next of its output."""
        output = self._processes[index].stdout
        return os.read(output.fileno(), 1 << 16) if select.select([output], [], [], TIMEOUT_S)[0] else b""

    def is_listening(self, port):
        with open("/proc/net/sctp/eps") as table:
            return any(line.split()[3:6:2] == ["10", str(port)] for line in table)


def reach(address, port):
    return Remote(connection.Client((address, port)), 0)


def _write_unfenced(descriptor, data):
    """A reply is the test's look into the program, and no effect of it. So it bears the mark of exec/own_call.h."""
    write = {"x86_64": 1, "aarch64": 64}[os.uname().machine]
    marked = ctypes.c_long(0x48584F43 << 32 | descriptor)
    written = ctypes.CDLL(None).syscall(write, marked, bytes(data), ctypes.c_size_t(len(data)))
    if written < 0:
        raise BrokenPipeError
    return written


def _serve(line):
    line._send = functools.partial(line._send, write=_write_unfenced)
    objects = [Machine()]
    while line.poll(None):
        try:
            index, method, arguments, keywords = line.recv()
        except (EOFError, OSError):
            return
        try:
            result = getattr(objects[index], method)(*arguments, **keywords)
            objects.append(result)
            line.send(("socket", len(objects) - 1) if isinstance(result, Socket) else ("value", result))
        except Exception as error:
            line.send(("error", error))


if __name__ == "__main__":
    with connection.Listener(("0.0.0.0", int(sys.argv[1])), backlog=8) as listener:
        print("ready", flush=True)
        while True:
            threading.Thread(target=_serve, args=(listener.accept(),), daemon=True).start()

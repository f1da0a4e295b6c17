"""Just enough of SCTP over UDP for a peer that lists what addresses it likes.

It repeats nothing, so it speaks to the single gateway: no takeover can lose a packet there.
"""

import secrets
import select
import socket
import struct
import subprocess
import threading

from lab import PEER as GATEWAY, eventually

DATA, INIT, INIT_ACK, SACK, HEARTBEAT, HEARTBEAT_ACK, ABORT = range(7)
COOKIE_ECHO, COOKIE_ACK = 10, 11
_IPV4_ADDRESS, _STATE_COOKIE = 5, 7
_UDP_PORT, _WINDOW = 9899, 1 << 16


def _crc32c(data):
    crc = 0xFFFFFFFF
    for octet in data:
        crc ^= octet
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return struct.pack("<I", crc ^ 0xFFFFFFFF)


def _pack(kind, value):
    return struct.pack(">HH", kind, 4 + len(value)) + value + bytes(-len(value) % 4)


def _unpack(data):
    while data:
        kind, length = struct.unpack_from(">HH", data)
        yield kind, data[4:length]
        data = data[length + -length % 4 :]


class ListingPeer:
    """One association. Its handshake uses the first address, it also has `has`, and it lists `lists` besides."""

    def __init__(self, port, address, has=(), lists=()):
        self.got, self.is_up, self.deaf_at = [], False, None
        self._port, self._listed = port, [address, *has, *lists]
        self._sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in (address, *has)]
        for each, own in zip(self._sockets, self._listed):
            subprocess.run(["ip", "address", "replace", f"{own}/32", "dev", "lo"], check=True)
            each.bind((own, _UDP_PORT))
        self._tag, self._their_tag, self._their_port = 1 + secrets.randbits(31), 0, port
        self._sent, self._acknowledged, self._expected, self._is_over = 0, 0, None, False
        self._thread = threading.Thread(target=self._serve, daemon=True)
        self._thread.start()

    def connect(self):
        """It tries until the program listens."""

        def attempt():
            if self._their_tag == 0:
                self._emit(INIT, self._offer(), tag=0)
            return self.is_up

        eventually(attempt)
        return self

    def send(self, payload):
        self._emit(DATA, struct.pack(">IHHI", self._sent, 0, self._sent, 0) + payload, flags=3)
        self._sent += 1
        eventually(lambda: self._acknowledged == self._sent)

    def abort(self, silently=False):
        if self._is_over:
            return
        self._is_over = True
        self._thread.join()
        if not silently:
            self._emit(ABORT)
        for each in self._sockets:
            each.close()

    def _offer(self):
        addresses = (_pack(_IPV4_ADDRESS, socket.inet_aton(each)) for each in self._listed)
        return struct.pack(">IIHHI", self._tag, _WINDOW, 1, 1, 0) + b"".join(addresses)

    def _emit(self, kind, value=b"", flags=0, tag=None, to=None):
        header = struct.pack(">HHI", self._port, self._their_port, self._their_tag if tag is None else tag)
        chunk = _pack(kind << 8 | flags, value)
        packet = header + _crc32c(header + bytes(4) + chunk) + chunk
        self._sockets[0].sendto(packet, to or (GATEWAY, _UDP_PORT))

    def _serve(self):
        while not self._is_over:
            for each in select.select(self._sockets, [], [], 0.01)[0]:
                packet, sender = each.recvfrom(1 << 16)
                their_port, port, tag = struct.unpack_from(">HHI", packet)
                if port == self._port and tag in (0, self._tag) and each.getsockname()[0] != self.deaf_at:
                    for kind, value in _unpack(packet[12:]):
                        self._on_chunk(kind >> 8, value, sender, their_port)

    def _on_chunk(self, kind, value, sender, their_port):
        if kind in (INIT, INIT_ACK) and self._their_tag == 0:
            self._their_port = their_port
            self._their_tag, self._expected = struct.unpack_from(">I8xI", value)
            if kind == INIT:
                self._emit(INIT_ACK, self._offer() + _pack(_STATE_COOKIE, b"ours"))
            else:
                self._emit(COOKIE_ECHO, dict(_unpack(value[16:]))[_STATE_COOKIE])
        elif kind == ABORT and self._their_tag == 0:  # The next attempt is a new association (RFC 9260, 5.3.1).
            self._tag = 1 + secrets.randbits(31)
        elif kind in (COOKIE_ECHO, COOKIE_ACK):
            if kind == COOKIE_ECHO:
                self._emit(COOKIE_ACK)
            self.is_up = True
        elif kind == SACK:
            self._acknowledged = (struct.unpack_from(">I", value)[0] + 1) % 2**32
        elif kind == HEARTBEAT:
            self._emit(HEARTBEAT_ACK, value, to=sender)
        elif kind == DATA:
            if value[:4] == struct.pack(">I", self._expected):
                self.got.append(value[12:])
                self._expected = (self._expected + 1) % 2**32
            self._emit(SACK, struct.pack(">IIHH", (self._expected - 1) % 2**32, _WINDOW, 0, 0), to=sender)

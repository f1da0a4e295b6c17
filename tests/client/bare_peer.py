"""An SCTP peer over UDP that a test plays chunk by chunk."""

import socket
import struct

from rig import TIMEOUT_S

DATA, INIT, ABORT, SHUTDOWN, COOKIE_ECHO, SHUTDOWN_COMPLETE = 0, 1, 6, 7, 10, 14
_ANSWERS = {DATA: 3, INIT: 2, SHUTDOWN: 8, COOKIE_ECHO: 11}
_STATE_COOKIE = 7


class BarePeer(socket.socket):
    """It has an association with port 7 once it is made. Its own first TSN is 1."""

    own_tag = 1

    def __init__(self, gateway):
        super().__init__(type=socket.SOCK_DGRAM)
        self.settimeout(TIMEOUT_S)
        self.bind(("127.0.0.3", 9899))
        self.connect((gateway.address, 9899))
        self.gateways_tag = 0
        init_ack = self.exchange(INIT, 0, struct.pack("!IIHHI", self.own_tag, 65536, 1, 1, 1))
        (self.gateways_tag, self.gateways_first_tsn), rest = struct.unpack("!I8xI", init_ack[:16]), init_ack[16:]
        while (header := struct.unpack("!HH", rest[:4]))[0] != _STATE_COOKIE:
            rest = rest[header[1] + -header[1] % 4 :]
        self.exchange(COOKIE_ECHO, 0, rest[4 : header[1]])

    def send_chunk(self, tag, kind, flags, value=b""):
        packet = bytearray(struct.pack("!HHIIBBH", 5000, 7, tag, 0, kind, flags, 4 + len(value)) + value)
        packet += bytes(-len(packet) % 4)
        crc = 0xFFFFFFFF
        for byte in packet:
            crc ^= byte
            for _ in range(8):
                crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
        packet[8:12] = struct.pack("<I", crc ^ 0xFFFFFFFF)
        self.send(packet)

    def exchange(self, kind, flags, value):
        """Sends one chunk, and returns the value of its answer. Heartbeats and probes are passed over."""
        self.send_chunk(self.gateways_tag, kind, flags, value)
        while (answer := self.recv(65536))[12] != _ANSWERS[kind]:
            pass
        return answer[16 : 12 + int.from_bytes(answer[14:16], "big")]

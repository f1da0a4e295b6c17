"""Runs in a guest with Linux's SCTP. It opens associations, and after a line of input sends on each and closes it.

    linux_peer.py ADDRESS ASSOCIATIONS MESSAGES_ON_EACH
"""
import ipaddress
import socket
import struct
import sys
import time

SIZE, WORD, ORDERED = 1000, (1 << 64) - 1, 0x40000000


def message(key, protocol):
    """As Fill in message.h makes it, on stream 0."""
    seed = key * 0x9E3779B97F4A7C15 * 0xD1342543DE82EF95 + protocol * 0xFF51AFD7ED558CCD
    words = [(seed + index) * 0xC4CEB9FE1A85EC53 & WORD for index in range(SIZE // 8)]
    return struct.pack(f"<{len(words)}Q", *(word ^ word >> 29 for word in words))


address, count, each = int(ipaddress.ip_address(sys.argv[1])), int(sys.argv[2]), int(sys.argv[3])
links, sent = [], {}
for _ in range(count):
    links.append(socket.socket(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_SCTP))
    links[-1].setsockopt(socket.IPPROTO_SCTP, 3, 1)  # SCTP_NODELAY
    links[-1].connect(("192.0.2.1", 2905))
    links[-1].setblocking(False)
print("open", flush=True)
sys.stdin.readline()
while links:
    time.sleep(0.05)
    for link in list(links):
        try:
            key = address << 16 | link.getsockname()[1]
            for number in range(sent.get(link, 0), min(sent.get(link, 0) + 20, each)):
                protocol = ORDERED | number
                info = struct.pack("HH", 0, 0) + struct.pack("!I", protocol) + bytes(8)
                link.sendmsg([message(key, protocol)], [(socket.IPPROTO_SCTP, 2, info)])  # SCTP_SNDINFO
                sent[link] = number + 1
            if sent[link] == each:
                link.shutdown(socket.SHUT_WR)
                links.remove(link)
        except BlockingIOError:
            pass
        except OSError:
            links.remove(link)
sys.stdin.readline()

"""Runs in a guest with Linux's SCTP. It opens associations, and at each line of input sends that many more on each.

    linux_sender.py ADDRESS ASSOCIATIONS
"""
import ipaddress
import socket
import struct
import sys

SIZE, WORD, ORDERED = 1000, (1 << 64) - 1, 0x40000000
NODELAY, SNDINFO, SNDBUFFORCE = 3, 2, 32


def message(key, protocol):
    """As Fill in message.h makes it, on stream 0."""
    seed = key * 0x9E3779B97F4A7C15 * 0xD1342543DE82EF95 + protocol * 0xFF51AFD7ED558CCD
    words = [(seed + index) * 0xC4CEB9FE1A85EC53 & WORD for index in range(SIZE // 8)]
    unstamped = struct.pack("<d", float("inf"))  # The guest's clock is not ours.
    return unstamped + struct.pack(f"<{len(words) - 1}Q", *(word ^ word >> 29 for word in words[1:]))


address, links, sent = int(ipaddress.ip_address(sys.argv[1])), [], 0
for _ in range(int(sys.argv[2])):
    links.append(socket.socket(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_SCTP))
    links[-1].setsockopt(socket.IPPROTO_SCTP, NODELAY, 1), links[-1].setsockopt(socket.SOL_SOCKET, SNDBUFFORCE, 1 << 20)
    links[-1].connect(("192.0.2.1", 2905))
all_of = {
    link: [message(address << 16 | link.getsockname()[1], ORDERED | number) for number in range(120)] for link in links
}
print("open", flush=True)
for line in sys.stdin:
    for link in links:
        for number in range(sent, sent + int(line)):
            info = struct.pack("HH", 0, 0) + struct.pack("!I", ORDERED | number) + bytes(8)
            link.sendmsg([all_of[link][number]], [(socket.IPPROTO_SCTP, SNDINFO, info)])
    sent += int(line)
    print("sent", flush=True)

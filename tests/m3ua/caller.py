"""Runs in the guest: starts osmo-stp, becomes its second ASP, and sends numbered messages to the first.

    caller.py ADDRESS CONFIGURATION STP_LOG

It obeys `start` and `stop` on its input, and prints a line of JSON for each thing that it sends or receives.
"""

import itertools
import json
import select
import socket
import struct
import subprocess
import sys
import time

ASP_UP, ASP_UP_ACK, ASP_ACTIVE, ASP_ACTIVE_ACK, DATA = 0x0301, 0x0304, 0x0401, 0x0403, 0x0101
ROUTING_CONTEXT, PROTOCOL_DATA = 0x0006, 0x0210
OUR_PORT, STP_PORT = 3000, 2905
OUR_POINT_CODE, THEIR_POINT_CODE = 2, 1  # Each is also its routing context.
ISUP = 5
INTERVAL_S = 0.005
SCTP_NODELAY, SCTP_SNDRCV = 3, 1


def report(**fields):
    print(json.dumps(fields), flush=True)


def send(link, kind, *parameters):
    body = b"".join(struct.pack("!HH", tag, 4 + len(value)) + value for tag, value in parameters)
    stream_and_protocol = struct.pack("=H6x", kind == DATA) + struct.pack("!I20x", 3)
    header = struct.pack("!BxHI", 1, kind, 8 + len(body))
    link.sendmsg([header + body], [(socket.IPPROTO_SCTP, SCTP_SNDRCV, stream_and_protocol)])


def receive(link):
    message = link.recv(4096)
    parameters, at = {}, 8
    while at < len(message):
        tag, length = struct.unpack_from("!HH", message, at)
        parameters[tag] = message[at + 4 : at + length]
        at += -(-length // 4) * 4
    return struct.unpack_from("!H", message, 2)[0], parameters


def connect(address):
    while True:
        link = socket.socket(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_SCTP)
        link.setsockopt(socket.IPPROTO_SCTP, SCTP_NODELAY, 1)
        link.bind((address, OUR_PORT))
        if link.connect_ex((address, STP_PORT)) == 0:
            return link
        link.close()
        time.sleep(0.1)


def ask(link, answer, *request):
    send(link, *request)
    while receive(link)[0] != answer:
        pass


def main(address, configuration, log):
    with open(log, "w") as output:
        subprocess.Popen(["osmo-stp", "-c", configuration], stdin=subprocess.DEVNULL, stdout=output, stderr=output)
    link = connect(address)
    context = ROUTING_CONTEXT, struct.pack("!I", OUR_POINT_CODE)
    ask(link, ASP_UP_ACK, ASP_UP)
    ask(link, ASP_ACTIVE_ACK, ASP_ACTIVE, context)
    report(event="ready")

    numbers, due = itertools.count(), None
    while True:
        readable, _, _ = select.select([link, sys.stdin], [], [], due and max(due - time.monotonic(), 0))
        if sys.stdin in readable:
            due = time.monotonic() if sys.stdin.readline().strip() == "start" else None
            report(event="started" if due else "stopped")
        if link in readable:
            kind, parameters = receive(link)
            if kind == DATA:
                number, serial = struct.unpack_from("!IQ", parameters[PROTOCOL_DATA], 12)
                report(event="answer", number=number, serial=serial, at=time.monotonic())
            else:
                report(event="management", kind=kind)
        if due and due <= time.monotonic():
            number = next(numbers)
            unit = struct.pack("!IIBxxBI", OUR_POINT_CODE, THEIR_POINT_CODE, ISUP, number % 16, number)
            send(link, DATA, context, (PROTOCOL_DATA, unit))
            report(event="call", number=number, at=due)
            due += INTERVAL_S


if __name__ == "__main__":
    main(*sys.argv[1:])

#!/usr/bin/env python3
"""Under `call`, a program sends each message to a store, with its name from hitless_last_read, and calls hitless_done
when the store sends that name back. It is killed twice. The first run's receipts come late, and reach the second run.
Each message must be stored or listed. In the control those receipts never come."""

import socket
import time

import kit

PROGRAM = """
import ctypes
library = ctypes.CDLL(None); library.hitless_last_read.restype = ctypes.c_uint64
store = socket.socket(type=socket.SOCK_DGRAM); store.bind(("127.0.0.1", 7001)); store.connect(("127.0.0.1", 7000))
def take_receipts():
    while True: library.hitless_done(ctypes.c_uint64(int(store.recv(100))))
threading.Thread(target=take_receipts, daemon=True).start()
ours = listening().accept()[0]
while message := ours.recv(100): store.send(b"%d %s" % (library.hitless_last_read(), message))
"""


def case(site):
    site.pair()
    store = socket.socket(type=socket.SOCK_DGRAM)
    store.bind(("127.0.0.1", 7000))
    store.settimeout(20)
    run, peer = site.exec(PROGRAM, "--finished-by", "call"), kit.End()
    link = peer.connect()
    for number in range(10):
        peer.send(link, b"first-%d" % number)
    names = [store.recv(100).split()[0] for _ in range(10)]
    run.crash()
    run = site.exec(PROGRAM, "--finished-by", "call").owns()
    for number in range(10):
        peer.send(link, b"second-%d" % number)
    unstored = {store.recv(100).split()[1] for _ in range(10)}
    for name in [] if kit.CONTROL else names:
        store.sendto(name, ("127.0.0.1", 7001))
    time.sleep(1)
    run.crash()
    lost = unstored - {each["payload"] for each in site.export()}
    print(f"of the second run's 10 messages, none was stored, and {len(lost)} are not listed")
    return lost


kit.main(case)

#!/usr/bin/env python3
"""A Go collector under `rest` has four goroutines that read one association. Each stores its message over TCP before it
reads the next, and none is passed between goroutines. It is killed while the store is slow. Each message must be stored
or listed. In the control one goroutine reads."""

import socket
import threading
import time

import kit


def case(site):
    program = kit.built_go()
    site.pair()
    stored, is_slow, door = set(), threading.Event(), socket.create_server(("127.0.0.1", 7000))

    def store(link):
        time.sleep(1.5 if is_slow.is_set() else 0)
        with link:
            link.send(b"?")
            if message := link.recv(100):
                stored.add(message)
                link.send(b"!")

    def serve():
        while True:
            threading.Thread(target=store, args=[door.accept()[0]], daemon=True).start()

    def start():
        return site.exec(
            [program], "--finished-by", "rest", STORE="127.0.0.1:7000", READERS="1" if kit.CONTROL else "4"
        )

    threading.Thread(target=serve, daemon=True).start()
    run, peer = start(), kit.End()
    link, sent = peer.connect(), set()
    for turn in range(5):
        is_slow.set()
        time.sleep(0.5)
        for number in range(2):
            sent.add(message := b"%d.%d" % (turn, number))
            peer.send(link, message)
            time.sleep(0.2)
        is_slow.clear()
        run.crash()
        run = start().owns()
        time.sleep(0.5)
    kit.settle(lambda: len(stored), 2)
    listed = {each["payload"] for each in site.export()}
    print(f"sent {len(sent)}, stored {len(stored)}, listed {len(listed)}, lost {len(sent - stored - listed)}")
    return sent - stored - listed


kit.main(case)

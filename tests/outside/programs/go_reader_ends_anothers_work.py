#!/usr/bin/env python3
"""A Go collector under `rest` has two goroutines that read one association with SO_RCVTIMEO. Each stores its message
before it reads on, and none is passed between goroutines. It is killed while the store is slow. The message must be
stored or listed. With --follower there is no timeout: the goroutine that has read starts the next reader, and stores.
In the control two goroutines read without a timeout."""

import socket
import sys
import time

import kit


def case(site):
    program = kit.built_go()
    site.pair()
    store = socket.create_server(("127.0.0.1", 7000))  # It never greets, so nothing is stored.
    store.settimeout(30)
    style = "plain" if kit.CONTROL else "follower" if "--follower" in sys.argv else "timeout"
    peer = kit.End()
    peer.listen()
    run = site.exec([program], "--finished-by", "rest", STORE="127.0.0.1:7000", STYLE=style).says("ready")
    link = kit.wait(lambda: peer.of(kit.hitless.Up))[0].association
    time.sleep(0.5)
    peer.send(link, b"in hand")
    with store.accept()[0]:
        time.sleep(1.5)
        run.crash()
    site.exec('ours = sctp(); ours.connect(PEER); say("ready"); say("got", ours.recv(99)); time.sleep(99)').owns()
    time.sleep(2)
    again, listed = "in hand" in site.runs[-1].log(), [each["payload"] for each in site.export()]
    print(f"stored: no; given to the successor: {again}; listed: {listed}")
    return not again and b"in hand" not in listed


kit.main(case)

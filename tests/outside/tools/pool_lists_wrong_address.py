#!/usr/bin/python3
"""usage: pool_lists_wrong_address.py CHECKOUT [--control] [--neighbour]

A switch names a further address in its INIT, which cannot be reached from here, as Linux does for a socket that is not
bound. The pool's backend dies with 20 of its requests on the way, so they are set aside. The backend and the switch
return, and the operator feeds the requests back. The backend echoes, so the switch must get 20 answers.

With --neighbour the further address is that of another switch with the same port. With --control the further address
sorts after the switch's own."""

import json
import sys
import time

sys.dont_write_bytecode = True
import kit  # noqa: E402

HOME, NEIGHBOUR = "192.0.2.22", "192.0.2.21"
FURTHER = "192.168.0.1" if kit.CONTROL else NEIGHBOUR if "--neighbour" in kit.ARGS else "172.17.0.1"


def await_backend(site):
    kit.need("a backend", lambda: any(pool["accepts"] for node in "ab" for pool in site.status(node).get("pools", [])))
    time.sleep(2)


def dial(address, lists=()):
    peer = kit.Peer(6000, home=address, lists=lists)
    peer.send(b"hello")
    time.sleep(1)
    return peer


def script():
    site = kit.Site(init="--backends 192.0.2.11:2905")
    for address in HOME, NEIGHBOUR:
        kit.sh(f"ip address add {address}/24 dev peers0")
    kit.start_backend(site)
    await_backend(site.up())
    peer = dial(HOME, [HOME, FURTHER])
    kit.need("the echo", lambda: peer.received)
    site.kill("h")
    kit.send_all(peer, b"request", 20)
    kit.need("the end of the switch's association", lambda: peer.state != "up", 60)
    kit.start_backend(site, ports=[6000, 17869])  # The pool derives the second from the neighbour's address.
    await_backend(site)
    peer = dial(HOME, [HOME, FURTHER])
    kit.need("the echo", lambda: peer.received)
    neighbour = dial(NEIGHBOUR) if "--neighbour" in kit.ARGS else None

    listed = kit.lines_of(site.run("a", "mailbox export -a servers --set-aside", show=False))
    if len(listed) != 20:
        raise kit.HarnessFailure("the requests were not set aside")
    print(f"the requests of {HOME} are listed as those of", {line["peer_address"] for line in listed})
    if site.run("a", "mailbox feed -a servers --all --force").returncode:
        association = json.loads(site.run("a", f"associations --peer {HOME} --json", show=False).stdout)[0]["id"]
        site.run("a", f"mailbox feed -a servers --all --force --association {association}")
    time.sleep(2)
    answers = [sum(b"request" in each for each in one.received) if one else 0 for one in (peer, neighbour)]
    print(f"the switch gets {answers[0]} answers, and its neighbour {answers[1]}")
    return answers != [20, 0]


kit.main(script)
